#pragma once

#include <span>
#include <vector>

#include "audit/round_trip.h"
#include "audit/shared_list.h"

namespace driftway {

inline constexpr std::size_t kMostPartners = 160;

struct Pair {
  std::uint32_t a = 0;
  std::uint32_t b = 0;
};

// Who times whom. Symmetric: both ends time a pair.
struct Schedule {
  std::vector<std::uint32_t> first;  // Relay r's partners are partners[first[r]] up to partners[first[r + 1]].
  SharedList<RelayIndex> partners;   // Ascending for each relay.

  // One relay's part of anything that is in step with `partners`.
  template <typename List>
  std::span<const typename List::value_type> part_of(const List& entries, RelayIndex relay) const {
    return std::span(entries).subspan(first[relay.value], first[relay.value + 1] - first[relay.value]);
  }
  std::span<const RelayIndex> partners_of(RelayIndex relay) const { return part_of(partners, relay); }
};

// In step with Schedule::partners: entry first[r] + k is what relay r reports about its k-th partner.
using Measurements = std::vector<RoundTrip>;

}  // namespace driftway
