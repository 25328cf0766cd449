// `rule schedule` and `rule judge` take the command line of driftway-audit's study commands.
#include "files/whole_file.h"
#include "lab/arena/rules.h"
#include "lab/commands.h"
#include "log/report.h"
#include "study/model_csv.h"
#include "study/round_trips.h"

namespace driftway {
namespace {

struct RuleOptions {
  std::string roster;
  std::string beacon;
  std::filesystem::path state;
  std::string model;
  std::string weights;
  std::string rtts;
};

void run_rule(const RuleOptions& options, bool judging) {
  const Notice note = [](std::string_view message) { write_notice(fmt::format("driftway-lab: {}\n", message)); };
  const StudyRoster roster = read_study_roster(options.roster, note);
  const arena::RuleChoice choice{.weights = arena::read_weights(options.weights)};
  BuiltInRule rule(kNewestRules, {}, choice.book());
  if (!options.model.empty()) rule.parameters.model = read_model(options.model);
  const std::filesystem::path file = options.state / "rule";
  if (exists(file)) rule.state = decode<BuiltInRule::State>(bytes_of(read_file(file)));
  const Schedule schedule = rule.schedule(roster, parse_beacon(options.beacon));
  if (!judging) return write_output(pairs_csv(roster, schedule));

  const std::vector<LatencySample> samples = read_round_trips(options.rtts, roster, note);
  check_samples(roster.positions(), samples);  // Refuses times in another unit.
  Measurements measurements = measurements_of(schedule, samples, Missing::kNoAnswer, note);
  std::ranges::transform(measurements, measurements.begin(), in_one_byte);
  const std::vector<Finding> findings = rule.judge(roster, schedule, measurements);
  make_folder(options.state);
  write_file_atomically(file, text_of(encode(rule.state)));
  write_output(verdict_csv(roster.ids, findings));
}

}  // namespace

void add_rule_commands(CLI::App& program) {
  const auto options = std::make_shared<RuleOptions>();
  CLI::App* group = program.add_subcommand("rule", "The newest rule on the files of a study");
  group->require_subcommand(1);
  for (const bool judging : {false, true}) {
    CLI::App* command = judging ? group->add_subcommand("judge", "Print the verdict as CSV, and begin the next epoch")
                                : group->add_subcommand("schedule", "Print the pairs as CSV");
    command->add_option("--roster", options->roster, "CSV of id,country,lat,lon")->required();
    command->add_option("--beacon", options->beacon, "64 hex digits")->required();
    command->add_option("--state", options->state, "A folder. While it is empty, all relays are founders")->required();
    command->add_option("--model", options->model, "Output of driftway-audit fit");
    command->add_option("--weights", options->weights, "Output of lab.train");
    if (judging) command->add_option("--rtts", options->rtts, "CSV of from,to,rtt_ms")->required();
    command->callback([options, judging] { run_rule(*options, judging); });
  }
}

}  // namespace driftway
