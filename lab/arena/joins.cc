#include "lab/arena/joins.h"

#include "base/codec.h"
#include "client/filter.h"
#include "lab/world/play.h"
#include "log/report.h"
#include "preview/preview.h"
#include "study/standings_by_id.h"

namespace driftway::arena {
namespace {

constexpr Epoch kSettled{4};
constexpr std::size_t kJoinsAnEpoch = 20;
constexpr double kSlowestJoinerMs = 20;

std::vector<Placement> machines_of(const World& world, Joiners joiners, Dice& dice) {
  std::vector<Placement> machines;
  while (machines.size() < kJoinsAnEpoch) {
    if (joiners == Joiners::kUsual) {
      machines.push_back(world.volunteers(1, dice).front());
    } else {
      const SiteIndex site = dice.below(world.size());
      machines.push_back(world.machine_at(site, dice.chance(0.5), dice));
      machines.back().line_ms = dice.between(0, kSlowestJoinerMs);
    }
  }
  return machines;
}

void count_join(const Preview& preview, const Verdict& verdict, std::size_t row, JoinCounts& counts) {
  const Finding& found = verdict.findings[row];
  const Finding& likely = preview.likeliest();
  const client::Choice choice(verdict, {.claimed = {verdict.relays[row].claim.country}});
  const bool verified = found.status == Status::kVerified;
  const bool offered = std::ranges::count(choice.rows(), row) > 0;
  const bool same_status = likely.status == found.status;
  const bool same_basis = likely.basis == found.basis;
  const bool same_offer = preview.is_likely_offered() == offered;
  counts.add({1, verified, offered, same_status, same_basis, same_offer, same_status && same_basis && same_offer,
              same_status && !verified});
}

}  // namespace

void JoinCounts::add(const JoinCounts& other) {
  joins += other.joins;
  verified += other.verified;
  offered += other.offered;
  same_status += other.same_status;
  same_basis += other.same_basis;
  same_offer += other.same_offer;
  same_in_all += other.same_in_all;
  refusals_foreseen += other.refusals_foreseen;
}

// Joiners come last in the roster, and stay for one epoch. One whose machine is down in it has not joined.
JoinCounts compare_joins(const Case& which, Joiners joiners, std::size_t joins) {
  const AuditParameters parameters = AuditParameters::built_in();
  const Rules rules = RuleBook::released().versions.back();
  Plot plot(which);
  StandingsById<Auditee> state;
  Dice dice{which.key(), 'J'};
  std::vector<Placement> machines;
  std::vector<Preview> previews;
  JoinCounts counts;
  for (Epoch epoch{1};; epoch = epoch + 1) {
    Scenario scenario = plot.advance();
    const auto first = static_cast<std::uint32_t>(scenario.cast.size());
    for (const Placement& machine : machines) {
      scenario.cast.push_back({.generation = epoch.value});
      scenario.join(scenario.cast.size() - 1, machine);
    }
    const StudyRoster roster = roster_of(scenario);
    const auto subjects = state.subjects_of(roster);
    const auto draw = rules.draw_schedule(parameters, subjects, hash_of("lab beacon", which.key(), epoch));
    Measurements measurements = scenario.measure(draw.schedule, epoch);
    std::ranges::transform(measurements, measurements.begin(), in_one_byte);
    const auto judgement = rules.judge(parameters, subjects, draw, measurements, epoch);
    if (!judgement.complete) throw Error("epoch {} is incomplete", epoch.value);
    state.record(roster, judgement.standings);
    Verdict verdict{.epoch = epoch, .complete = true, .findings = judgement.findings};
    for (const Claim& claim : roster.claims) verdict.relays.push_back({.claim = claim});

    for (std::uint32_t joiner = 0; joiner < previews.size(); ++joiner) {
      if (!scenario.is_up(first + joiner, epoch)) continue;
      count_join(previews[joiner], verdict, roster.ids.size() - previews.size() + joiner, counts);
      if (counts.joins >= joins) return counts;
    }
    if (epoch < kSettled) continue;
    machines = machines_of(*scenario.world, joiners, dice);
    machines.resize(std::min(machines.size(), joins - counts.joins));
    previews.clear();
    for (const Placement& machine : machines) {
      const Claim claim{scenario.world->place(machine.site).country, machine.position};
      previews.push_back(
          preview_of({rules, parameters, subjects, draw, measurements, verdict}, {claim, time_of_ms(machine.line_ms)}));
    }
  }
}

}  // namespace driftway::arena
