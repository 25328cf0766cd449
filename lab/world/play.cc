#include "lab/world/play.h"

#include "files/csv_writer.h"
#include "log/report.h"

namespace driftway {

// After the first epoch, a new id or a changed claim is a newcomer.
KeptStanding BuiltInRule::standing_of(const StudyRoster& roster, std::size_t row) const {
  if (state.epoch == Epoch{1})
    return has_history_.empty() || has_history_[row] ? KeptStanding::of_founder() : KeptStanding{};
  const auto known = std::ranges::lower_bound(state.ids, roster.ids[row]);
  if (known == state.ids.end() || *known != roster.ids[row]) return {};
  const Auditee& before = state.auditees[known - state.ids.begin()];
  return before.claim == roster.claims[row] ? before.standing : KeptStanding{};
}

Schedule BuiltInRule::schedule(const StudyRoster& roster, const Digest& beacon) {
  if (state.epoch == switch_at_) version_ = std::clamp(version_ + 1, kOldestRules, kNewestRules);
  std::vector<Auditee> auditees;
  auditees.reserve(roster.ids.size());
  for (std::size_t row = 0; row < roster.ids.size(); ++row) {
    auditees.push_back({.claim = roster.claims[row], .standing = standing_of(roster, row)});
  }
  state.ids = roster.ids;
  state.auditees = std::move(auditees);
  draw_ = book_.find(version_)->draw_schedule(parameters, state.auditees, beacon);
  return draw_.schedule;
}

std::vector<Finding> BuiltInRule::judge(const StudyRoster& /*roster*/, const Schedule& /*schedule*/,
                                        const Measurements& measurements) {
  Assessment assessment = book_.find(version_)->judge(parameters, state.auditees, draw_, measurements, state.epoch);
  for (std::size_t row = 0; assessment.complete && row < state.auditees.size(); ++row) {
    state.auditees[row].standing = std::move(assessment.standings[row]);
  }
  state.epoch = state.epoch + 1;
  return std::move(assessment.findings);
}

StudyRoster roster_of(const Scenario& scenario) {
  StudyRoster roster;
  for (const std::uint32_t relay : scenario.listed()) {
    const std::uint64_t tag = Dice{relay, scenario.cast[relay].generation}.next() >> 32;  // It tells nothing.
    roster.ids.push_back(fmt::format("r{:06}-{:08x}", relay, tag));
    roster.claims.push_back(scenario.claim(relay));
  }
  return roster;
}

std::vector<Finding> play(Plot& plot, Rule& rule, Epoch last, const std::function<void(const Round&)>& watch) {
  std::vector<Finding> findings;
  for (Epoch epoch{1}; epoch <= last; epoch = epoch + 1) {
    const Scenario& scenario = plot.advance(findings);
    const std::vector<std::uint32_t> listed = scenario.listed();
    const StudyRoster roster = roster_of(scenario);
    if (epoch == Epoch{1} && scenario.world->habits().history < 1) {
      std::vector<bool> has_history(listed.size());
      for (std::size_t row = 0; row < listed.size(); ++row) has_history[row] = scenario.cast[listed[row]].veteran;
      rule.launch(has_history);
    }
    const Digest beacon = hash_of("lab beacon", scenario.world->key(), epoch);
    const Schedule schedule = rule.schedule(roster, beacon);
    plot.see(schedule);
    Measurements measurements = scenario.measure(schedule, epoch);
    if (rule.has_short_reports()) std::ranges::transform(measurements, measurements.begin(), in_one_byte);
    std::vector<Finding> by_row = rule.judge(roster, schedule, measurements);
    findings.assign(scenario.cast.size(), {});
    for (std::size_t row = 0; row < by_row.size(); ++row) findings[listed[row]] = std::move(by_row[row]);
    watch({epoch, scenario, roster, beacon, schedule, measurements, findings});
  }
  return findings;
}

std::string roster_csv(const StudyRoster& roster) {
  CsvWriter csv;
  csv.row({"id", "country", "lat", "lon"});
  for (std::size_t row = 0; row < roster.ids.size(); ++row) {
    const auto& [country, position] = roster.claims[row];
    csv.row({roster.ids[row], country.text(), decimal_text(position.latitude_tenths, 1),
             decimal_text(position.longitude_tenths, 1)});
  }
  return csv.take();
}

std::string round_trips_csv(const StudyRoster& roster, const Schedule& schedule, const Measurements& measurements) {
  CsvWriter csv;
  csv.row({"from", "to", "rtt_ms"});
  for (std::size_t row = 0; row < roster.ids.size(); ++row) {
    for (std::uint32_t entry = schedule.first[row]; entry < schedule.first[row + 1]; ++entry) {
      if (!measurements[entry].answered()) continue;
      csv.row({roster.ids[row], roster.ids[schedule.partners[entry].value],
               decimal_text(measurements[entry].time().count(), 3)});
    }
  }
  return csv.take();
}

}  // namespace driftway
