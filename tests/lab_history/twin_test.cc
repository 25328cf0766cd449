#include "lab/history/twin.h"

#include <gtest/gtest.h>

#include "lab/cluster/loopback_block.h"
#include "lab/cluster/node_folder.h"

namespace driftway::lab {
namespace {

// A relay can stay verified on an earlier epoch's proof, so only this shows what one epoch's fault costs.
std::ptrdiff_t proved_anew(const std::vector<Finding>& findings) {
  return std::ranges::count_if(findings, [](const Finding& finding) { return finding.basis != Basis::kNone; });
}

class TwinTest : public testing::Test {
 protected:
  using Fault = std::function<void(RoundTrip&)>;

  // Of the first epoch, or of the second after a calm first.
  Context context_of(Epoch epoch) const {
    State state = first_state(network->genesis);
    state.epoch = Epoch{1};
    if (epoch == state.epoch) return {network, state};
    const Context calm(network, state);
    const Assessment first = calm.rules->judge(network->genesis.audit, calm.subjects(), calm.draw,
                                               layout.scenario({1}).measure(calm.schedule, {1}), {1});
    for (std::size_t relay = 0; relay < state.roster.size(); ++relay)
      state.roster[relay].standing = first.standings[relay];
    state.epoch = epoch;
    return {network, state};
  }

  // In the second epoch, when the fault befalls the times of two relays in three.
  std::ptrdiff_t verified_after(const Fault& fault, Epoch first_fault) const {
    Twin twin(layout, network->genesis, {}, first_fault, 0);
    const Context calm = context_of({1});
    twin.judge(calm, layout.scenario({1}).measure(calm.schedule, {1}));
    const Context struck = context_of({2});
    Measurements measurements = layout.scenario({2}).measure(struck.schedule, {2});
    for (std::uint32_t relay = 0; relay < layout.plan().relays; ++relay) {
      if (relay % 3 == 0) continue;
      std::for_each(measurements.begin() + struck.schedule.first[relay],
                    measurements.begin() + struck.schedule.first[relay + 1], fault);
    }
    return proved_anew(twin.judge(struck, measurements));
  }

  const Layout layout{
      Plan{.relays = 120, .colluders = 0.15, .epoch_seconds = 60, .addresses = LoopbackBlock().addresses(6)}};
  std::shared_ptr<const Network> network = found_network(layout);
};

TEST_F(TwinTest, MendsLostAndLateTimesFromTheFirstFaultOn) {
  const std::ptrdiff_t unharmed = verified_after([](RoundTrip&) {}, {3});
  ASSERT_GT(unharmed, 60);
  const std::vector<Fault> faults{[](RoundTrip& time) { time = {}; },
                                  [](RoundTrip& time) { time = {RoundTrip::kNoAnswer}; },
                                  [](RoundTrip& time) { time = RoundTrip::of(time.time() + Milliseconds{25}); }};
  for (const Fault& fault : faults) {
    EXPECT_LT(verified_after(fault, {3}), unharmed - 10);
    EXPECT_EQ(verified_after(fault, {2}), unharmed);
  }
}

// As if a fault had cost most relays their standing, and so their part in version 4's schedule.
TEST_F(TwinTest, WithItsOwnPairsIsSparedWhatAFaultDidToTheRuns) {
  Genesis genesis = network->genesis;
  genesis.format = genesis_format({4});
  network = std::make_shared<const Network>(genesis);
  const auto verified_with = [&](Twin::Pairs pairs, bool is_struck) {
    Twin twin(layout, network->genesis, {}, {2}, 0, pairs);
    const Context calm = context_of({1});
    twin.judge(calm, layout.scenario({1}).measure(calm.schedule, {1}));
    State state = context_of({2}).state;
    for (std::size_t relay = 0; relay < state.roster.size(); ++relay) {
      if (is_struck && relay > 1) state.roster[relay].standing = {};
    }
    const Context next(network, state);
    const Measurements measurements = layout.scenario({2}).measure(next.schedule, {2});
    return proved_anew(twin.judge(next, measurements));
  };
  const std::ptrdiff_t unharmed = verified_with(Twin::Pairs::kOfTheRun, false);
  EXPECT_EQ(verified_with(Twin::Pairs::kOwn, false), unharmed);
  EXPECT_LT(verified_with(Twin::Pairs::kOfTheRun, true), unharmed - 4);
  EXPECT_GE(verified_with(Twin::Pairs::kOwn, true), unharmed - 1);
}

}  // namespace
}  // namespace driftway::lab
