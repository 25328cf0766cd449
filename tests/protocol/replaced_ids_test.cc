// An operator that keeps changing its ids has no more say than the ids that it has listed.
#include <gtest/gtest.h>

#include "log/judging.h"
#include "protocol/peers/overlay.h"
#include "protocol/sync/keepers.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace replaced_ids_test {
namespace {

constexpr std::uint32_t kHonestIds = 85;
constexpr std::uint32_t kIdsOfASet = 15;

constexpr std::uint64_t last_closes(int closes) { return (std::uint64_t{1} << closes) - 1; }

using ReplacedIds = ::testing::TestWithParam<std::uint16_t>;

// The honest come first. Then come the operator's present ids, and the sets that it dropped at every 11th close.
std::shared_ptr<const Context> with_sets(std::uint32_t sets, const std::function<void(State&)>& edit = {}) {
  const auto network =
      std::make_shared<const Network>(small_genesis(kHonestIds + sets * kIdsOfASet, 4, {ReplacedIds::GetParam()}));
  State state = first_state(network->genesis);
  state.epoch = {10'000'000};  // So old that no volunteer keeps more than it must.
  for (std::uint32_t relay = kHonestIds; relay < state.roster.size(); ++relay) {
    const int set = static_cast<int>((relay - kHonestIds) / kIdsOfASet);
    state.roster[relay].unlisted = last_closes(11 * set);
    state.roster[relay].closes = 11 * (set + 1);
  }
  if (edit) edit(state);
  if (state.participation) state.participation = Participation::of_founders(state.roster);
  return std::make_shared<const Context>(network, std::move(state));
}

double share_of_the_operator_among_peers(const std::shared_ptr<const Context>& context) {
  std::set<Endpoint> its_own;
  for (const Relay& relay : std::span(context->state.roster).subspan(kHonestIds)) {
    its_own.insert(relay.entry.description.peer_endpoint(kIpv4).value());
  }
  double drawn = 0;
  double all = 0;
  for (std::uint32_t node = 0; node < 100; ++node) {
    const Overlay overlay(context, {}, std::make_shared<const Directory>(), key_of(node).public_key());
    for (const Contact& contact : overlay.all_draws()) {
      ++all;
      drawn += its_own.contains(contact.front()) ? 1 : 0;
    }
  }
  return drawn / all;
}

bool is_complete_with_the_reports_of(const Context& context, std::uint32_t first, std::uint32_t end) {
  Measurements measurements(context.schedule.partners.size());
  std::fill(measurements.begin() + context.schedule.first[first], measurements.begin() + context.schedule.first[end],
            RoundTrip::of(Microseconds{900}));
  return judgement_of(context, measurements).judgement.complete;
}

TEST_P(ReplacedIds, AreNotDrawnAsPeers) { EXPECT_NEAR(share_of_the_operator_among_peers(with_sets(3)), 0.15, 0.02); }

TEST_P(ReplacedIds, NeitherSpoilAnEpochByTheirSilenceNorCompleteOneByTheirReports) {
  EXPECT_TRUE(is_complete_with_the_reports_of(*with_sets(3), 0, 55));
  EXPECT_FALSE(is_complete_with_the_reports_of(*with_sets(3), 55, kHonestIds + 3 * kIdsOfASet));
}

TEST_P(ReplacedIds, TakeNothingFromAnHonestKeepersShare) {
  const auto share = [](const Context& context) {
    return Keepers(context).shares_of(std::span(&context.state.roster[0].entry.description, 1)).at(0).lots;
  };
  ASSERT_LT(share(*with_sets(1)), Share::kAll);
  EXPECT_EQ(share(*with_sets(3)), share(*with_sets(1)));
}

TEST_P(ReplacedIds, AreNotTheHonestWhomABadDirectoryDrops) {
  const auto context = with_sets(1, [](State& state) {
    for (Relay& relay : state.roster) relay.closes = kClosesKept;
    for (Relay& relay : std::span(state.roster).first(70)) relay.unlisted = last_closes(5);
  });
  EXPECT_NEAR(share_of_the_operator_among_peers(context), 0.15, 0.02);
  EXPECT_FALSE(is_complete_with_the_reports_of(*context, 70, kHonestIds + kIdsOfASet));
}

INSTANTIATE_TEST_SUITE_P(UnderVersion, ReplacedIds, ::testing::Values(4, 5), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace replaced_ids_test
}  // namespace driftway::testing
