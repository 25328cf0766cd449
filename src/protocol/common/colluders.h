#pragma once

#include "log/context.h"

namespace driftway {

// In any committee that the promises cover: 15% of the relays, and no more than f. A relay that has left the roster
// still counts while it has a seat.
inline std::size_t most_colluding_seats(const Context& context) {
  constexpr std::size_t kColludingPercent = 15;
  const std::size_t departed =
      std::ranges::count_if(context.keys, [&](const PublicKey& key) { return !context.relay_with(key); });
  return std::min(context.thresholds.most_faulty(), kColludingPercent * (context.state.roster.size() + departed) / 100);
}

}  // namespace driftway
