#include "audit/ranks.h"

#include <algorithm>
#include <array>

#include "audit/schedule.h"
#include "base/widest.h"

namespace driftway {

DRIFTWAY_WIDEST void count_less(std::span<const std::int32_t> values, std::span<const std::int32_t> bounds,
                                std::span<std::int32_t> ranks) {
  constexpr std::size_t kLanes = 32;
  for (std::size_t first = 0; first < bounds.size(); first += kLanes) {
    const std::size_t used = std::min(kLanes, bounds.size() - first);
    std::array<std::int32_t, kLanes> lanes{};
    std::array<std::int32_t, kLanes> counts{};
    std::ranges::copy(bounds.subspan(first, used), lanes.begin());
    for (const std::int32_t value : values) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLanes; ++lane) counts[lane] += value < lanes[lane] ? 1 : 0;
    }
    std::ranges::copy(std::span(counts).first(used), ranks.subspan(first).begin());
  }
}

DRIFTWAY_WIDEST std::int32_t nth_least(std::span<std::int32_t> values, std::size_t place) {
  if (values.size() > kMostPartners) {
    std::ranges::nth_element(values, values.begin() + static_cast<std::ptrdiff_t>(place));
    return values[place];
  }
  std::array<std::int32_t, kMostPartners> ranks;
  count_less(values, values, ranks);
  std::int32_t found = INT32_MIN;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const std::int32_t value = values[index];
    found = std::max(found, ranks[index] <= static_cast<std::int32_t>(place) ? value : INT32_MIN);
  }
  return found;
}

}  // namespace driftway
