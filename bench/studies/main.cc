// Writes roster.csv, rtts.csv and the state folder for an epoch with an all-zero beacon, in one of the lab's cases.
#include "files/whole_file.h"
#include "lab/world/case_options.h"
#include "lab/world/play.h"
#include "study/state.h"

namespace driftway {
namespace {

void write_study(const Case& which, Epoch epoch, const std::filesystem::path& folder) {
  Plot plot(which);
  BuiltInRule rule;
  StudyState state{kNewestRules};
  const std::vector<Finding> last = play(plot, rule, epoch - 1, [&](const Round& round) {
    std::vector<KeptStanding> standings;
    standings.reserve(rule.state.auditees.size());
    for (const Auditee& each : rule.state.auditees) standings.push_back(each.standing);
    state.after.record(round.roster, standings);
  });
  const Scenario& scenario = plot.advance(last);
  const StudyRoster roster = roster_of(scenario);
  const Schedule schedule = rule.schedule(roster, {});
  write_file_atomically(folder / "roster.csv", roster_csv(roster));
  write_file_atomically(folder / "rtts.csv", round_trips_csv(roster, schedule, scenario.measure(schedule, epoch)));
  state.save(folder / "state");
}

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  driftway::Case which;
  driftway::MeshFiles mesh;
  driftway::Epoch epoch{1};
  std::filesystem::path folder;
  CLI::App program("Files to time schedule and judge on");
  program.add_option("relays", which.relays)->required()->check(CLI::Range(100, 100'000));
  program.add_option("folder", folder)->required()->check(CLI::ExistingDirectory);
  program.add_option("--seed", which.seed);
  program.add_option("--family", which.family)->check(driftway::is_family());
  program.add_option("--epoch", epoch.value)->check(CLI::PositiveNumber);
  driftway::add_world_options(program, which.settings, mesh);
  CLI11_PARSE(program, count, arguments);
  which.mesh = mesh.read();
  driftway::write_study(which, epoch, folder);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
