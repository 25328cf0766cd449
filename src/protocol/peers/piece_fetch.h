#pragma once

#include "protocol/peers/pace.h"
#include "protocol/peers/peers.h"
#include "protocol/peers/piece_grid.h"
#include "protocol/peers/piece_puzzle.h"

namespace driftway {

// Fetches the pieces that a puzzle lacks from all peers that have them.
//
// A proposed block comes by its PieceGrid. Its holders are asked as well once that falters, if they are many or it has
// failed. A request to a holder that is overdue is put to another too, and the first answer counts. Without a grid,
// each node offers what it has to a few others, so that no line carries many copies of a piece.
//
// Sources are ranked, and the better hold back the worse. But an offer or a trickle costs a liar nothing, so about
// once a second comes an *open round*, in which every rank is asked as if there were no other. The proposer then has
// a rank of its own, or it could be lost among liars who claim to hold its block.
class PieceFetch {
 public:
  PieceFetch(Outbox& outbox, const Peers& peers, PiecePuzzle& puzzle, Epoch epoch, const Digest& hash)
      : outbox_(outbox), peers_(peers), puzzle_(puzzle), epoch_(epoch), hash_(hash), pace_(outbox.timeouts.hedge) {}

  void on_guide();
  bool needs_guide() const;  // It has none, or those that it has may be false.

  void advance(const std::vector<LinkId>& holders, bool is_final, std::optional<LinkId> proposer);
  bool on_message(LinkId link, const Message& message);  // Whether the puzzle has gained. Throws Invalid.

  void withdraw_requests();  // The standing ones for pieces that have come another way.

  SteadyTime gained_at() const { return gained_at_; }  // When the last guide or new piece came.
  std::vector<LinkId> sources() const;                 // The peers that have delivered.

 private:
  struct Request {
    Bitmap pieces;
    std::size_t expected_bytes = 0;
    SteadyTime made_at;
    Milliseconds queued{};  // The least that this and the earlier ones take on the node's own line.
  };
  struct Source {
    Bitmap offered;
    Bitmap asked;      // And not yet answered.
    Bitmap standing;   // Likewise, as the grid says.
    Bitmap withdrawn;  // Of those. They may be on their way all the same.
    std::optional<Request> request;
    bool has_delivered = false;
    int failures = 0;  // Since then.
    SteadyTime rests_until;
  };
  using Offers = std::vector<std::pair<LinkId, Bitmap>>;

  bool on_pieces(LinkId link, const Pieces& reply);
  bool is_overdue(const Request& request, bool is_ending) const;
  void follow_grid(std::optional<LinkId> proposer, const Bitmap& needed);
  void ask_standing(PieceGrid::Source source, const Bitmap& pieces);
  void offer_news(bool is_final);
  void send(LinkId link, const std::vector<std::uint32_t>& numbers, std::size_t queued_bytes);
  void on_failure(Source& source);
  std::size_t members() const;  // That are linked.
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
  std::optional<PieceGrid> grid_;
  std::optional<LinkId> proposer_;  // Also once the block is final.
  int guides_ = 0;
  bool has_news_ = false;  // Pieces that it has not offered.
  std::size_t gained_pieces_ = 0;
  std::size_t gained_bytes_ = 0;
  std::uint64_t lot_ = outbox_.random.next();  // Orders the peers that may be offered to.
  SteadyTime began_at_;
  SteadyTime lots_drawn_at_;
  SteadyTime look_at_;
  SteadyTime offer_at_;
  Bitmap ever_asked_;
  SteadyTime gained_at_;
  SteadyTime silent_since_;
  SteadyTime next_guide_at_;  // Only a proven piece puts it off: false pieces fit a false guide.
  std::optional<SteadyTime> open_round_at_;
};

}  // namespace driftway
