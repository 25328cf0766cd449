#pragma once

#include "protocol/peers/pace.h"
#include "protocol/peers/peers.h"
#include "protocol/peers/piece_puzzle.h"
#include "protocol/peers/piece_turns.h"

namespace driftway {

// Fetches the pieces that a puzzle lacks from all peers that have them.
//
// A request that is overdue is put to another peer as well, and the first answer counts. While a proposed block has
// few holders, they are *spared*: a member asks them only in its turn, and for pieces that nobody else offers. Each
// node offers what it has to a few others, so that no line carries many copies of a piece.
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

  SteadyTime gained_at() const { return gained_at_; }  // When the last guide or new piece came.
  std::vector<LinkId> sources() const;                 // The peers that have delivered.

 private:
  struct Request {
    Bitmap pieces;
    std::size_t expected_bytes = 0;
    SteadyTime made_at;
    Milliseconds queued{};  // The least that this and the earlier ones take on the node's own line.
    bool only_if_small = false;
  };
  struct Source {
    Bitmap offered;  // For a spared one, in this node's turn.
    Bitmap asked;    // And not yet answered.
    std::optional<Request> request;
    bool is_spared = false;  // As one of few holders that many members need.
    bool has_delivered = false;
    int failures = 0;  // Since then.
    SteadyTime rests_until;
  };
  using Offers = std::vector<std::pair<LinkId, Bitmap>>;

  bool on_pieces(Source& source, const Pieces& reply);
  bool is_overdue(const Request& request, bool is_ending) const;
  void note_holders(const std::vector<LinkId>& holders, bool are_few, const Bitmap& lacking);
  void ask_proposer(LinkId proposer, const Bitmap& lacking);
  void offer_news(bool is_final);
  void send(LinkId link, const std::vector<std::uint32_t>& numbers, std::size_t queued_bytes, bool only_if_small);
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
  std::optional<PieceTurns> turns_;
  std::optional<LinkId> proposer_;  // Also once the block is final.
  int guides_ = 0;
  bool has_asked_proposer_ = false;
  bool has_news_ = false;  // Pieces that it has not offered.
  std::size_t gained_pieces_ = 0;
  std::size_t gained_bytes_ = 0;
  std::uint64_t lot_ = outbox_.random.next();  // Orders the peers that may be offered to.
  SteadyTime began_at_;
  SteadyTime lots_drawn_at_;
  SteadyTime stalled_since_;
  SteadyTime look_at_;
  SteadyTime offer_at_;
  Bitmap ever_asked_;
  SteadyTime gained_at_;
  SteadyTime silent_since_;
  SteadyTime next_guide_at_;  // Only a proven piece puts it off: false pieces fit a false guide.
  std::optional<SteadyTime> open_round_at_;
};

}  // namespace driftway
