#include "log/assessment.h"

#include "log/past.h"

namespace driftway {
namespace {

rule4::Standing recalled(const KeptStanding& kept) {
  if (kept == KeptStanding::of_founder()) return rule4::Standing::of_founder();
  if (const std::optional<rule4::Standing> carried = carried_over(kept)) return *carried;
  auto standing = decode<rule4::Standing>(kept.memory);
  standing.witness = kept.witness;
  standing.verified_since = kept.verified_since;
  return kept.moved ? standing.at_new_address() : standing;
}

KeptStanding to_keep(rule4::Standing standing) {
  KeptStanding kept{std::exchange(standing.witness, false), std::exchange(standing.verified_since, {})};
  if (standing == rule4::Standing{}) return kept;
  kept.memory = encode(standing);
  kept.memory.shrink_to_fit();
  require(kept.memory.size() <= kMostMemoryBytes, "the rule remembers too much of a relay");
  return kept;
}

}  // namespace

std::vector<rule4::Subject> subjects_of(std::span<const Auditee> auditees) {
  std::vector<rule4::Subject> subjects;
  subjects.reserve(auditees.size());
  for (const Auditee& each : auditees) subjects.push_back({each.claim, each.families, recalled(each.standing)});
  return subjects;
}

Draw draw_partners(const AuditParameters& /*parameters*/, std::span<const Auditee> auditees, const Digest& beacon) {
  return rule4::draw(subjects_of(auditees), beacon);
}

Assessment assess(const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                  const Measurements& measurements, Epoch epoch) {
  rule4::Judgement judgement = rule4::judge(parameters.model, subjects_of(auditees), draw, measurements, epoch);
  Assessment assessment{judgement.complete, std::move(judgement.findings), {}, std::move(judgement.vouched)};
  std::ranges::transform(judgement.standings, std::back_inserter(assessment.standings), to_keep);
  return assessment;
}

Explainer explain_assessment(const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                             const Measurements& measurements, Epoch epoch) {
  return rule4::explain(parameters.model, subjects_of(auditees), draw, measurements, epoch);
}

}  // namespace driftway
