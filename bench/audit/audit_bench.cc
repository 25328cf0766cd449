// A second epoch's schedule and verdict, in the lab's world with 15% false claims. The verdict's second argument is
// its threads, and the rest use one.
#include <benchmark/benchmark.h>

#include "base/codec.h"
#include "base/parallel.h"
#include "files/csv_reader.h"
#include "files/csv_writer.h"
#include "frozen/rule5/inherit.h"
#include "lab/world/plot.h"
#include "rule/inherit.h"
#include "rule/rule6.h"

namespace driftway {
namespace {

struct Inputs {
  Scenario scenario;
  LatencyModel model = LatencyModel::built_in();
  std::vector<rule4::Subject> subjects;
  rule4::Draw draw;
  Measurements measurements;

  explicit Inputs(const benchmark::State& state)
      : scenario(first_scenario({.relays = static_cast<std::uint32_t>(state.range(0))})) {
    subjects = scenario.founders();
    const auto measure = [&](Epoch epoch) {
      draw = rule4::draw(subjects, hash_of("beacon", epoch));
      measurements = scenario.measure(draw.schedule, epoch);
    };
    measure(Epoch{1});
    const rule4::Judgement first = rule4::judge(model, subjects, draw, measurements, Epoch{1});
    for (std::size_t relay = 0; relay < subjects.size(); ++relay) subjects[relay].standing = first.standings[relay];
    measure(Epoch{2});
  }
};

void schedule(benchmark::State& state) {
  const Inputs in(state);
  while (state.KeepRunning()) benchmark::DoNotOptimize(rule4::draw(in.subjects, {}));
}

void verdict(benchmark::State& state) {
  const Inputs in(state);
  loop_threads = state.range(1);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(rule4::judge(in.model, in.subjects, in.draw, in.measurements, Epoch{2}));
  }
  loop_threads = 1;
}

// In the epoch after a switch from version 4.
void verdict6(benchmark::State& state) {
  const Inputs in(state);
  const std::vector<rule6::Subject> subjects = rule6::inherited(rule5::inherited(in.subjects));
  const rule6::Draw draw = rule6::draw(subjects, {});
  const Measurements measurements = in.scenario.measure(draw.schedule, Epoch{2});
  while (state.KeepRunning())
    benchmark::DoNotOptimize(rule6::judge(in.model, rule6::Weights::shipped(), subjects, draw, measurements, Epoch{2}));
}

void round_trips_csv(benchmark::State& state) {
  const Inputs in(state);
  CsvWriter writer;
  writer.row({"from", "to", "rtt_ms"});
  for (std::size_t entry = 0; entry < in.measurements.size(); ++entry) {
    const std::string id = std::to_string(in.draw.schedule.partners[entry].value);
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
BENCHMARK(verdict6)->Apply(by_relays)->Arg(30'000);
BENCHMARK(round_trips_csv)->Apply(by_relays);

}  // namespace
}  // namespace driftway
