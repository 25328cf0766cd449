#include "roster/electorate.h"

namespace driftway {

std::uint32_t Electorate::percent_of(const Bitmap& relays) const {
  const auto share = [&](const Bitmap& regulars) {
    return regulars.empty() ? 0 : static_cast<std::uint32_t>(100 * (relays & regulars).count() / regulars.count());
  };
  return std::min(share(current), share(former));
}

}  // namespace driftway
