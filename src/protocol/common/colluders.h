#pragma once

#include "log/context.h"

namespace driftway {

// In any committee that the promises cover: 15% of the relays, and no more than f.
inline std::size_t most_colluding_seats(const Thresholds& thresholds, std::size_t relays) {
  constexpr std::size_t kColludingPercent = 15;
  return std::min(thresholds.most_faulty(), kColludingPercent * relays / 100);
}

// A relay that has left the roster still counts while it has a seat.
inline std::size_t most_colluding_seats(const Context& context) {
  const std::size_t departed =
      std::ranges::count_if(context.keys, [&](const PublicKey& key) { return !context.relay_with(key); });
  return most_colluding_seats(context.thresholds, context.state.roster.size() + departed);
}

}  // namespace driftway
