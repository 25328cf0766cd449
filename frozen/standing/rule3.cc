#include "frozen/standing/rule3.h"

#include "frozen/format2/relays.h"
#include "frozen/locate/rivals.h"
#include "frozen/standing/rule2.h"

namespace driftway::rule3 {
namespace {

// A witness that version 2 refuses starts as one that a dispute has refused, and any other that it has verified is
// seated.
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
          .dispute = static_cast<std::uint16_t>(refused ? scoring::kWhole : 0)};
}

}  // namespace

Standing recalled(const KeptStanding& kept) {
  if (kept == KeptStanding::of_founder()) return Standing::of_founder();
  if (format2::Counts::in(kept.memory)) return carried_over(rule2::recalled(kept));
  auto standing = decode<Standing>(kept.memory);
  standing.witness = kept.witness;
  standing.verified_since = kept.verified_since;
  return kept.moved ? standing.at_new_address() : standing;
}

KeptStanding to_keep(Standing standing) {
  KeptStanding kept{std::exchange(standing.witness, false), std::exchange(standing.verified_since, {})};
  if (standing == Standing{}) return kept;
  kept.memory = encode(standing);
  kept.memory.shrink_to_fit();
  return kept;
}

}  // namespace driftway::rule3
