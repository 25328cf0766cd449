// What each step of the beacon costs, by the number of seats.
#include <benchmark/benchmark.h>

#include "tests/beacon/committee.h"

namespace driftway {
namespace {

// An epoch that has been dealt and opened.
struct Run {
  TestCommittee committee;
  const Sharing& sharing = committee.sharing;
  std::vector<Dealing> dealings = committee.dealings(sharing.threshold);
  EncryptedShares sum = sum_dealings(dealings);
  std::map<Seat, Opening> openings = committee.openings(sum, 0, sharing.threshold);

  explicit Run(std::uint32_t seats) : committee(seats) {}
};

template <auto Step>
void time_step(benchmark::State& state) {
  static std::map<std::int64_t, Run> runs;
  const Run& run = runs.try_emplace(state.range(), static_cast<std::uint32_t>(state.range())).first->second;
  for ([[maybe_unused]] const auto iteration : state) benchmark::DoNotOptimize(Step(run));
}

Dealing one_dealing(const Run& run) { return run.committee.dealing(0); }
EncryptedShares sum_of_dealings(const Run& run) { return sum_dealings(run.dealings); }
Opening one_opening(const Run& run) { return run.committee.opening(run.sum, 0); }
Digest reveal(const Run& run) { return reveal_beacon(run.sharing, run.openings); }

bool check_dealing(const Run& run) {
  require(verify_dealing(run.sharing, {0}, run.dealings.front()), "an honest dealing was refused");
  return true;
}

bool check_opening(const Run& run) {
  require(verify_opening(run.sharing, run.sum, {0}, run.openings.at({0})), "an honest opening was refused");
  return true;
}

// What every node does between a block's finality and the next schedule.
Digest block_to_beacon(const Run& run) {
  const EncryptedShares sum = sum_dealings(run.dealings);
  for (const auto& [seat, opening] : run.openings) {
    require(verify_opening(run.sharing, sum, seat, opening), "an honest opening was refused");
  }
  return reveal(run);
}

void by_seats(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(4)->Arg(10)->Arg(256)->Unit(benchmark::kMillisecond);
}

BENCHMARK(time_step<one_dealing>)->Name("deal")->Apply(by_seats);
BENCHMARK(time_step<check_dealing>)->Name("verify_dealing")->Apply(by_seats);
BENCHMARK(time_step<sum_of_dealings>)->Name("sum_dealings")->Apply(by_seats);
BENCHMARK(time_step<one_opening>)->Name("open_share")->Apply(by_seats);
BENCHMARK(time_step<check_opening>)->Name("verify_opening")->Apply(by_seats);
BENCHMARK(time_step<reveal>)->Name("reveal_beacon")->Apply(by_seats);
BENCHMARK(time_step<block_to_beacon>)->Name("block_to_beacon")->Apply(by_seats);

void check_possession(benchmark::State& state) {
  const TestCommittee committee(1);
  const PossessionProof proof = prove_possession(committee.keys[0]);
  for ([[maybe_unused]] const auto iteration : state) {
    require(verify_possession(committee.keys[0].public_key(), committee.sharing.recipients[0], proof),
            "an honest proof was refused");
  }
}
BENCHMARK(check_possession)->Name("verify_possession")->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace driftway
