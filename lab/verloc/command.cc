// `verloc schedule` and `verloc judge` take the command line of driftway-audit's study commands.
#include <memory>

#include "files/whole_file.h"
#include "lab/commands.h"
#include "lab/verloc/verloc.h"
#include "study/model_csv.h"
#include "study/round_trips.h"

namespace driftway {
namespace {

struct VerlocOptions {
  std::string roster;
  std::string beacon;
  std::string state;
  std::string model;
  std::string rtts;
  double threshold = verloc::kPublishedThreshold;
};

void note(std::string_view message) { fmt::print(stderr, "driftway-lab: {}\n", message); }

void run(const VerlocOptions& options, bool judging) {
  const StudyRoster roster = read_study_roster(options.roster, note);
  const Schedule schedule = verloc::draw_references(roster.ids.size(), parse_beacon(options.beacon));
  if (!judging) return write_output(pairs_csv(roster, schedule));
  const LatencyModel model = options.model.empty() ? LatencyModel::built_in() : read_model(options.model);
  const std::vector<LatencySample> samples = read_round_trips(options.rtts, roster, note);
  check_samples(roster.positions(), samples);  // Refuses times in another unit.
  const Measurements measurements = measurements_of(schedule, samples, Missing::kNoAnswer, note);
  write_output(
      verdict_csv(roster.ids, verloc::verify(model, roster.claims, schedule, measurements, options.threshold)));
}

}  // namespace

void add_verloc_commands(CLI::App& program) {
  const auto options = std::make_shared<VerlocOptions>();
  CLI::App* group = program.add_subcommand("verloc", "VerLoc's method on the files of a study, as a baseline");
  group->require_subcommand(1);
  group->add_option("--threshold", options->threshold, "The least confidence that is accepted")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  for (const bool judging : {false, true}) {
    CLI::App* command = judging ? group->add_subcommand("judge", "Print the verdict as CSV")
                                : group->add_subcommand("schedule", "Print the pairs as CSV");
    command->add_option("--roster", options->roster, "CSV of id,country,lat,lon")->required();
    command->add_option("--beacon", options->beacon, "64 hex digits")->required();
    command->add_option("--state", options->state, "Ignored: VerLoc remembers nothing");
    command->add_option("--model", options->model, "Output of driftway-audit fit");
    if (judging) command->add_option("--rtts", options->rtts, "CSV of from,to,rtt_ms")->required();
    command->callback([options, judging] { run(*options, judging); });
  }
}

}  // namespace driftway
