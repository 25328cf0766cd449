#include "log/past.h"

#include "past/format2/relays.h"
#include "past/rule1/rule1.h"
#include "past/rule2/carry_over.h"
#include "past/rule2/roster.h"
#include "past/rule2/table.h"

namespace driftway {
namespace {

rule2::Standing as_it_was(const KeptStanding& kept) {
  const format2::Counts counts = format2::Counts::in(kept.memory).value();
  return {kept.witness, kept.verified_since, counts.streak, counts.refusals, counts.contradictions, kept.moved};
}

std::vector<rule2::Subject> as_they_were(std::span<const Auditee> auditees) {
  std::vector<rule2::Subject> subjects;
  subjects.reserve(auditees.size());
  for (const Auditee& each : auditees) subjects.push_back({each.claim, each.families, as_it_was(each.standing)});
  return subjects;
}

Assessment assessment_of(rule2::Judgement judgement) {
  Assessment assessment{judgement.complete, std::move(judgement.findings), {}, std::move(judgement.vouched)};
  for (const rule2::Standing& each : judgement.standings) {
    const format2::Counts counts{each.streak, each.refusals, each.contradictions};
    assessment.standings.push_back({each.witness, each.verified_since, each.moved, counts.as_memory()});
  }
  return assessment;
}

Rules with_old_rule(auto old_judge, auto old_explain) {
  return {.draw_schedule =
              [](const AuditParameters& parameters, std::span<const Auditee> auditees, const Digest& beacon) {
                return Draw{rule2::draw_schedule(parameters, as_they_were(auditees), beacon)};
              },
          .judge =
              [=](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                  const Measurements& measurements, Epoch epoch) {
                return assessment_of(old_judge(parameters, as_they_were(auditees), draw.schedule, measurements, epoch));
              },
          .explain =
              [=](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                  const Measurements& measurements, Epoch epoch) {
                const auto subjects = std::make_shared<const std::vector<rule2::Subject>>(as_they_were(auditees));
                const auto explainer = old_explain(parameters, *subjects, draw.schedule, measurements, epoch);
                return [subjects, explainer](RelayIndex relay) { return explainer(relay); };
              },
          .draw_committee = rule2::draw_committee,
          .draws_for_new_rules = false,
          .changes = {.listing = rule2::listing_rules(), .most_relays = format2::kMostRelays},
          .expire_stated =
              [](Roster& roster, const Roster& before, Epoch epoch) {
                expire_stated(roster, before, epoch);
                rule2::start_afresh(roster, epoch);
              },
          .upgrade_after = rule2::upgrade_after};
}

}  // namespace

std::vector<Rules> old_rules() {
  Rules first = with_old_rule(rule1::judge, rule1::explain);
  first.draw_committee = rule1::draw_committee;
  first.changes.listing.suspended_relays = rule1::suspended_relays;
  first.changes.remember = rule1::remember;
  first.changes.listing.note_new_listing = [](Relay& relay, bool /*has_joined*/) { relay.unlisted_epochs = 0; };
  first.expire_stated = rule1::expire_stated;
  first.upgrade_after = rule1::upgrade_after;
  return {first, with_old_rule(rule2::judge, rule2::explain)};
}

std::optional<rule4::Standing> carried_over(const KeptStanding& kept) {
  if (!format2::Counts::in(kept.memory)) return std::nullopt;
  return rule4::carried_over(as_it_was(kept));
}

}  // namespace driftway
