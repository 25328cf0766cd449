#include "lab/cluster/histogram.h"

namespace driftway::lab {

void Histogram::add(std::int64_t value) {
  std::int64_t step = 1;
  while (std::abs(value) >= 100 * step) step *= 10;
  ++counts[(value + (value < 0 ? -step : step) / 2) / step * step];
}

void Histogram::merge(const Histogram& other) {
  for (const auto& [value, count] : other.counts) counts[value] += count;
}

std::uint64_t Histogram::size() const {
  std::uint64_t total = 0;
  for (const auto& [value, count] : counts) total += count;
  return total;
}

Spread Histogram::spread(double unit) const {
  const std::uint64_t total = size();
  Spread spread;
  std::uint64_t before = 0;
  for (const auto& [value, count] : counts) {
    spread.worst = static_cast<double>(value) / unit;
    if (before <= total / 2) spread.median = spread.worst;
    if (before <= total * 99 / 100) spread.percentile_99 = spread.worst;
    before += count;
  }
  return spread;
}

}  // namespace driftway::lab
