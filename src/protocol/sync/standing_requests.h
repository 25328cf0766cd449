#pragma once

#include "protocol/epoch/open_epoch.h"

namespace driftway {

// Other members' requests for pieces of a proposed block that this node does not yet hold. See peers/piece_grid.h.
//
// A request may even come before the proposal. Only a link with a seat may have any, and only for one block at a time.
//
// A seat that has sent no list is unlikely to vote, so it waits until the others have had the line for a while.
class StandingRequests {
 public:
  StandingRequests(Outbox& outbox, const Peers& peers) : outbox_(outbox), peers_(peers) {}

  bool keep(LinkId link, const GetPieces& request, const OpenEpoch& open);  // Otherwise it must be answered now.
  void withdraw(LinkId link, const HavePieces& have);
  std::vector<std::pair<LinkId, Message>> take_answerable(const OpenEpoch& open);

 private:
  struct Standing {
    GetPieces request;
    Bitmap pieces;
    std::optional<SteadyTime> whole_at;  // When the node was first seen to have the block.
    SteadyTime rests_until;              // Pieces come one by one, and each message costs both ends.
  };

  bool goes_last(LinkId link, const Digest& block, const OpenEpoch& open) const;

  Outbox& outbox_;
  const Peers& peers_;
  std::map<LinkId, std::vector<Standing>> by_link_;
};

}  // namespace driftway
