#include "roster/electorate.h"

namespace driftway {

std::uint32_t Electorate::percent_of(const Bitmap& relays) const {
  const auto share = [&](const Bitmap& regulars, std::uint32_t all) {
    return all == 0 ? 0 : static_cast<std::uint32_t>(100 * (relays & regulars).count() / all);
  };
  return std::min(share(current, places), share(former, former_places));
}

}  // namespace driftway
