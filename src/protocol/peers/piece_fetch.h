#pragma once

#include "protocol/peers/pace.h"
#include "protocol/peers/peers.h"
#include "protocol/peers/piece_puzzle.h"

namespace driftway {

// What has come of a block so far, counting only what was checked and new.
struct Headway {
  std::size_t bytes = 0;
  SteadyTime at;
};

// Whether the peer's release knows the messages about pieces.
bool takes_pieces(const Peer& peer);

// Fetches the pieces that a puzzle lacks from all peers that have them.
//
// A request that is overdue is put to another peer as well, and the first answer counts. A proposed block starts with
// its leader alone, whose line could never serve every member. So each member asks the leader only for pieces that
// nobody offers, beginning at a place of its own, and offers those to all others. Requests and answers also say what
// else their senders have by now.
class PieceFetch {
 public:
  PieceFetch(Outbox& outbox, const Peers& peers, PiecePuzzle& puzzle, Epoch epoch, const Digest& hash)
      : outbox_(outbox), peers_(peers), puzzle_(puzzle), epoch_(epoch), hash_(hash), pace_(outbox.timeouts.hedge) {}

  void on_guide();
  bool needs_guide() const;  // It has none, or those that it has may be false.

  void advance(const std::vector<LinkId>& holders, std::optional<LinkId> leader);
  bool on_message(LinkId link, const Message& message);  // Whether the puzzle has gained. Throws Invalid.

  const Headway& headway() const { return headway_; }

 private:
  struct Request {
    Bitmap pieces;
    std::size_t expected_bytes = 0;
    SteadyTime made_at;
  };
  struct Source {
    Bitmap offered;  // By a member that does not have the whole block.
    Bitmap asked;    // And not yet answered.
    std::optional<Request> request;
    bool has_delivered = false;
    int failures = 0;  // Since then.
    SteadyTime rests_until;
  };
  using Offers = std::vector<std::pair<LinkId, Bitmap>>;

  void on_offer(LinkId link, const Digest& block, const Bitmap& pieces);
  bool on_pieces(LinkId link, Source& source, const Pieces& reply);
  void on_failure(Source& source);
  int rank(LinkId link) const;  // Lower is better.
  void ask_among(const Offers& idle, Bitmap& wanted, std::size_t& room_bytes);
  std::vector<std::uint32_t> in_order_of_need(const Bitmap& pieces);

  Outbox& outbox_;
  const Peers& peers_;
  PiecePuzzle& puzzle_;
  Epoch epoch_;
  Digest hash_;
  Pace pace_;
  std::map<LinkId, Source> sources_;
  std::optional<LinkId> leader_;
  Bitmap ever_asked_;
  Headway headway_;
  SteadyTime silent_since_;
  bool is_disputed_ = false;
};

}  // namespace driftway
