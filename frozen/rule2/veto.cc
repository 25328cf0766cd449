#include "frozen/rule2/veto.h"

#include <algorithm>

namespace driftway::rule2 {

std::vector<bool> find_vetoed(const Evidence& evidence, const Cohorts& cohorts, const Dissent& dissent,
                              const Charges& charges, const Rivals& rivals) {
  constexpr std::uint32_t kEnough = 2 * Tally::kOneWitness;
  const auto is_accepted = [&](const Timing& timing) {
    return evidence.relays[timing.witness].vouches && charges.accepted[cohorts.cohort_of[timing.witness]];
  };
  const auto splits_its_witnesses = [&](std::uint32_t stray) {
    std::int64_t pairs = 0;
    std::int64_t slow = 0;
    for (const Timing& timing : evidence.timings_of(stray)) {
      if (!timing.within(kNextTown) || !timing.asked || !is_accepted(timing)) continue;
      ++pairs;
      slow += evidence.without_lines(stray, timing) >= ticks_of(kRift) ? 1 : 0;
    }
    return slow >= kLeastRifts && kWhole * slow >= kStrayRiftShare * pairs;
  };
  std::vector<bool> vetoed(evidence.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const bool is_stray = cohorts.kind_of(relay) == Cohort::Kind::kStray;
    if (!(is_stray ? splits_its_witnesses(relay) : dissent.is_split(cohorts.side_of[relay]))) continue;
    Tally tally(rivals);
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!is_accepted(timing) || !timing.votes() || timing.within(kNextTown)) continue;
      tally.add(timing.offset, evidence.testimony(timing, true, evidence.line_of(relay) + ticks_of(kUsualDetour)),
                Rivals::kFullVoice);
    }
    vetoed[relay] = std::ranges::any_of(kFarRivals, [&](Tally::Rival rival) {
      return tally.weight(rival) >= kEnough && tally.share(rival) < kDeniedShare;
    });
  }
  return vetoed;
}

}  // namespace driftway::rule2
