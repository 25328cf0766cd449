#include "lab/commands.h"

#include <ranges>
#include <thread>

#include "base/parallel.h"
#include "files/claim_csv.h"
#include "files/whole_file.h"
#include "lab/arena/inspect.h"
#include "lab/arena/long_run.h"
#include "lab/arena/report.h"
#include "lab/arena/search.h"
#include "lab/arena/tables.h"
#include "lab/wide/table.h"
#include "lab/world/case_options.h"

namespace driftway::arena {
namespace {

constexpr std::uint32_t kMostEpochs = 1'000'000;
constexpr double kMostFlaps = 0.001;
constexpr std::uint32_t kLongestLingering = 24;

// Each command takes those that it needs.
struct Options {
  Case first{.seed = 0};
  MeshFiles mesh;
  RuleChoice rule;
  std::vector<std::string> families{std::string(kUsualGroup)};
  std::vector<std::string> parts{report_parts().front()};
  std::uint32_t seeds = 20;
  std::uint32_t jobs = std::thread::hardware_concurrency();
  std::uint32_t more_epochs = 0;
  std::uint32_t epochs = 500;
  std::uint32_t steps = 30;
  Goal goal = Goal::kAccept;
  std::vector<std::string> countries;
  std::string plot;
  std::filesystem::path out;

  std::vector<Case> cases() const { return cases_of(first, families, seeds); }

  // The options of `case` that play it again, but for the rule and the measured hosts.
  static std::string name_of(const Case& which) {
    return fmt::format("--family {} --seed {} --relays {}{}{}", which.family, which.seed, which.relays,
                       which.settings.empty() ? "" : " --set ", to_string(which.settings));
  }
};

void play_cases(const Options& options) {
  const std::vector<Score> scores = scores_of(options.cases(), options.rule, options.jobs, options.more_epochs);
  write_output(table_text(scores));
  if (!options.out.empty()) write_file_atomically(options.out, cases_csv(scores));
}

void play_wide_cases(const Options& options) {
  wide::Case first{.seed = options.first.seed, .mesh = options.first.mesh, .plot = options.plot};
  if (options.first.relays > 0) first.relays = options.first.relays;
  write_output(wide::table_of(first, options.seeds, [&] { return options.rule.make(); }, options.jobs));
}

void print_report(const Options& options) {
  const std::vector<Score> scores = report({options.first, options.seeds, options.parts, options.jobs}, options.rule,
                                           [](std::string_view text) { write_output(text); });
  if (!options.out.empty()) write_file_atomically(options.out, cases_csv(scores));
}

void show_case(const Options& options) {
  const Score result = score(options.first, options.rule, options.more_epochs, [&](const Round& round) {
    write_output(round_text(round));
    if (!options.out.empty()) write_round(round, options.out / fmt::format("epoch-{}", round.epoch.value));
  });
  write_output(fmt::format("\nWorld: {}\nPlot: {}\n\n{}", to_string(result.world), to_string(result.plot),
                           table_text({&result, 1})));
}

void search_cases(const Options& options) {
  const std::vector<Case> cases = options.cases();
  write_output("verified  accepted    abroad     liars    margin   helpers  driftway-lab case\n");
  in_parallel(cases.size(), options.jobs, [&](std::size_t number) {
    const Score best = search(cases[number], options.rule, options.goal, options.steps);
    write_output(fmt::format("{:8.1f}{:10.1f}{:10.1f}{:10}{:10}{:10}  {}\n", 100 * best.verified, 100 * best.accepted,
                             100 * best.abroad, best.liars_accepted, best.liars_margin, best.helpers,
                             Options::name_of(best.played)));
  });
}

void check_margins(const Options& options) {
  std::vector<Country> countries(options.countries.size());
  std::ranges::transform(options.countries, countries.begin(), parse_country);
  const std::map<Country, double> stated = stated_margins(options.first, options.rule);
  if (countries.empty()) std::ranges::copy(std::views::keys(stated), std::back_inserter(countries));
  std::atomic<std::size_t> overstated = 0;
  write_output("country    stated     price    margin  driftway-lab case\n");
  in_parallel(countries.size(), options.jobs, [&](std::size_t number) {
    const Country country = countries[number];
    const std::optional<Score> win = cheapest_win(options.first, options.rule, country);
    if (win && win->overstates()) ++overstated;
    write_output(
        fmt::format("{:7}{:10}{}\n", country.text(), stated.contains(country) ? stated.at(country) : 0,
                    win ? fmt::format("{:10}{:10}  {}", win->helpers, win->liars_margin, Options::name_of(win->played))
                        : "      none"));
  });
  if (overstated > 0) throw Error("countries in which a liar's margin exceeds the price: {}", overstated.load());
}

void check_long_run(const Options& options) {
  Case which = options.first;
  which.settings.try_emplace("churn", "0.005");
  write_output(" epoch  verified  accepted countries  flapping\n");
  const LongRun run = run_long(which, options.rule, Epoch{options.epochs}, [](const Period& period) {
    write_output(fmt::format("{:6}{:10.2f}{:10.2f}{:10.2f}{:10.3f}\n", period.last.value, 100 * period.verified.share(),
                             100 * period.accepted.share(), 100 * period.countries_served.share(),
                             100 * period.flaps.share()));
  });
  std::uint32_t longest = 0;
  for (const auto& [site, epochs] : run.lingering_epochs) longest = std::max(longest, epochs);
  write_output(fmt::format("While nobody attacked, {:.3f}% of the honest lost their verdict in an epoch.\n",
                           100 * run.flaps.share()));
  if (which.settings.contains("lasts")) {
    write_output(fmt::format("Sites that the attack got refused: {}. The longest refusal outlived it by {} epochs.\n",
                             run.lingering_epochs.size(), longest));
  }
  if (run.flaps.share() >= kMostFlaps) throw Error("{:g}% or more lost their verdict in an epoch", 100 * kMostFlaps);
  if (longest > kLongestLingering) throw Error("a refusal outlived its cause by over {} epochs", kLongestLingering);
}

void list_choices() {
  std::string text = "--family: the operator. The name of a group stands for all of its families.\n";
  for (std::string_view group; const Family& family : families()) {
    if (std::exchange(group, family.group) != family.group) text += fmt::format("{}\n", group);
    text += fmt::format("  {:15}{}\n", family.name, family.meaning);
  }
  text += "\n--set NAME=VALUE, or NAME=VALUE/VALUE for the seed to draw one\n";
  for (const Choice& choice : vocabulary()) {
    const std::string values =
        choice.least == choice.most ? std::string(choice.values) : fmt::format("{} to {}", choice.least, choice.most);
    text += fmt::format("  {:15}{}{}{}\n", choice.name, choice.meaning, values.empty() ? "" : ": ", values);
  }
  text += '\n';
  for (const Preset& preset : presets()) {
    if (!preset.settings.empty()) text += fmt::format("{}={} sets {}\n", preset.choice, preset.value, preset.settings);
  }
  write_output(text);
}

// Adds a command with the options that all have. It owns `options`.
CLI::App& add_command(CLI::App& program, const std::string& name, const std::string& purpose,
                      const std::shared_ptr<Options>& options, void (*run)(const Options&)) {
  CLI::App& command = *program.add_subcommand(name, purpose);
  command.option_defaults()->always_capture_default();
  command.add_option("--relays", options->first.relays)->check(CLI::Range(100, 100'000));
  add_world_options(command, options->first.settings, options->mesh);
  command.add_option("--rules", options->rule.version.value, "The version of the rules to play")
      ->check(CLI::Range(1, int{kNewestRules.value}));
  command
      .add_option_function<std::string>(
          "--weights", [options](const std::string& path) { options->rule.weights = read_weights(path); },
          "Output of lab.train, for the newest version")
      ->needs("--rules");
  command.add_option("--switch-at", options->rule.switch_at, "The epoch from which version 4 takes over, or 5 after 4")
      ->needs("--rules");
  CLI::Option* verloc =
      command.add_option("--verloc", options->rule.verloc_threshold, "Play VerLoc at this threshold; 0.2 is published")
          ->check(between(0, 1));
  command
      .add_option("--program", options->rule.program, "Play the schedule and judge commands of the one at this path")
      ->excludes(verloc);
  command.callback([options, run] {
    options->first.mesh = options->mesh.read();
    run(*options);
  });
  return command;
}

void add_jobs(CLI::App& command, Options& options) {
  command.add_option("--jobs", options.jobs, "Threads")->check(CLI::Range(1, 1024));
}

void add_seeds(CLI::App& command, Options& options) {
  command.add_option("--first-seed", options.first.seed);
  command.add_option("--seeds", options.seeds, "Cases in each family")->check(CLI::Range(1, 100'000));
  add_jobs(command, options);
}

void add_many_cases(CLI::App& command, Options& options) {
  command.add_option("--family", options.families, "Families, or groups of them")->check(is_family_or_group());
  add_seeds(command, options);
}

void add_one_case(CLI::App& command, Options& options) {
  command.add_option("--family", options.first.family)->check(is_family());
  command.add_option("--seed", options.first.seed);
}

void add_commands(CLI::App& program) {
  auto options = std::make_shared<Options>();
  CLI::App& arena = add_command(program, "arena", "Play random worlds and plots, without packets", options, play_cases);
  add_many_cases(arena, *options);
  arena.add_option("--more-epochs", options->more_epochs)->check(CLI::Range(0U, kMostEpochs));
  arena.add_option("--cases", options->out, "Write every case to this CSV file");

  options = std::make_shared<Options>(Options{.seeds = 40});
  CLI::App& all =
      add_command(program, "report", "Print all the figures by which a rule is judged", options, print_report);
  all.add_option("--part", options->parts, "Which rows")->check(CLI::IsMember(report_parts()));
  add_seeds(all, *options);
  all.add_option("--cases", options->out, "Write every case to this CSV file");

  options = std::make_shared<Options>();
  CLI::App& one = add_command(program, "case", "Play one case, and show where the rule was wrong", options, show_case);
  add_one_case(one, *options);
  one.add_option("--more-epochs", options->more_epochs)->check(CLI::Range(0U, kMostEpochs));
  one.add_option("--out", options->out, "Write each epoch's roster, round trips, truth and findings to this folder");

  options = std::make_shared<Options>(Options{.seeds = 1});
  CLI::App& climb = add_command(program, "search", "Improve each case's plot, step by step", options, search_cases);
  add_many_cases(climb, *options);
  climb.add_option("--steps", options->steps, "Plots to try in each case");
  const std::map<std::string, Goal> goals{
      {"accept", Goal::kAccept}, {"refuse", Goal::kRefuse}, {"abroad", Goal::kAbroad}, {"margin", Goal::kMargin}};
  climb
      .add_option_function<std::string>("--goal",
                                        [options, goals](const std::string& name) { options->goal = goals.at(name); })
      ->check(CLI::IsMember(goals))
      ->default_str("accept");

  options = std::make_shared<Options>(Options{.first = {.family = "flood", .seed = 0}});
  CLI::App& margins = add_command(program, "margins", "Set each country's price in colluders beside its margin",
                                  options, check_margins);
  margins.add_option("--seed", options->first.seed);
  margins.add_option("--country", options->countries, "By default, all that have a verified relay");
  add_jobs(margins, *options);

  options = std::make_shared<Options>(Options{.first = {.family = "calm", .seed = 0}});
  CLI::App& long_run = add_command(program, "longrun", "Play one case for many epochs", options, check_long_run);
  add_one_case(long_run, *options);
  long_run.add_option("--epochs", options->epochs)->check(CLI::Range(1U, kMostEpochs));

  options = std::make_shared<Options>(Options{.first = {.seed = 0, .relays = 0}});
  CLI::App& wide =
      add_command(program, "wide", "Play the worlds on which the rule is trained", options, play_wide_cases);
  wide.remove_option(wide.get_option("--set"));
  wide.get_option("--relays")->default_str("")->description("By default each seed draws from 150 to 9,000");
  wide.add_option("--plot", options->plot, "By default each seed draws one")->check(CLI::IsMember(wide::plot_names()));
  add_seeds(wide, *options);
  wide.get_option("--seeds")->description("Cases in all");

  program.add_subcommand("choices", "List the families, and the choices of a world and a plot")->callback(list_choices);
}

}  // namespace
}  // namespace driftway::arena

void driftway::add_arena_commands(CLI::App& program) { arena::add_commands(program); }
