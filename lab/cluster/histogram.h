#pragma once

#include <cstdint>
#include <map>

#include "lab/world/accuracy.h"

namespace driftway::lab {

// Counts values, rounded to two digits, so that many machines' samples can be merged without keeping them.
struct Histogram {
  std::map<std::int64_t, std::uint64_t> counts;

  void add(std::int64_t value);
  void merge(const Histogram& other);
  std::uint64_t size() const;
  Spread spread(double unit) const;  // In that unit.
};

}  // namespace driftway::lab
