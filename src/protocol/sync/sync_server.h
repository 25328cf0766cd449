#pragma once

#include <list>

#include "protocol/epoch/open_epoch.h"
#include "protocol/sync/ration.h"

namespace driftway {

// Answers peers' requests for blocks, certificates and states, within each peer's allowance.
class SyncServer {
 public:
  SyncServer(const LocalState& local, Outbox& outbox, Peers& peers, const Holdings& holdings)
      : local_(local), outbox_(outbox), peers_(peers), holdings_(holdings) {}

  void on_message(LinkId link, const Message& message, const OpenEpoch& open);
  void advance(const OpenEpoch& open);

 private:
  void serve(LinkId link, const Message& message, const OpenEpoch& open, bool has_waited);
  std::size_t send_reply(LinkId link, const auto& request, const OpenEpoch& open);  // Returns the bytes sent.
  std::size_t send_lists(LinkId link, Epoch epoch, const Outline& outline,
                         const OpenEpoch& open);  // Returns their size.
  std::optional<Message> answer(const GetDecision& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetOutline& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetPieceTags& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetPieces& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetSeal& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetHandovers& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetState& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetHoldings& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetRestart& request, const OpenEpoch& open);
  std::optional<Message> answer(const GetStance& request, const OpenEpoch& open);
  std::shared_ptr<const Block> find_block(Epoch epoch, const Digest& hash, const OpenEpoch& open);
  const PiecedBlock* find_pieced(Epoch epoch, const Digest& hash, const OpenEpoch& open);

  const LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  const Holdings& holdings_;
  Ration ration_{outbox_, peers_};
  std::size_t work_bytes_ = 0;  // Read or hashed for the present request, beyond its reply.
  std::uint64_t failed_reads_ = 0;
  std::shared_ptr<const Block> last_read_;
  Epoch last_read_from_;
  // The one used last is first. A download takes many requests, and a few go on at once.
  std::list<std::pair<Digest, PiecedBlock>> pieced_;
  struct PagedState {
    Epoch epoch;
    Bytes bytes;
    Bytes index;  // Once a peer has asked for it.
  };
  std::optional<PagedState> paged_state_;
  SteadyTime used_at_;  // Any of the above. They are dropped once no download goes on.
};

}  // namespace driftway
