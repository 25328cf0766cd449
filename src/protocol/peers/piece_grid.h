// When a member asks whom for the pieces of a proposed block.
//
// It asks the first source on each piece's route at once, and that request *stands* until it can be answered. So no
// offer goes before a piece. But any source may fail. When pieces stop coming, a new *round* asks the next source for
// each that is lacking. Copies of a small piece cost little, so a few *spares* are asked for it too.
#pragma once

#include "protocol/peers/peers.h"
#include "protocol/peers/piece_routes.h"

namespace driftway {

class PieceGrid {
 public:
  struct Source {
    LinkId link;
    bool only_if_small = false;

    auto operator<=>(const Source&) const = default;
  };
  using Requests = std::map<Source, Bitmap>;

  // `bytes`: what the pieces that this node needs may weigh.
  PieceGrid(Outbox& outbox, const Peers& peers, LinkId leader, const Bitmap& listers, std::size_t bytes);

  // Those of `lacking` that the node does not need itself are asked for only if others would ask it for them.
  Requests due_requests(const Bitmap& lacking, const Bitmap& needed);
  void on_gain(LinkId from, const Bitmap& pieces);

  LinkId leader() const { return leader_; }
  bool is_flowing() const;  // So that asking others as well would only add copies.
  bool has_failed() const;  // Nothing has come for longer than a thin line could explain.

 private:
  // It begins when the next step of some progress takes twice as long as those before it did.
  struct Lull {
    SteadyTime begins_at;
    std::size_t steps = 0;
    std::size_t made = 0;
    std::size_t toward_the_next = 0;
  };
  struct Round {
    std::size_t number = 0;
    bool has_spares = false;
  };

  void put_off(Lull& lull, std::size_t progress, std::size_t goal) const;
  void begin_due_rounds();
  void ask_for(std::uint32_t piece, bool of_leader_only, Requests& requests);

  Outbox& outbox_;
  LinkId leader_;
  PieceRoutes routes_;
  std::map<Seat, LinkId> links_;
  Requests made_;
  Bitmap ever_needed_;
  std::set<LinkId> delivering_;  // Pieces of other rows.
  Milliseconds longest_silence_;
  Milliseconds shortest_lull_{};  // As long as the first answer took.
  SteadyTime began_at_ = outbox_.now.steady;
  SteadyTime gained_at_ = began_at_;
  Lull of_all_pieces_{.begins_at = began_at_ + longest_silence_};
  Lull of_own_row_ = of_all_pieces_;
  Lull of_first_deliveries_ = of_all_pieces_;
  Round in_own_row_;
  Round in_other_rows_;
  SteadyTime round_lasts_until_;
};

}  // namespace driftway
