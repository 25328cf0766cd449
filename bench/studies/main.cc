// Writes roster.csv and rtts.csv of a first epoch with an all-zero beacon, in the lab's world with 15% false claims.
#include <CLI/CLI.hpp>

#include "files/csv_writer.h"
#include "files/whole_file.h"
#include "lab/world/scenario.h"

namespace driftway {
namespace {

std::string id_of(std::uint32_t relay) { return fmt::format("relay-{:06}", relay); }

void write_study(std::uint32_t relays, const std::filesystem::path& folder) {
  const Scenario scenario = Scenario::draw({}, relays, 0.15, attack_named("blend"));
  const Schedule schedule = draw_schedule(AuditParameters::built_in(), scenario.founders(), {});
  Dice dice{1};
  const Measurements measurements = scenario.measure(schedule, dice);
  CsvWriter roster;
  CsvWriter round_trips;
  roster.row({"id", "country", "lat", "lon"});
  round_trips.row({"from", "to", "rtt_ms"});
  for (std::uint32_t relay = 0; relay < relays; ++relay) {
    const Claim claim = scenario.claim(relay);
    roster.row({id_of(relay), claim.country.text(), decimal_text(claim.position.latitude_tenths, 1),
                decimal_text(claim.position.longitude_tenths, 1)});
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      if (!measurements[entry].answered()) continue;
      round_trips.row(
          {id_of(relay), id_of(schedule.partners[entry].value), decimal_text(measurements[entry].time().count(), 3)});
    }
  }
  write_file_atomically(folder / "roster.csv", roster.take());
  write_file_atomically(folder / "rtts.csv", round_trips.take());
}

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  std::uint32_t relays = 0;
  std::filesystem::path folder;
  CLI::App program("Files to time schedule and judge on");
  program.add_option("relays", relays)->required()->check(CLI::Range(100, 100'000));
  program.add_option("folder", folder)->required()->check(CLI::ExistingDirectory);
  CLI11_PARSE(program, count, arguments);
  driftway::write_study(relays, folder);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
