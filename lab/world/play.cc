#include "lab/world/play.h"

#include "files/csv_writer.h"

namespace driftway {

std::vector<Subject> BuiltInRule::subjects_of(const StudyRoster& roster) const {
  std::vector<Subject> subjects = state_.subjects_of(roster);
  for (std::size_t row = 0; row < has_history_.size(); ++row) {
    if (!has_history_[row]) subjects[row].standing = {};
  }
  return subjects;
}

Schedule BuiltInRule::schedule(const StudyRoster& roster, const Digest& beacon) {
  return draw_schedule(parameters_, subjects_of(roster), beacon);
}

std::vector<Finding> BuiltInRule::judge(const StudyRoster& roster, const Schedule& schedule,
                                        const Measurements& measurements) {
  Judgement judgement = judge_(parameters_, subjects_of(roster), schedule, measurements, state_.next_epoch());
  state_.record(roster, judgement.standings);
  has_history_.clear();
  return std::move(judgement.findings);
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
    const Measurements measurements = scenario.measure(schedule, epoch);
    std::vector<Finding> by_row = rule.judge(roster, schedule, measurements);
    findings.assign(scenario.cast.size(), {});
    for (std::size_t row = 0; row < by_row.size(); ++row) findings[listed[row]] = std::move(by_row[row]);
    std::vector<bool> proven(scenario.cast.size());
    for (std::size_t row = 0; const bool is_proven : rule.proven()) proven[listed[row++]] = is_proven;
    watch({epoch, scenario, roster, beacon, schedule, measurements, findings, proven});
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
