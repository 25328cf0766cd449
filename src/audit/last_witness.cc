#include "audit/last_witness.h"

#include <algorithm>

namespace driftway::scoring {
namespace {

constexpr Kilometres kNear{100};  // The schedule's first ring, from which a witness is drawn if there is one.

// A near witness that reports nothing still counts. Otherwise a crowd could keep the honest out of each other's draws,
// and then say that it never asked.
bool is_unopposed_and_alone(const Evidence& evidence, std::uint32_t relay, const Tally& first) {
  const auto is_near = [&](std::uint32_t entry) {
    return evidence.offsets[entry].distance() <= kNear && evidence.subjects[evidence.partner(entry)].standing.witness;
  };
  return !first.has_witnesses && !first.opposed && std::ranges::none_of(evidence.entries_of(relay), is_near);
}

}  // namespace

bool keeps_voice_alone(const Evidence& evidence, std::uint32_t relay, const Tally& first) {
  if (!evidence.unproven(relay)) return !first.has_neighbour && !first.contradicted;
  // Founders who half prove each other from afar must not be lifted over the bar by this.
  return first.score_percent < evidence.parameters.verify_now_percent && is_unopposed_and_alone(evidence, relay, first);
}

bool keeps_verdict_alone(const Evidence& evidence, std::uint32_t relay, const Tally& first) {
  return keeps_record(evidence, relay, first) && is_unopposed_and_alone(evidence, relay, first) &&
         evidence.subjects[relay].standing.pooled_percent >= evidence.parameters.verify_outright_percent;
}

bool keeps_record(const Evidence& evidence, std::uint32_t relay, const Tally& first) {
  return !first.has_witnesses && evidence.subjects[relay].standing.witness && !evidence.unproven(relay);
}

}  // namespace driftway::scoring
