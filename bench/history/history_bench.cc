// A node's history of 30,000 relays, in a real file: its size, an epoch's upkeep, and each route with nothing cached.
//
// In each epoch 2% of the relays are offline for that hour, 3% change their basis, and 0.5% are replaced.
#include <benchmark/benchmark.h>

#include "geo/places.h"
#include "store/index_file.h"
#include "tests/api/served_log.h"
#include "tests/support/fixtures.h"

namespace driftway {
namespace {

constexpr std::uint32_t kRelays = 30'000;
constexpr std::uint32_t kTowns = 400;
constexpr Epoch kEnd{2 * history::kVolumeEpochs - 10};  // A full volume is the slowest to add to.

struct Recorded {
  Recorded() {
    for (std::uint32_t relay = 0; relay < kRelays; ++relay) enrol();
    {
      history::Index filling(open_index_file(file));
      for (Epoch epoch{1}; epoch < kEnd;) {
        const Epoch volume = history::volume_of(epoch);
        filling.add(volume, [&]() -> std::optional<Verdict> {
          if (epoch == std::min(kEnd, volume + history::kVolumeEpochs)) return std::nullopt;
          return verdict_of(std::exchange(epoch, epoch + 1));
        });
      }
    }
    bytes = file_size(file);
    node.view.epoch = kEnd;
  }

  void enrol() {
    const Place& town = places(Spacing::k480Km)[random.below(1 + random.below(kTowns))];
    relays[to_hex(random.digest()).substr(0, 40)] = {{town.country, town.position}, Basis::kOtherPlaces};
  }

  Verdict verdict_of(Epoch epoch) {
    std::erase_if(relays, [&](const auto& /*relay*/) { return random.below(200) == 0; });
    while (relays.size() < kRelays) enrol();
    Verdict verdict{.epoch = epoch, .complete = true, .closed_at = WallTime{std::chrono::hours{epoch.value}}};
    for (auto& [id, relay] : relays) {
      auto& [claim, basis] = relay;
      if (random.below(100) < 3) basis = basis == Basis::kOwnTown ? Basis::kOtherPlaces : Basis::kOwnTown;
      verdict.relays.push_back({.id = id, .claim = claim});
      verdict.findings.push_back(
          random.below(100) < 2 ? Finding{}
                                : Finding{.status = Status::kVerified, .reason = Reason::kSupported, .basis = basis});
    }
    return verdict;
  }

  test::Scratch folder;
  std::filesystem::path file = folder / "history.sqlite";
  std::shared_ptr<history::Index> index = std::make_shared<history::Index>(open_index_file(file));
  Random random{Digest{}, "history"};
  std::map<std::string, std::pair<Claim, Basis>> relays;
  test::ServedLog node{1};
  std::uintmax_t bytes = 0;
};

Recorded& recorded() {
  static Recorded once;
  return once;
}

void route(benchmark::State& state, std::string target) {
  ApiSources sources = recorded().node.sources();
  sources.history = recorded().index;
  if (target.ends_with("relay=")) target += recorded().relays.begin()->first;
  for ([[maybe_unused]] auto round : state) {
    const HttpResponse response = Api(sources, Audience::kLocal).answer({.target = target});
    if (response.status != HttpStatus::kOk) state.SkipWithError("the route fails");
    state.counters["answer_bytes"] = static_cast<double>(response.body->size());
  }
}
BENCHMARK_CAPTURE(route, relays_month, "/v1/history/relay.json?relay=")->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(route, unions_month, "/v1/history/epochs.json?country=@eu")->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(route, countrys_month, "/v1/history/epochs.json?country=US")->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(route, hours_changes, "/v1/history/changes.json")->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(route, months_changes, "/v1/history/changes.json?from=294")->Unit(benchmark::kMillisecond);

void add_an_epoch(benchmark::State& state) {
  Epoch epoch = kEnd;
  for ([[maybe_unused]] auto round : state) {
    state.PauseTiming();
    std::optional verdict = recorded().verdict_of(std::exchange(epoch, epoch + 1));
    state.ResumeTiming();
    recorded().index->add(history::volume_of(kEnd), [&] { return std::exchange(verdict, std::nullopt); });
  }
  state.counters["file_bytes_a_year"] = static_cast<double>(recorded().bytes) * 365 * 24 / kEnd.value;
}
BENCHMARK(add_an_epoch)->Iterations(5)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace driftway
