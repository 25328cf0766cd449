// Writes roster.csv, rtts.csv and the state folder for an epoch with an all-zero beacon, in the lab's world with 15%
// colluders.
#include <CLI/CLI.hpp>

#include "files/csv_writer.h"
#include "files/study_state.h"
#include "files/whole_file.h"
#include "lab/world/scenario.h"

namespace driftway {
namespace {

struct Options {
  std::uint32_t relays = 0;
  std::filesystem::path folder;
  WorldParameters world;
  std::string attack = "blend";
  std::uint32_t epoch = 1;
};

std::string id_of(std::uint32_t relay) { return fmt::format("relay-{:06}", relay); }

StudyState state_before(Epoch epoch, const Scenario& scenario, const StudyRoster& roster, Dice& dice) {
  const AuditParameters parameters = AuditParameters::built_in();
  StudyState state;
  while (state.next_epoch() < epoch) {
    const std::vector<Subject> subjects = state.subjects_of(roster);
    const Schedule schedule = draw_schedule(parameters, subjects, hash_of("bench", state.next_epoch()));
    const Measurements measurements = scenario.measure(schedule, dice);
    state.record(roster, judge(parameters, subjects, schedule, measurements, state.next_epoch()).standings);
  }
  return state;
}

void write_study(const Options& options) {
  const Scenario scenario = Scenario::draw(options.world, options.relays, 0.15, attack_named(options.attack));
  StudyRoster relays;
  for (std::uint32_t relay = 0; relay < options.relays; ++relay) {
    relays.ids.push_back(id_of(relay));
    relays.claims.push_back(scenario.claim(relay));
  }
  Dice dice{1};
  const StudyState state = state_before(Epoch{options.epoch}, scenario, relays, dice);
  const Schedule schedule = draw_schedule(AuditParameters::built_in(), state.subjects_of(relays), {});
  const Measurements measurements = scenario.measure(schedule, dice);
  CsvWriter roster;
  CsvWriter round_trips;
  roster.row({"id", "country", "lat", "lon"});
  round_trips.row({"from", "to", "rtt_ms"});
  for (std::uint32_t relay = 0; relay < options.relays; ++relay) {
    const Claim claim = scenario.claim(relay);
    roster.row({id_of(relay), claim.country.text(), decimal_text(claim.position.latitude_tenths, 1),
                decimal_text(claim.position.longitude_tenths, 1)});
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      if (!measurements[entry].answered()) continue;
      round_trips.row(
          {id_of(relay), id_of(schedule.partners[entry].value), decimal_text(measurements[entry].time().count(), 3)});
    }
  }
  write_file_atomically(options.folder / "roster.csv", roster.take());
  write_file_atomically(options.folder / "rtts.csv", round_trips.take());
  state.save(options.folder / "state");
}

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  driftway::Options options;
  CLI::App program("Files to time schedule and judge on");
  program.add_option("relays", options.relays)->required()->check(CLI::Range(100, 100'000));
  program.add_option("folder", options.folder)->required()->check(CLI::ExistingDirectory);
  program.add_option("--seed", options.world.seed);
  program.add_option("--growth-spread", options.world.geography.growth_spread, "How uneven the countries' growth is");
  program.add_option("--evenness", options.world.geography.evenness, "1 makes every country alike");
  program.add_option("--attack", options.attack);
  program.add_option("--epoch", options.epoch)->check(CLI::PositiveNumber);
  CLI11_PARSE(program, count, arguments);
  driftway::write_study(options);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
