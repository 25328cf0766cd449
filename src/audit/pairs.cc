#include "audit/pairs.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace driftway {

namespace {

// By relay: its partners of a lower number, with repeats and in no order.
struct LowerPartners {
  std::vector<std::uint32_t> first;
  std::vector<std::uint32_t> partners;

  LowerPartners(std::size_t relays, std::span<const Pair> pairs) : first(relays + 1), partners(pairs.size()) {
    for (const auto [a, b] : pairs) ++first[std::max(a, b)];
    std::partial_sum(first.begin(), first.end(), first.begin());
    for (const auto [a, b] : pairs) partners[--first[std::max(a, b)]] = std::min(a, b);
  }

  // Visits each pair of two relays once, in order of the higher.
  void for_each(auto visit) const {
    std::vector<std::uint32_t> last_with(first.size());
    for (std::uint32_t higher = 1; higher + 1 < first.size(); ++higher) {
      last_with[higher] = higher;
      for (std::uint32_t entry = first[higher]; entry < first[higher + 1]; ++entry) {
        if (std::exchange(last_with[partners[entry]], higher) != higher) visit(partners[entry], higher);
      }
    }
  }
};

}  // namespace

// Writing each relay into its partners' lists, in order, sorts them all: first their upper parts, then the lower.
Schedule schedule_of(std::size_t relays, std::span<const Pair> pairs) {
  const LowerPartners unsorted(relays, pairs);
  Schedule schedule{.first = std::vector<std::uint32_t>(relays + 1)};
  std::vector<std::uint32_t> next(relays);
  unsorted.for_each([&](std::uint32_t lower, std::uint32_t higher) {
    ++schedule.first[lower + 1];
    ++schedule.first[higher + 1];
    ++next[higher];
  });
  std::partial_sum(schedule.first.begin(), schedule.first.end(), schedule.first.begin());
  std::ranges::transform(next, schedule.first, next.begin(), std::plus{});

  std::vector<RelayIndex> partners(schedule.first.back());
  unsorted.for_each([&](std::uint32_t lower, std::uint32_t higher) { partners[next[lower]++] = {higher}; });
  next = schedule.first;
  for (std::uint32_t lower = 0; lower < relays; ++lower) {
    for (std::uint32_t entry = next[lower]; entry < schedule.first[lower + 1]; ++entry) {
      partners[next[partners[entry].value]++] = {lower};
    }
  }
  schedule.partners = SharedList(std::move(partners));
  return schedule;
}

Measurements incoming(const Schedule& schedule, const Measurements& measurements) {
  Measurements turned(measurements.size());
  std::vector<std::uint32_t> next = schedule.first;
  for (std::size_t entry = 0; entry < measurements.size(); ++entry) {
    turned[next[schedule.partners[entry].value]++] = measurements[entry];
  }
  return turned;
}

}  // namespace driftway
