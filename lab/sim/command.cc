#include <atomic>
#include <mutex>
#include <thread>

#include "lab/commands.h"
#include "lab/sim/fairness.h"
#include "lab/sim/trial.h"

namespace driftway {
namespace {

struct Sweep {
  std::string seeds = "1..100";
  unsigned jobs = 1;
  bool restarts = false;
  bool keep_going = false;
  bool always_trace = false;
  sim::TrialOptions trial;
};

std::pair<std::uint64_t, std::uint64_t> parse_seeds(const std::string& text) {
  const std::size_t dots = text.find("..");
  std::uint32_t first = 0;
  std::uint32_t last = 0;
  if (!CLI::detail::lexical_cast(text.substr(0, dots), first) ||
      !CLI::detail::lexical_cast(dots == std::string::npos ? text : text.substr(dots + 2), last) || last < first) {
    throw Error("--seeds: expected a number or a range such as 1..100, found {:?}", text);
  }
  return {first, last};
}

void run(const Sweep& sweep) {
  const auto [first, last] = parse_seeds(sweep.seeds);
  std::atomic<std::uint64_t> next = first;
  std::atomic<std::uint64_t> failures = 0;
  std::mutex output;
  sim::Counts totals;
  const auto work = [&, end = last + 1] {
    for (std::uint64_t seed = next++; seed < end && (sweep.keep_going || failures == 0); seed = next++) {
      const sim::TrialResult result = (sweep.restarts ? sim::run_restart_trial : sim::run_trial)(seed, sweep.trial);
      const std::scoped_lock lock(output);
      ++totals["seeds"];
      for (const auto& [name, count] : result.counts) totals[name] += count;
      if (result.is_paused) fmt::print("seed {} ends paused: too many keys have lost their tickets\n", seed);
      if (!result.violation && !sweep.always_trace) continue;
      failures += result.violation ? 1 : 0;
      fmt::print("{}seed {}: {}\n  {}\n", result.trace, seed, result.violation.value_or("every promise held"),
                 result.setting);
      std::fflush(stdout);
    }
  };
  std::vector<std::jthread> workers;
  while (workers.size() < sweep.jobs) workers.emplace_back(work);
  workers.clear();
  for (const auto& [name, count] : totals) fmt::print("{:12}  {}\n", count, name);
  if (failures != 0) throw Error("{} of {} seeds broke a promise", failures.load(), totals["seeds"]);
}

void print_luck(std::string_view name, const sim::Luck& luck) {
  fmt::print("{:38}{:6}{:9.3f}%{:9.3f}%{:+12.2f}\n", name, luck.draws, 100 * luck.observed / luck.draws,
             100 * luck.expected / luck.draws, luck.deviations());
}

void add_draws_command(CLI::App& program) {
  CLI::App* command =
      program.add_subcommand("simulate-draws", "Compare what grinding colluders draw with random beacons");
  const auto* seed = command->add_option("--seed")->default_val(1)->check(CLI::NonNegativeNumber);
  const auto* epochs = command->add_option("--epochs")->default_val(100)->check(CLI::Range(2, 10'000));
  command->callback([seed, epochs] {
    const sim::Fairness fairness = sim::measure_fairness(seed->as<std::uint64_t>(), epochs->as<std::uint32_t>());
    fmt::print("colluders' share of                    draws  observed    random  deviations\n");
    print_luck("seats", fairness.seats);
    print_luck("their partners", fairness.partners);
    print_luck("the grinders' partners", fairness.grinders_partners);
    print_luck("the same, under a known beacon", fairness.partners_if_predictable);
  });
}

}  // namespace

void add_simulate_command(CLI::App& program) {
  const auto sweep = std::make_shared<Sweep>();
  CLI::App* command =
      program.add_subcommand("simulate", "Run the protocol under seeded faults, and check its promises");
  command->option_defaults()->always_capture_default();
  command->add_option("--seeds", sweep->seeds, "One seed, or FIRST..LAST");
  command->add_option("--seats", sweep->trial.seats, "0: from 4 to 13, by seed")->check(CLI::Range(0, 256));
  command->add_option("--epochs", sweep->trial.faulty_epochs, "With faults, before healing")->check(CLI::Range(1, 50));
  command->add_option("--jobs", sweep->jobs, "Seeds that run at once")->check(CLI::Range(1, 256));
  CLI::Option* restarts = command->add_flag("--restarts", sweep->restarts, "Stall the log for good, and restart it");
  command->add_flag("--newcomers", sweep->trial.has_newcomers, "In a roster that is mostly newcomers")->needs(restarts);
  command->add_flag("--hourly", sweep->trial.is_hourly, "Epochs of an hour. Otherwise most take 150 or 240 s");
  command->add_flag("--defaults", sweep->trial.has_defaults, "That, terms of a day, and 48 recent epochs");
  command->add_flag("--collectors", sweep->trial.has_collectors, "Votes go through one or two, as in a large committee")
      ->excludes(restarts);
  command->add_option("--trace-lines", sweep->trial.trace_lines, "How much of a run's end is printed");
  command->add_flag("--trace", sweep->always_trace, "Print it even if every promise held");
  command->add_flag("--keep-going", sweep->keep_going, "Do not stop at the first seed that fails");
  command->callback([sweep] { run(*sweep); });
  add_draws_command(program);
}

}  // namespace driftway
