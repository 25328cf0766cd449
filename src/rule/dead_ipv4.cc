#include "rule/dead_ipv4.h"

#include "base/parallel.h"

namespace driftway::rule6 {

// It takes two thirds of all who asked it over IPv4, so colluders can neither bring it about nor prevent it.
std::vector<Families> live_families(std::span<const Subject> subjects, const Schedule& schedule,
                                    const Measurements& theirs) {
  constexpr Families kBoth = kIpv4 | kIpv6;
  return map_indices(subjects.size(), [&](std::uint32_t relay) -> Families {
    if (subjects[relay].families != kBoth) return subjects[relay].families;
    const std::span reports = schedule.part_of(theirs, {relay});
    if (std::ranges::none_of(reports, &RoundTrip::is_ipv6_only)) return kBoth;
    int lead = 0;
    for (std::size_t column = 0; const RelayIndex partner : schedule.partners_of({relay})) {
      const RoundTrip report = reports[column++];
      if (report.asked() && subjects[partner.value].families != kIpv6)
        lead += report.is_ipv6_only() || !report.answered() ? 1 : -2;
    }
    return lead > 0 ? kIpv6 : kBoth;
  });
}

RoundTrip over_live_families(RoundTrip report, Families reporter, Families listed, Families live) {
  constexpr RoundTrip kSilence{RoundTrip::kNoAnswer};
  if (live == listed) return report.is_ipv6_only() ? kSilence : report;
  if ((reporter & live) == 0) return {};
  if (report.is_ipv6_only()) return report.unmarked();
  return report.is_ipv4_only() ? kSilence : report;
}

}  // namespace driftway::rule6
