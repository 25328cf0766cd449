#pragma once

#include <cstddef>

namespace driftway::rule2 {

// The index of std::partition_point, found without a branch on the values. For values that cannot be predicted, this
// is several times as fast.
std::size_t count_leading(const auto& values, auto is_leading) {
  if (values.empty()) return 0;
  std::size_t first = 0;
  for (std::size_t left = values.size(); left > 1; left -= left / 2) {
    first += is_leading(values[first + left / 2]) ? left / 2 : 0;
  }
  return first + (is_leading(values[first]) ? 1 : 0);
}

}  // namespace driftway::rule2
