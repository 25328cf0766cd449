#include "rule/families.h"

#include <algorithm>

#include "base/parallel.h"

namespace driftway::rule5 {
namespace {

constexpr Families kBoth = kIpv4 | kIpv6;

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

  bool is_near(std::uint32_t relay) const {
    return is_heard(relay, {-1, kFarthest.value}) && is_heard(relay, kNear) && is_quick_in_town(relay) &&
           !shuns_one_side(relay);
  }

 private:
  bool has_tried(const Timing& timing) const {
    return (evidence_.families(timing.partner) & kIpv6) != 0 && timing.theirs.answered() &&
           broken_[timing.partner] == 0;
  }

  bool is_heard(std::uint32_t relay, Belt belt) const {
    int lead = 0;
    for (const Timing timing : evidence_.timings_of(relay, belt))
      lead += !has_tried(timing) ? 0 : timing.theirs.is_ipv4_only() ? -1 : 1;
    return lead > 0;
  }

  // A slow answer counts as none, unless the witness's own line could be the cause.
  bool is_quick_in_town(std::uint32_t relay) const {
    int lead = 0;
    for (const Timing timing : evidence_.timings_of(relay, {-1, kNextTownKm})) {
      if (!has_tried(timing) || !proof_.is_believed(timing.partner)) continue;
      const bool is_quick = evidence_.is_quick(timing.km, timing.theirs);
      if (is_quick || proof_.footing(timing.partner).has_good_line())
        lead += is_quick && !timing.theirs.is_ipv4_only() ? 1 : -1;
    }
    return lead >= 0;
  }

  // Whether it is silent to most of the other towns' witnesses who could tell it from some far place.
  bool shuns_one_side(std::uint32_t relay) const {
    const std::vector<Point>& centres = evidence_.draw.towns.centres;
    const auto timings = evidence_.timings_of(relay, {kNextTownKm, scoring::kRegion.value - 1});
    const auto is_silent = [&](const Timing& timing) { return has_tried(timing) && timing.theirs.is_ipv4_only(); };
    if (std::ranges::none_of(timings, is_silent)) return false;
    scoring::Tally silent(evidence_.rivals);
    scoring::Tally answered(evidence_.rivals);
    for (const Timing timing : timings) {
      if (!has_tried(timing) || !proof_.is_believed(timing.partner)) continue;
      const Point& there = centres[evidence_.town_of(timing.partner)];
      (is_silent(timing) ? silent : answered)
          .add(scoring::Offset::between(centres[evidence_.town_of(relay)], there, {timing.km}), 0,
               scoring::Rivals::kFullVoice);
    }
    return std::ranges::any_of(scoring::kFarRivals, [&](scoring::Tally::Rival rival) {
      return silent.weight(rival) > answered.weight(rival) + scoring::Tally::kOneWitness;
    });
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

}  // namespace driftway::rule5
