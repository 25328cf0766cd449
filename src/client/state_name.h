#pragma once

#include "log/genesis.h"

namespace driftway::client {

// Nothing shows whether another network's checkpoint comes of a relaunch or of a slip, so neither state may go. If the
// name that the user gave is taken by another network's state, this one's has that name with this after it.
inline std::string state_suffix(const NetworkId& network) {
  constexpr std::size_t kDigits = 32;
  return "." + to_hex(encode(network)).substr(0, kDigits);
}

}  // namespace driftway::client
