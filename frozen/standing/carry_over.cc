#include "frozen/standing/carry_over.h"

#include "frozen/rule4/constants.h"

namespace driftway::rule4 {

Standing carried_over(const rule3::Standing& version3) {
  // Version 3 does not say who accused. Those who are there will say so in their first epoch.
  const std::int32_t epochs_left = version3.absences == 0 ? 1 : std::max(kMemory - version3.absences, 0);
  return {.witness = version3.witness,
          .seated = version3.seated,
          .moved = version3.moved,
          .accuses = static_cast<std::uint8_t>(version3.witness ? epochs_left : 0),
          .verified_since = version3.verified_since,
          .streak = version3.streak,
          .misses = version3.misses,
          .absences = version3.absences,
          .lapse = version3.lapse,
          .unheard = version3.absences,
          .usual_ms = version3.usual_ms,
          .dispute = static_cast<std::uint8_t>(std::min<Share>(version3.dispute / kFading, UINT8_MAX)),
          .mean_vote = version3.mean_vote,
          .tag = version3.tag,
          .root = version3.root,
          .panel = version3.panel};
}

}  // namespace driftway::rule4
