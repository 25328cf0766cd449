#include "rule/hearing.h"

#include "base/parallel.h"

namespace driftway::rule5 {
namespace {

// Of a witness that is heard. So one lucky epoch frees no crowd that was long refused, and yet every refusal can end.
constexpr int kMostDebt = 6;

// A pair with both families in common was timed on both, and its time is the slower, unless IPv6 was silent. One friend
// must not add an address, so each takes a third of the relay's provers, and IPv6 most of all who tried it. A far
// address could answer only the far, so it takes most of the near too.
Families families_proved(const Hearing& hearing, std::uint32_t relay) {
  const Families own = hearing.evidence.subjects[relay].families;
  int provers = 0;
  int over_ipv4 = 0;
  int over_ipv6 = 0;
  int ipv6_lead = 0;
  int near_lead = 0;
  for (const Timing timing : hearing.evidence.timings_of(relay)) {
    const Families shared = own & hearing.evidence.families(timing.partner);
    const bool has_ipv6 = (shared & kIpv6) != 0 && !timing.theirs.is_ipv4_only();
    const int vote = (shared & kIpv6) == 0 || !timing.theirs.answered() ? 0 : has_ipv6 ? 1 : -1;
    ipv6_lead += vote;
    near_lead += timing.km <= kVouchingKm ? vote : 0;
    if (hearing.proof.within_km(relay, timing) > kProofKm) continue;
    ++provers;
    over_ipv4 += (shared & kIpv4) != 0 ? 1 : 0;
    over_ipv6 += has_ipv6 ? 1 : 0;
  }
  const auto suffice = [provers](int count) { return count > 0 && 3 * count >= provers; };
  return (suffice(over_ipv4) ? kIpv4 : 0) | (suffice(over_ipv6) && ipv6_lead > 0 && near_lead > 0 ? kIpv6 : 0);
}

Repute next_repute(const Hearing& hearing, std::uint32_t relay) {
  const Standing& standing = hearing.evidence.subjects[relay].standing;
  Repute repute = standing.repute;
  const Families proved = hearing.proof.proves(relay) ? families_proved(hearing, relay) : 0;
  if (proved != 0) repute.proved_on = proved;
  repute.proof_left = proof_left_after(repute.proof_left, proved != 0, hearing.proof.footing(relay));
  if (hearing.records[relay].streak > 0)
    repute.debt = std::clamp(repute.debt + (hearing.is_believed(relay) ? -1 : 1), 0, 2 * kMostDebt);
  if (!hearing.evidence.bar(relay)) repute.memory = memory_with(standing, hearing.opinions[relay]);
  return repute;
}

void hear_the_believed(Hearing& hearing) {
  const Evidence& evidence = hearing.evidence;
  hearing.proof = hearing.proof.believing(map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
    const Repute& repute = evidence.subjects[relay].standing.repute;
    return repute.trusted && repute.debt <= kMostDebt && hearing.is_believed(relay);
  }));
  hearing.reputes = map_indices(evidence.size(), [&](std::uint32_t relay) { return next_repute(hearing, relay); });
}

}  // namespace

Hearing::Hearing(const Evidence& heard, Proof admission, const Weights& weights)
    : evidence(heard),
      proof(std::move(admission)),
      records(proof.next_records()),
      opinions(opinions_of(weights, heard.subjects, heard.draw.schedule, inputs_of(heard, proof, records))) {
  hear_the_believed(*this);
}

Hearing::Hearing(const Evidence& heard, Proof admission, std::vector<Opinion> noted)
    : evidence(heard), proof(std::move(admission)), records(proof.next_records()), opinions(std::move(noted)) {
  hear_the_believed(*this);
}

Repute with_finding(Repute repute, bool is_verified, Epoch epoch) {
  repute.verified_since = is_verified ? std::optional(repute.verified_since.value_or(epoch)) : std::nullopt;
  repute.streak = is_verified ? std::min(repute.streak + 1, int{kProbation}) : 0;
  repute.trusted |= repute.streak == kProbation;
  return repute;
}

}  // namespace driftway::rule5
