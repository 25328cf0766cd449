// The schedule, the verdict and its parts, in the lab's world with 15% false claims. The verdict's second argument is
// its threads, and the rest use one.
#include <benchmark/benchmark.h>

#include "base/parallel.h"
#include "files/csv_reader.h"
#include "files/csv_writer.h"
#include "lab/world/plot.h"
#include "past/rule2/locate.h"

namespace driftway {
namespace {

struct Inputs {
  AuditParameters parameters = AuditParameters::built_in();
  std::vector<Subject> subjects;
  std::vector<bool> honest;
  Schedule schedule;
  Measurements measurements;

  explicit Inputs(const benchmark::State& state) {
    const Scenario scenario = first_scenario({.relays = static_cast<std::uint32_t>(state.range(0))});
    subjects = scenario.founders();
    for (const Actor& actor : scenario.cast) honest.push_back(!actor.colludes);
    schedule = draw_schedule(parameters, subjects, {});
    measurements = scenario.measure(schedule, Epoch{1});
  }
};

void schedule(benchmark::State& state) {
  const Inputs in(state);
  while (state.KeepRunning()) benchmark::DoNotOptimize(draw_schedule(in.parameters, in.subjects, {}));
}

void verdict(benchmark::State& state) {
  const Inputs in(state);
  loop_threads = state.range(1);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(judge(in.parameters, in.subjects, in.schedule, in.measurements, Epoch{1}));
  }
  loop_threads = 1;
}

void positions(benchmark::State& state) {
  const Inputs in(state);
  const rule2::Evidence evidence(in.parameters.model, in.subjects, in.schedule, in.measurements);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(locate(in.parameters.model, evidence, in.honest));
  }
}

void round_trips_csv(benchmark::State& state) {
  const Inputs in(state);
  CsvWriter writer;
  writer.row({"from", "to", "rtt_ms"});
  for (std::size_t entry = 0; entry < in.measurements.size(); ++entry) {
    const std::string id = std::to_string(in.schedule.partners[entry].value);
    writer.row({id, id, decimal_text(in.measurements[entry].time().count(), 3)});
  }
  const std::string content = writer.take();
  while (state.KeepRunning()) {
    parse_csv(content, "", {{"from", "to", "rtt_ms"}},
              [](CsvRow& row) { benchmark::DoNotOptimize(row.number("rtt_ms")); });
  }
}

void by_relays(benchmark::internal::Benchmark* timed) {
  timed->Arg(900)->Arg(9000)->Arg(90'000)->Unit(benchmark::kMillisecond);
}

BENCHMARK(schedule)->Apply(by_relays);
BENCHMARK(verdict)->ArgsProduct({{900, 9000, 90'000}, {1, 2, 6}})->UseRealTime()->Unit(benchmark::kMillisecond);
BENCHMARK(positions)->Apply(by_relays);
BENCHMARK(round_trips_csv)->Apply(by_relays);

}  // namespace
}  // namespace driftway
