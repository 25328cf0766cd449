#include "audit/veto.h"

#include <algorithm>

namespace driftway::scoring {

std::vector<bool> find_vetoed(const Evidence& evidence, const Cohorts& cohorts, const Dissent& dissent,
                              const Charges& charges, const Rivals& rivals) {
  constexpr std::uint32_t kEnough = 2 * Tally::kOneWitness;
  std::vector<bool> vetoed(evidence.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (!dissent.is_split(cohorts.side_of[relay])) continue;
    Tally tally(rivals);
    for (const Timing& timing : evidence.timings_of(relay)) {
      const bool is_accepted =
          evidence.relays[timing.witness].vouches && charges.accepted[cohorts.cohort_of[timing.witness]];
      if (!is_accepted || !timing.votes() || timing.within(kNextTown)) continue;
      tally.add(timing.offset, evidence.testimony(timing, true, evidence.line_of(relay) + ticks_of(kUsualDetour)),
                Rivals::kFullVoice);
    }
    vetoed[relay] = std::ranges::any_of(kFarRivals, [&](Tally::Rival rival) {
      return tally.weight(rival) >= kEnough && tally.share(rival) < kDeniedShare;
    });
  }
  return vetoed;
}

}  // namespace driftway::scoring
