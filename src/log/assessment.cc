#include "log/assessment.h"

#include "frozen/format2/relays.h"
#include "frozen/standing/carry_over.h"

namespace driftway {
namespace {

// Versions 1 and 2 left at most three bytes, and what version 3 left starts with 0.
struct Memory {
  static constexpr std::uint8_t kVersion = 4;

  std::uint8_t version = kVersion;
  rule4::Standing standing;

  static bool is_in(const Bytes& bytes) { return bytes.size() > sizeof(format2::Counts) && bytes.front() == kVersion; }
};

rule4::Standing recalled(const KeptStanding& kept) {
  if (!Memory::is_in(kept.memory)) return rule4::carried_over(rule3::recalled(kept));
  rule4::Standing standing = decode<Memory>(kept.memory).standing;
  standing.witness = kept.witness;
  standing.verified_since = kept.verified_since;
  return kept.moved ? standing.at_new_address() : standing;
}

KeptStanding to_keep(rule4::Standing standing) {
  KeptStanding kept{std::exchange(standing.witness, false), std::exchange(standing.verified_since, {})};
  if (standing == rule4::Standing{}) return kept;
  kept.memory = encode(Memory{.standing = standing});
  kept.memory.shrink_to_fit();
  require(kept.memory.size() <= kMostMemoryBytes, "the rule remembers too much of a relay");
  return kept;
}

}  // namespace

std::vector<rule4::Subject> subjects_of(std::span<const Auditee> auditees) {
  std::vector<rule4::Subject> subjects;
  subjects.reserve(auditees.size());
  for (const Auditee& each : auditees) {
    subjects.push_back({each.claim, each.families, recalled(each.standing), each.suspended.witness});
    if (each.suspended.witness) subjects.back().standing.accuses = recalled(each.suspended).accuses;
    subjects.back().is_replaced = each.is_replaced;
  }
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
