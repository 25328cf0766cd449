#pragma once

#include <cstdint>

namespace driftway {

// The centre of a circle that is any wider is, as often as not, over 1,000 km from an honest relay. It is then just the
// place of the nearest witness (journal/position-estimate.md).
inline constexpr std::uint16_t kWidestShownRadiusKm = 3000;

// A finding's estimate, unless that says nothing of where the relay is. All that shows a position takes it from here.
auto shown_estimate(const auto& finding) -> decltype(finding.estimate) {
  if (finding.estimate && finding.estimate->radius_km > kWidestShownRadiusKm) return {};
  return finding.estimate;
}

}  // namespace driftway
