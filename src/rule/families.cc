#include "rule/families.h"

#include <algorithm>

#include "base/parallel.h"

namespace driftway::rule6 {
namespace {

constexpr Families kBoth = kIpv4 | kIpv6;
constexpr int kObjection = 4;  // In witnesses who are quick with the address.

// Its silent partners are then no news. Its neighbours have no say, since they may be the ones whom it would catch.
bool has_broken_ipv6(const Evidence& evidence, std::uint32_t relay) {
  if (evidence.families(relay) != kBoth) return false;
  int lead = 0;
  for (const Timing timing : evidence.timings_of(relay, {kNextTownKm, kFarthest.value})) {
    if (evidence.families(timing.partner) == kBoth && timing.own.answered()) lead += timing.own.is_ipv4_only() ? 1 : -2;
  }
  return lead > 0;
}

class SecondAddresses {
 public:
  SecondAddresses(const Evidence& evidence, const Proof& proof)
      : evidence_(evidence),
        proof_(proof),
        broken_(map_indices(evidence.size(),
                            [&](std::uint32_t relay) -> std::uint8_t { return has_broken_ipv6(evidence, relay); })) {}

  bool is_near(std::uint32_t relay) const { return is_heard(relay) && (!is_disputed(relay) || is_placed(relay)); }

 private:
  bool has_tried(const Timing& timing) const {
    return (evidence_.families(timing.partner) & kIpv6) != 0 && timing.theirs.answered() &&
           broken_[timing.partner] == 0;
  }

  bool is_heard(std::uint32_t relay) const {
    int lead = 0;
    for (const Timing timing : evidence_.timings_of(relay, kAnywhere))
      lead += !has_tried(timing) ? 0 : timing.theirs.is_ipv4_only() ? -1 : 1;
    return lead > 0;
  }

  // Friends can be most of its town, so a few witnesses suffice. A neighbour with a good line also objects to a slow
  // time.
  bool is_disputed(std::uint32_t relay) const {
    int lead = 0;
    for (const Timing timing : evidence_.timings_of(relay, kNear)) {
      if (!has_tried(timing) || !proof_.is_believed(timing.partner)) continue;
      const bool is_quick = evidence_.is_quick(timing.km, timing.theirs);
      const bool can_tell = timing.km <= kNextTownKm && proof_.footing(timing.partner).has_good_line();
      lead += timing.theirs.is_ipv4_only() || (can_tell && !is_quick) ? kObjection : is_quick ? -1 : 0;
    }
    return lead > 0;
  }

  // As in bearings.h, by those who tried IPv6.
  bool is_placed(std::uint32_t relay) const {
    scoring::Tally tally(evidence_.rivals);
    for (const Timing timing : evidence_.timings_of(relay, kRegion)) {
      if (!has_tried(timing) || !proof_.is_believed(timing.partner)) continue;
      tally.add(timing.offset(), timing.theirs.is_ipv4_only() ? RoundTrip::kNoAnswer : timing.theirs.units,
                scoring::Rivals::kFullVoice);
    }
    return tally.proof() >= kPlacingBearing;
  }

  const Evidence& evidence_;
  const Proof& proof_;
  std::vector<std::uint8_t> broken_;
};

}  // namespace

// One friend must not add an address, so each takes a third of the relay's provers.
std::vector<Families> families_proved(const Evidence& evidence, const Proof& proof) {
  const SecondAddresses second(evidence, proof);
  return map_indices(evidence.size(), [&](std::uint32_t relay) -> Families {
    if (!proof.proves(relay)) return 0;
    if (evidence.families(relay) != kBoth) return evidence.families(relay);
    int provers = 0;
    int over_ipv4 = 0;
    int over_ipv6 = 0;
    for (const Timing timing : evidence.timings_of(relay, kNear)) {
      if (proof.within_km(relay, timing) > kProofKm) continue;
      const Families shared = evidence.families(timing.partner);
      ++provers;
      over_ipv4 += (shared & kIpv4) != 0 ? 1 : 0;
      over_ipv6 += (shared & kIpv6) != 0 && !timing.theirs.is_ipv4_only() ? 1 : 0;
    }
    return (3 * over_ipv4 >= provers ? kIpv4 : 0) | (3 * over_ipv6 >= provers && second.is_near(relay) ? kIpv6 : 0);
  });
}

}  // namespace driftway::rule6
