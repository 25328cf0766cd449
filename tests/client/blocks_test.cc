#include "client/blocks.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

namespace driftway::testing {
namespace blocks_test {
namespace {

using client::AddressBlocks;
using ::testing::DoubleEq;
using ::testing::Pointwise;

std::vector<double> weights_at(const std::vector<std::string>& addresses) {
  std::vector<AddressBlocks> members(addresses.size());
  std::ranges::transform(addresses, members.begin(),
                         [](const auto& text) { return client::blocks_of(parse_addresses(text)); });
  return client::weights_of(members);
}

TEST(Weights, GiveEachBlockOneShareInEitherFamily) {
  EXPECT_THAT(
      weights_at({"192.0.2.1", "192.0.2.200", "192.0.3.1", "2001:db8:1:1::1", "2001:db8:1:2::1", "2001:db8:2::1"}),
      Pointwise(DoubleEq(), {0.5, 0.5, 1.0, 0.5, 0.5, 1.0}));
  // Addresses of the other family buy nothing. The last keeps what the crowded ones leave of its block.
  EXPECT_THAT(weights_at({"192.0.2.1 2001:db8:1::1", "192.0.2.2 2001:db8:2::1", "192.0.2.3 2001:db8:3::1",
                          "192.0.2.4 2001:db8:4::1", "2001:db8:4::2"}),
              Pointwise(DoubleEq(), {0.25, 0.25, 0.25, 0.25, 0.75}));
}

// By the definition of max-min fairness: each member has a full block, in which no other has more.
TEST(Weights, AreMaxMinFairForAnyOverlapOfBlocks) {
  Random random({}, "test");
  for (int round = 0; round < 300; ++round) {
    std::vector<AddressBlocks> members(1 + random.below(40));
    for (AddressBlocks& blocks : members) {
      blocks[0] = random.below(20);
      blocks[1] = random.below(2) == 0 ? blocks[0] : 100 + random.below(12);
    }
    const std::vector<double> weights = client::weights_of(members);
    std::map<client::AddressBlock, double> sum;
    std::map<client::AddressBlock, double> most;
    for (std::size_t each = 0; each < members.size(); ++each) {
      for (const auto block : std::set(members[each].begin(), members[each].end())) {
        EXPECT_LE(sum[block] += weights[each], 1 + 1e-9);
        most[block] = std::max(most[block], weights[each]);
      }
    }
    for (std::size_t each = 0; each < members.size(); ++each) {
      EXPECT_TRUE(std::ranges::any_of(
          members[each], [&](auto block) { return sum[block] > 1 - 1e-9 && weights[each] > most[block] - 1e-9; }));
    }
  }
}

TEST(Weights, LeaveAFrontWith24Of30RelaysOnePickInSeven) {
  std::vector<std::string> addresses(30);
  for (int relay = 0; relay < 30; ++relay)
    addresses[relay] = fmt::format("10.0.{}.{}", std::max(relay - 23, 0), relay + 1);
  const std::vector<double> weights = weights_at(addresses);
  Random random({}, "test");
  std::array<int, 7> picks{};
  for (int draw = 0; draw < 70'000; ++draw) ++picks.at(std::max(client::pick_by(weights, random), 23UZ) - 23);
  for (const int count : picks) EXPECT_NEAR(count, 10'000, 400);
}

}  // namespace
}  // namespace blocks_test
}  // namespace driftway::testing
