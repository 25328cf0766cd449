#pragma once

#include <algorithm>
#include <optional>
#include <vector>

namespace driftway::rule2 {

// The value that one in `parts` are below: 2 gives the median, and 4 the lower quartile.
template <typename Value>
std::optional<Value> quantile(std::vector<Value> values, std::ptrdiff_t parts) {
  if (values.empty()) return std::nullopt;
  const auto chosen = values.begin() + std::ssize(values) / parts;
  std::ranges::nth_element(values, chosen);
  return *chosen;
}

}  // namespace driftway::rule2
