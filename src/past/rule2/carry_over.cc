#include "past/rule2/carry_over.h"

#include "audit/constants.h"
#include "past/rule2/constants.h"
#include "past/rule2/record.h"

namespace driftway::rule4 {

Standing carried_over(const rule2::Standing& version2) {
  // Its first refusals only wear down its credit, and are not counted.
  const bool is_losing_credit = rule2::has_credit(version2) && version2.streak < rule2::kDeepestRecord;
  const bool refused = !version2.verified_since && (rule2::has_debt(version2) || is_losing_credit);
  return {.witness = version2.witness,
          .seated = version2.witness && !refused && version2.streak > 0,
          .moved = version2.witness && (version2.moved || refused),
          .verified_since = version2.verified_since,
          .streak = version2.streak,
          .misses = refused ? std::uint8_t{1} : std::uint8_t{0},
          .dispute = static_cast<std::uint8_t>(refused ? kWhole / kFading : 0)};
}

}  // namespace driftway::rule4
