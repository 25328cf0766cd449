#pragma once

#include <optional>
#include <span>

#include "audit/bisect.h"
#include "audit/schedule.h"

namespace driftway {

// The schedule in which exactly these pairs time each other. Order, repeats and pairs of one relay make no difference.
Schedule schedule_of(std::size_t relays, std::span<const Pair> pairs);

// Where in Measurements `from` reports on `to`. Empty if they are not partners.
inline std::optional<std::uint32_t> entry_of(const Schedule& schedule, RelayIndex from, RelayIndex to) {
  const auto partners = schedule.partners_of(from);
  const std::size_t found = count_leading(partners, [to](RelayIndex partner) { return partner.value < to.value; });
  if (found == partners.size() || partners[found] != to) return std::nullopt;
  return schedule.first[from.value] + static_cast<std::uint32_t>(found);
}

// The measurements turned around: entry first[r] + k is what relay r's k-th partner reports about r.
Measurements incoming(const Schedule& schedule, const Measurements& measurements);

}  // namespace driftway
