#include "frozen/rule_book/rule_book.h"

#include "frozen/format2/relays.h"
#include "frozen/format2/table.h"
#include "frozen/rule1/rule1.h"
#include "frozen/rule2/roster.h"
#include "frozen/rule3/rule3.h"
#include "frozen/standing/rule2.h"
#include "frozen/standing/rule3.h"

namespace driftway {
namespace {

template <typename Subject, auto kRecalled>
std::vector<Subject> recalled_as(std::span<const Auditee> auditees) {
  std::vector<Subject> subjects;
  subjects.reserve(auditees.size());
  for (const Auditee& each : auditees) subjects.push_back({each.claim, each.families, kRecalled(each.standing)});
  return subjects;
}

constexpr auto kSubjectsOfRule2 = recalled_as<rule2::Subject, rule2::recalled>;
constexpr auto kSubjectsOfRule3 = recalled_as<rule3::Subject, rule3::recalled>;

Assessment old_assessment(auto judgement) {
  Assessment assessment{judgement.complete, std::move(judgement.findings), {}, std::move(judgement.vouched)};
  for (const auto& standing : judgement.standings) assessment.standings.push_back(to_keep(standing));
  return assessment;
}

Rules third_rules() {
  return {.draw_schedule = [](const AuditParameters& /*parameters*/, std::span<const Auditee> auditees,
                              const Digest& beacon) { return rule3::draw(kSubjectsOfRule3(auditees), beacon); },
          .judge =
              [](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                 const Measurements& measurements, Epoch epoch) {
                return old_assessment(
                    rule3::judge(parameters.model, kSubjectsOfRule3(auditees), draw, measurements, epoch));
              },
          .explain =
              [](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                 const Measurements& measurements, Epoch epoch) {
                return rule3::explain(parameters.model, kSubjectsOfRule3(auditees), draw, measurements, epoch);
              },
          .changes = {.passes_on_earlier_claims = false},
          .has_short_tags = true};
}

Rules with_old_rule(auto old_judge, auto old_explain) {
  return {.draw_schedule =
              [](const AuditParameters& parameters, std::span<const Auditee> auditees, const Digest& beacon) {
                return Draw{rule2::draw_schedule(parameters, kSubjectsOfRule2(auditees), beacon)};
              },
          .judge =
              [=](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                  const Measurements& measurements, Epoch epoch) {
                return old_assessment(
                    old_judge(parameters, kSubjectsOfRule2(auditees), draw.schedule, measurements, epoch));
              },
          .explain =
              [=](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                  const Measurements& measurements, Epoch epoch) {
                const auto subjects = std::make_shared<const std::vector<rule2::Subject>>(kSubjectsOfRule2(auditees));
                const auto explainer = old_explain(parameters, *subjects, draw.schedule, measurements, epoch);
                return [subjects, explainer](RelayIndex relay) { return explainer(relay); };
              },
          .draw_committee = rule2::draw_committee,
          .draws_for_new_rules = false,
          .changes = {.listing = rule2::listing_rules(),
                      .most_relays = format2::kMostRelays,
                      .passes_on_earlier_claims = false},
          .expire_stated =
              [](Roster& roster, const Roster& before, Epoch epoch) {
                expire_stated(roster, before, epoch);
                rule2::start_afresh(roster, epoch);
              },
          .upgrade_after = rule2::upgrade_after,
          .has_tickets = false};
}

}  // namespace

std::vector<Rules> retired_rules() {
  Rules first = with_old_rule(rule1::judge, rule1::explain);
  first.draw_committee = rule1::draw_committee;
  first.changes.listing.suspended_relays = rule1::suspended_relays;
  first.changes.remember = rule1::remember;
  first.changes.listing.note_new_listing = [](Relay& relay, bool /*has_joined*/) { relay.unlisted_epochs = 0; };
  first.expire_stated = rule1::expire_stated;
  first.upgrade_after = rule1::upgrade_after;
  return {first, with_old_rule(rule2::judge, rule2::explain), third_rules()};
}

RuleBook every_version() {
  RuleBook book = RuleBook::released();
  std::ranges::move(retired_rules(), book.versions.begin());
  return book;
}

}  // namespace driftway
