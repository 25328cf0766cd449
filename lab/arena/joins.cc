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
constexpr Milliseconds kSafeSpare{6};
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

// One epoch of a case, with some joiners last in its roster.
struct JoinedEpoch {
  JoinedEpoch(const Case& which, Scenario without, const StandingsById<Auditee>& state,
              std::span<const Placement> joiners, Epoch epoch)
      : scenario(std::move(without)) {
    for (const Placement& machine : joiners) {
      scenario.cast.push_back({.generation = epoch.value});
      scenario.join(scenario.cast.size() - 1, machine);
    }
    roster = roster_of(scenario);
    subjects = state.subjects_of(roster);
    draw = rules.draw_schedule(parameters, subjects, hash_of("lab beacon", which.key(), epoch));
    measurements = scenario.measure(draw.schedule, epoch);
    std::ranges::transform(measurements, measurements.begin(), in_one_byte);
    Assessment judgement = rules.judge(parameters, subjects, draw, measurements, epoch);
    if (!judgement.complete) throw Error("epoch {} is incomplete", epoch.value);
    standings = std::move(judgement.standings);
    verdict = {.epoch = epoch, .complete = true, .findings = std::move(judgement.findings)};
    for (std::size_t row = 0; row < roster.ids.size(); ++row)
      verdict.relays.push_back({.id = roster.ids[row], .claim = roster.claims[row]});
  }

  AuditParameters parameters = AuditParameters::built_in();
  Rules rules = RuleBook::released().versions.back();
  Scenario scenario;
  StudyRoster roster;
  std::vector<Auditee> subjects;
  Draw draw;
  Measurements measurements;
  std::vector<KeptStanding> standings;
  Verdict verdict;
};

Pings pings_from(const Placement& machine, const Preview& preview, const Survey& survey, const JoinedEpoch& played) {
  const std::vector<std::uint32_t> listed = played.scenario.listed();
  Pings pings;
  for (const Preview::Witness& witness : preview.nearest) {
    const auto found = std::ranges::find(played.roster.ids, survey.verdict.relays[witness.relay.value].id);
    const Placement& other = played.scenario.cast[listed[found - played.roster.ids.begin()]].body;
    pings[witness.relay.value] = time_of_ms(played.scenario.world->rtt_ms(machine, other, played.verdict.epoch));
  }
  return pings;
}

void count_join(const Preview& preview, const Finding& tried, const Verdict& verdict, std::size_t row,
                JoinCounts& counts) {
  const Finding& found = verdict.findings[row];
  const Finding& likely = preview.likeliest();
  const client::Choice choice(verdict, {.claimed = {verdict.relays[row].claim.country}});
  const bool verified = found.status == Status::kVerified;
  const bool offered = std::ranges::count(choice.rows(), row) > 0;
  const bool same_status = likely.status == found.status;
  const bool same_basis = likely.basis == found.basis;
  const bool same_offer = preview.is_likely_offered() == offered;
  const bool is_safe = likely.status == Status::kVerified && preview.spare >= kSafeSpare;
  const bool was_up = tried.reason != Reason::kOffline;
  counts.add({1, verified, offered, same_status, same_basis, same_offer, same_status && same_basis && same_offer,
              same_status && !verified, is_safe, is_safe && verified, was_up, was_up && tried.status == found.status});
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
  safe += other.safe;
  safe_and_verified += other.safe_and_verified;
  tried += other.tried;
  same_as_tried += other.same_as_tried;
  decided_by_provider += other.decided_by_provider;
}

// Joiners stay for one epoch. One whose machine is down in it has not joined.
JoinCounts compare_joins(const Case& which, Joiners joiners, std::size_t joins, Asking asking) {
  Plot plot(which);
  StandingsById<Auditee> state;
  Dice dice{which.key(), 'J'};
  std::vector<Placement> machines;
  std::vector<Preview> previews;
  std::vector<Finding> tried;  // Had they joined in the epoch that was previewed.
  JoinCounts counts;
  for (Epoch epoch{1};; epoch = epoch + 1) {
    const Scenario scenario = plot.advance();
    const JoinedEpoch played(which, scenario, state, machines, epoch);
    for (Placement& machine : machines) machine.peered = true;
    const Verdict of_twins =
        machines.empty() ? Verdict{} : JoinedEpoch(which, scenario, state, machines, epoch).verdict;
    const auto first = static_cast<std::uint32_t>(scenario.cast.size());
    for (std::uint32_t joiner = 0; joiner < previews.size(); ++joiner) {
      if (!played.scenario.is_up(first + joiner, epoch)) continue;
      const std::size_t row = played.subjects.size() - previews.size() + joiner;
      count_join(previews[joiner], tried[joiner], played.verdict, row, counts);
      counts.add({.decided_by_provider = of_twins.findings[row].status != played.verdict.findings[row].status});
      if (counts.joins >= joins) return counts;
    }
    if (epoch >= kSettled) {
      machines = machines_of(*scenario.world, joiners, dice);
      machines.resize(std::min(machines.size(), joins - counts.joins));
      tried = JoinedEpoch(which, scenario, state, machines, epoch).verdict.findings;
      tried.erase(tried.begin(), tried.end() - std::ssize(machines));
      previews.clear();
      const Survey survey(
          {played.rules, played.parameters, played.subjects, played.draw, played.measurements, played.verdict},
          asking.sample);
      for (const Placement& machine : machines) {
        const Claim claim{scenario.world->place(machine.site).country, machine.position};
        const Prospect prospect{claim, time_of_ms(machine.line_ms)};
        Preview& preview = previews.emplace_back(preview_of(survey, prospect));
        if (asking.pings) preview = preview_of(survey, prospect, pings_from(machine, preview, survey, played));
      }
    }
    state.record(played.roster, played.standings);
  }
}

}  // namespace driftway::arena
