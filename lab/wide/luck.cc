#include "lab/wide/luck.h"

namespace driftway::wide {
namespace {

std::array<float, Luck::kSteps> tabulated(double (*quantile)(double)) {
  std::array<float, Luck::kSteps> table{};
  for (std::uint32_t step = 0; step < table.size(); ++step) {
    table[step] = static_cast<float>(quantile((step + 0.5) / Luck::kSteps));
  }
  return table;
}

// By Newton's method, which converges from 0 for every share.
double normal_quantile(double share) {
  double deviations = 0;
  for (int round = 0; round < 12; ++round) {
    const double density = std::exp(-deviations * deviations / 2) / std::sqrt(2 * std::numbers::pi);
    deviations -= (std::erfc(-deviations / std::numbers::sqrt2) / 2 - share) / density;
  }
  return deviations;
}

}  // namespace

const std::array<float, Luck::kSteps> Luck::kNormal = tabulated(normal_quantile);
const std::array<float, Luck::kSteps> Luck::kExponential = tabulated([](double share) { return -std::log(share); });

}  // namespace driftway::wide
