#pragma once

#include <algorithm>
#include <iterator>
#include <optional>

#include "audit/ranks.h"

namespace driftway::scoring {

// The value that one in `parts` are below: 2 gives the median, and 4 the lower quartile.
template <typename Values>
std::optional<typename Values::value_type> quantile(Values values, std::ptrdiff_t parts) {
  if (values.empty()) return std::nullopt;
  const std::ptrdiff_t place = std::ssize(values) / parts;
  if constexpr (std::is_same_v<typename Values::value_type, std::int32_t>) {
    return nth_least({values.data(), values.size()}, place);
  } else {
    std::ranges::nth_element(values, values.begin() + place);
    return values[place];
  }
}

}  // namespace driftway::scoring
