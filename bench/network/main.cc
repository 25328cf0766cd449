// One measured epoch of a large network in the simulator, with all of its checks on: the wait in virtual time, step by
// step, and the bytes on each node's links. From just before the close, computing takes as long as it does here.
#include <CLI/CLI.hpp>
#include <numeric>

#include "bench/network/metered.h"
#include "bench/network/shared_work.h"
#include "lab/cluster/wait_profile.h"
#include "lab/sim/adversary.h"
#include "lab/world/accuracy.h"

namespace driftway::bench {
namespace {

using sim::Machine;
using sim::Time;

constexpr double kColludingShare = 0.15;
constexpr double kDownShare = 0.05;
constexpr std::size_t kFastBytesPerMs = 12'500;
constexpr std::size_t kSlowBytesPerMs = 1250;
constexpr double kBytesPerMsInAMbit = 125;
constexpr sim::Host kOneSlowIn = 10;
constexpr Seconds kClockError{90};
constexpr Seconds kDeadline{600};
constexpr Seconds kDownBeforeClose{1};
constexpr Milliseconds kAfterLastSeal{200};
constexpr double kKilobyte = 1e3;
constexpr double kMegabyte = 1e6;
constexpr Epoch kMeasured{1};

struct Options {
  std::uint32_t relays = 9000;
  std::uint32_t nodes = 300;
  std::uint32_t seats = 256;
  std::uint32_t epoch_seconds = 3600;
  std::uint64_t seed = 1;
  bool faults = false;
  bool two_reports = false;
  bool third_gone = false;
  double wrong_clocks = 0;
  double missing = 0;
  std::optional<double> line_mbit;
  bool free_computing = false;
};

sim::Shape shape_of(const Options& options) {
  const double share = options.faults || options.two_reports ? kColludingShare : 0;
  const auto colluding_nodes = static_cast<std::uint32_t>(std::lround(share * options.nodes));
  const auto colluding_relays = static_cast<std::uint32_t>(std::lround(share * options.relays));
  return {.honest_nodes = options.nodes - colluding_nodes,
          .honest_relays = options.relays - colluding_relays,
          .colluding_nodes = colluding_nodes,
          .colluding_relays = colluding_relays,
          .seats = options.seats,
          .epoch_length = Seconds{options.epoch_seconds},
          .deadline = kDeadline,
          .real_audit = true};
}

void equip(sim::Simulation& simulation, std::optional<double> line_mbit) {
  const auto network = std::make_shared<const Network>(simulation.population.network()->genesis, remembering_rules());
  for (Machine& machine : simulation.machines) {
    machine.installation.network = network;
    machine.installation.line.bytes_per_ms = machine.host % kOneSlowIn == 0 ? kSlowBytesPerMs : kFastBytesPerMs;
    if (line_mbit) machine.installation.line.bytes_per_ms = std::lround(*line_mbit * kBytesPerMsInAMbit);
  }
}

Meter::Reading& reading_of(const Machine& machine) {
  return meter().readings.at(machine.installation.settings.relays.front().key.public_key());
}

// They lose power, so nobody is told.
void take_down_leader_and_others(sim::Simulation& simulation) {
  const Context& context = *simulation.reference[kMeasured].context;
  for (Machine& machine : simulation.machines) {
    reading_of(machine).stalls = !machine.is_honest();
    const bool leads = machine.hosts(context.keys[context.leader({}).value]);
    if (leads || simulation.timeline.dice.chance(kDownShare)) machine.lose_power();
  }
}

void take_down_a_third(sim::Simulation& simulation) {
  const Context& context = *simulation.reference[kMeasured].context;
  std::size_t spare = context.keys.size() - context.thresholds.quorum();
  for (Machine& machine : simulation.machines) {
    const std::size_t seats = machine.view().seats.size();
    if (seats == 0 || seats > spare) continue;
    spare -= seats;
    machine.lose_power();
  }
}

void set_clocks_wrong(sim::Simulation& simulation, double share) {
  for (Machine& machine : simulation.machines) {
    if (simulation.timeline.dice.chance(share))
      machine.clock_error = machine.host % 2 == 0 ? kClockError : -kClockError;
  }
}

std::map<sim::Host, double> traffic_so_far_mb(sim::Simulation& simulation, const std::string& counter) {
  std::map<sim::Host, double> traffic;
  for (const Machine* machine : simulation.honest_machines()) {
    if (!machine->is_up()) continue;
    traffic[machine->host] = static_cast<double>(machine->view().counters[counter]) / kMegabyte;
  }
  return traffic;
}

double seconds(std::chrono::duration<double> time) { return time.count(); }

void print(std::string_view label, std::vector<double> sample) {
  if (sample.empty()) return;
  const std::size_t nodes = sample.size();
  const double mean = std::reduce(sample.begin(), sample.end()) / static_cast<double>(nodes);
  const Spread spread = Spread::of(std::move(sample));
  fmt::print("{:36}{:6}{:9.2f}{:9.2f}{:9.2f}{:9.2f}\n", label, nodes, mean, spread.median, spread.percentile_99,
             spread.worst);
}

void measure(const Options& options) {
  sim::Simulation simulation(shape_of(options), options.seed);
  sim::TrickMix mix;
  if (options.faults) mix.tricks.push_back(sim::Trick::kStall);
  if (options.two_reports) mix.tricks.push_back(sim::Trick::kTwoReports);
  const sim::Adversary adversary(simulation, mix);
  equip(simulation, options.line_mbit);
  meter().skips_forecasts = options.two_reports;
  meter().missing_share = options.missing;
  simulation.run_epochs(1);

  set_clocks_wrong(simulation, options.wrong_clocks);
  const auto in_at_start = traffic_so_far_mb(simulation, "peer_received_bytes");
  const auto out_at_start = traffic_so_far_mb(simulation, "peer_sent_bytes");
  meter().counts_bytes = true;
  const Time close = simulation.reference[kMeasured].closes_at();
  simulation.run_for(close - kDownBeforeClose - simulation.timeline.now());
  const auto in_at_close = traffic_so_far_mb(simulation, "peer_received_bytes");
  if (options.faults) take_down_leader_and_others(simulation);
  if (options.third_gone) take_down_a_third(simulation);
  meter().is_on = true;
  meter().takes_time = !options.free_computing;
  simulation.run_epochs(1);
  simulation.run_for(kAfterLastSeal);  // It is on the disk before its step has ended.

  std::map<std::string, std::vector<lab::StepsMs>> steps;
  std::vector<double> waits_seconds;
  std::map<std::string, std::vector<double>> samples;
  View view;
  const auto out_at_end = traffic_so_far_mb(simulation, "peer_sent_bytes");
  for (const auto& [host, in_at_end] : traffic_so_far_mb(simulation, "peer_received_bytes")) {
    const Machine& machine = simulation.machines[host];
    const Meter::Reading& reading = reading_of(machine);
    waits_seconds.push_back(seconds(reading.sealed_at.value() - machine.clock_error - sim::kBeginning - close));
    view = machine.disk.load<Decision>(Table::kDecision, kMeasured).value().view;
    const std::string kind = machine.view().seats.empty() ? "no seat" : "seated";
    samples[kind + ": MB in"].push_back(in_at_end - in_at_start.at(host));
    samples[kind + ": MB in after the close"].push_back(in_at_end - in_at_close.at(host));
    samples[kind + ": MB out"].push_back(out_at_end.at(host) - out_at_start.at(host));
    for (const auto& [taken, bytes] : reading.early_bytes) {
      samples["KB in before the close: " + taken].push_back(static_cast<double>(bytes) / kKilobyte);
    }
    for (const auto& [sent, bytes] : reading.sent_bytes) {
      samples[fmt::format("{}: KB of {}", kind, sent)].push_back(static_cast<double>(bytes) / kKilobyte);
    }
    samples[kind + ": messages after it"].push_back(static_cast<double>(reading.messages));
    samples[kind + ": seconds in steps"].push_back(seconds(reading.in_steps));
    samples[kind + ": seconds in jobs"].push_back(seconds(reading.in_jobs));
    if (machine.clock_error == Milliseconds{}) steps[kind].push_back(lab::steps_in(reading.log, kMeasured).value());
  }
  const sim::EpochRecord& record = simulation.reference[kMeasured];
  sim::demand(record.statement.value().complete, "the epoch is incomplete");
  fmt::print("{} reports saved in view {}, in a block of {} bytes\n", record.block.value().header.reports, view.value,
             encode(record.block.value()).size());
  fmt::print("{:36}{:>6}{:>9}{:>9}{:>9}{:>9}\n", "honest and running", "nodes", "mean", "median", "99%", "worst");
  print("seconds from close to seal", waits_seconds);
  for (const auto& [label, sample] : samples) print(label, sample);
  for (const auto& [kind, nodes] : steps) fmt::print("{}", lab::profile_text(kind + ": ms to each step", nodes));
  std::fflush(stdout);
  std::quick_exit(0);  // Freeing every node would take minutes.
}

}  // namespace
}  // namespace driftway::bench

int main(int count, char** arguments) try {
  driftway::bench::Options options;
  CLI::App program("The wait and the traffic of one epoch, in the simulator");
  program.option_defaults()->always_capture_default();
  program.add_option("--relays", options.relays)->check(CLI::Range(std::size_t{1000}, driftway::kMostRelays));
  program.add_option("--nodes", options.nodes, "Each takes about 40 MB at 9,000 relays")->check(CLI::Range(10, 1000));
  program.add_option("--seats", options.seats)->check(CLI::Range(4, 256));
  program.add_option("--epoch-seconds", options.epoch_seconds)->check(CLI::Range(60, 3600));
  program.add_option("--seed", options.seed);
  program.add_flag("--faults", options.faults, "15% stall, and the first leader and 5% of the nodes die at the close");
  program.add_flag("--two-reports", options.two_reports, "15% sign two reports each");
  program.add_flag("--third-gone", options.third_gone, "Nodes with f seats die at the close");
  program.add_option("--wrong-clocks", options.wrong_clocks, "The share that is 90 s fast or slow")
      ->check(CLI::Range(0.0, 1.0));
  program.add_option("--missing", options.missing, "The share of the relays that file no report")
      ->check(CLI::Range(0.0, 0.3));
  program.add_option("--line-mbit", options.line_mbit, "Of every line. Otherwise one in ten has 10, and the rest 100")
      ->check(CLI::Range(0.1, 1e4));
  program.add_flag("--free-computing", options.free_computing, "It takes no time, so a seed always gives the same run");
  CLI11_PARSE(program, count, arguments);
  driftway::bench::measure(options);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
