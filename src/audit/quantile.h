#pragma once

#include <algorithm>
#include <iterator>
#include <optional>

namespace driftway::scoring {

// The value that one in `parts` are below: 2 gives the median, and 4 the lower quartile.
template <typename Values>
std::optional<typename Values::value_type> quantile(Values values, std::ptrdiff_t parts) {
  if (values.empty()) return std::nullopt;
  const auto chosen = values.begin() + std::ssize(values) / parts;
  std::ranges::nth_element(values, chosen);
  return *chosen;
}

}  // namespace driftway::scoring
