#include "frozen/standing/rule2.h"

#include "frozen/format2/relays.h"

namespace driftway::rule2 {

Standing recalled(const KeptStanding& kept) {
  const format2::Counts counts = format2::Counts::in(kept.memory).value();
  return {kept.witness, kept.verified_since, counts.streak, counts.refusals, counts.contradictions, kept.moved};
}

KeptStanding to_keep(const Standing& standing) {
  const format2::Counts counts{standing.streak, standing.refusals, standing.contradictions};
  return {standing.witness, standing.verified_since, standing.moved, counts.as_memory()};
}

}  // namespace driftway::rule2
