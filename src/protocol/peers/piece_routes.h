// A proposed block starts with its leader, whose line could never serve every member. So members pass its pieces on,
// along routes that each works out for itself.
//
// The machines whose lists the block has were up at the close, and stand in a square grid. Each piece belongs to one
// row. One machine of that row asks the leader for it, the rest of the row ask that one, and every other member asks
// one of the row. So the leader sends each piece once, all others send about as much, and a member deals with two dozen
// peers. A committee that is no larger than that is a single row, which saves a step.
#pragma once

#include "log/context.h"

namespace driftway {

class PieceRoutes {
 public:
  PieceRoutes() = default;  // All lead straight to the leader.
  PieceRoutes(const Context& context, const Bitmap& own_seats, const Bitmap& leaders_seats, const Bitmap& listers);

  // The seats to ask, each if those before it fail. After the last comes the leader.
  std::vector<Seat> sources_of(std::uint32_t piece) const;
  bool is_in_own_row(std::uint32_t piece) const { return rows_[piece % rows_.size()].is_own; }
  std::size_t rows() const { return rows_.size(); }
  std::size_t machines() const { return machines_; }  // Besides the leader.

 private:
  struct Row {
    std::vector<Seat> seats;
    std::size_t own_rank = 0;  // Among the machines that are not of the row.
    bool is_own = false;
  };

  Bitmap own_seats_;
  std::vector<Row> rows_{1};
  std::size_t machines_ = 0;
};

}  // namespace driftway
