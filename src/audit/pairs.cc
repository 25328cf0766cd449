#include "audit/pairs.h"

#include <algorithm>
#include <numeric>

namespace driftway {

Schedule schedule_of(std::size_t relays, std::span<const Pair> pairs) {
  std::vector<std::uint32_t> first(relays + 1);
  for (const auto [a, b] : pairs) {
    ++first[a + 1];
    ++first[b + 1];
  }
  std::partial_sum(first.begin(), first.end(), first.begin());

  std::vector<std::uint32_t> unsorted(first.back());
  std::vector<std::uint32_t> next = first;
  for (const auto [a, b] : pairs) {
    unsorted[next[a]++] = b;
    unsorted[next[b]++] = a;
  }

  // The lists are symmetric, so writing each relay into its partners' lists, in order, sorts them all.
  std::vector<RelayIndex> sorted(first.back());
  next = first;
  for (std::uint32_t relay = 0; relay < relays; ++relay) {
    for (std::uint32_t entry = first[relay]; entry < first[relay + 1]; ++entry) {
      if (unsorted[entry] != relay) sorted[next[unsorted[entry]]++] = {relay};
    }
  }

  Schedule schedule{.first = {0}};
  schedule.partners.reserve(sorted.size());
  for (std::uint32_t relay = 0; relay < relays; ++relay) {
    std::unique_copy(sorted.begin() + first[relay], sorted.begin() + next[relay],
                     std::back_inserter(schedule.partners));
    schedule.first.push_back(static_cast<std::uint32_t>(schedule.partners.size()));
  }
  return schedule;
}

std::optional<std::uint32_t> entry_of(const Schedule& schedule, RelayIndex from, RelayIndex to) {
  const auto partners = schedule.partners_of(from);
  const auto found = std::ranges::lower_bound(partners, to);
  if (found == partners.end() || *found != to) return std::nullopt;
  return schedule.first[from.value] + static_cast<std::uint32_t>(found - partners.begin());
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
