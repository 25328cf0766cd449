// A proposed block starts with its leader and few others, whose lines could never serve every member. So members take
// turns to ask such a holder for each piece, and pass it on to the rest.
//
// The turns go round the seats whose lists the block has, since those were up at the close, from a place that depends
// on the piece and the holder. At first about one seat has its turn at each piece. As pieces come, the turns at the
// missing ones widen by as much, so a holder is never asked for much more than one copy of the difference, however slow
// its line. They also widen while nothing comes.
#pragma once

#include "protocol/peers/peers.h"

namespace driftway {

class PieceTurns {
 public:
  PieceTurns(const Roles& roles, const Bitmap& listers, std::size_t lacking);

  // Those of `lacking` at which it is this node's turn. `stalls` counts the timeouts since a piece last came.
  Bitmap at(const Peer& holder, const Bitmap& lacking, std::size_t stalls) const;

 private:
  std::size_t requests_;                 // That all members together make of a holder at once.
  std::vector<std::size_t> turns_away_;  // From each place to this node's next.
};

}  // namespace driftway
