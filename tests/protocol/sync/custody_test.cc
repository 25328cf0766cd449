#include "protocol/sync/custody.h"

#include <gmock/gmock.h>

#include "tests/roster/founders.h"

namespace driftway::testing {
namespace custody_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint32_t kRelays = 9'000;
constexpr std::uint32_t kFiveYears = 43'800;
constexpr std::size_t kEpochBytes = 3'850'000;

// The first node has `first` relays, and the others `each`.
Roster layout(std::uint32_t first, std::uint32_t each) {
  Roster roster;
  for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
    Description description = description_of(relay);
    description.addresses = description_of(relay < first ? 0 : first + (relay - first) / each).addresses;
    roster.push_back({{description}});
  }
  return roster;
}

Custody custody_of(const Roster& roster, std::uint32_t first_relays, std::uint32_t epochs) {
  std::vector<Description> hosted;
  for (const Relay& relay : std::span(roster).first(first_relays)) hosted.push_back(relay.entry.description);
  Custody custody;
  custody.assign(Keepers(roster, epochs * kEpochBytes).shares_of(hosted));
  while (custody.end.value < epochs) custody.append(false);
  return custody;
}

std::size_t share_size(const Custody& custody) {
  return custody.holdings.lacking.shared_with(custody.holdings.lacking).size();
}

TEST(Keepers, AVolunteerWithUpToThirtyRelaysKeepsUnderSeventeenGigabytesOfFiveYears) {
  constexpr std::size_t kMostEpochs = 17'000'000'000 / kEpochBytes + 100;
  EXPECT_LT(share_size(custody_of(layout(1, 1), 1, kFiveYears)), kFiveYears / 25);
  for (const std::uint32_t relays : {1, 4, 30}) {
    EXPECT_LT(share_size(custody_of(layout(relays, 90), relays, kFiveYears)), kMostEpochs + 100) << relays;
    EXPECT_LT(share_size(custody_of(layout(1, 1), relays, kFiveYears)), kMostEpochs + 800) << "with own addresses";
  }
}

TEST(Keepers, FewNodesKeepEverythingWhileItFitsAndVeryFewForGood) {
  EXPECT_EQ(share_size(custody_of(layout(1, 31), 1, 4'000)), 4'000);
  EXPECT_EQ(share_size(custody_of(layout(300, 300), 300, kFiveYears)), kFiveYears);
  EXPECT_EQ(share_size(custody_of(layout(1, 1), 300, kFiveYears)), kFiveYears);
}

TEST(Keepers, AShareOutlastsANewAddressAndOnlyShrinksAsTheLogGrows) {
  Roster roster = layout(9, 9);
  const Custody early = custody_of(roster, 9, 10'000);
  for (Relay& relay : std::span(roster).first(9)) ++relay.entry.description.peer_port;
  roster.pop_back();
  const Custody late = custody_of(roster, 9, kFiveYears);
  for (Epoch epoch; epoch < early.end; epoch = epoch + 1) EXPECT_LE(late.is_to_keep(epoch), early.is_to_keep(epoch));
  EXPECT_GT(share_size(late), kFiveYears / 12);
}

// It holds epoch 0, outside its share.
class CustodyTest : public ::testing::Test {
 protected:
  CustodyTest() { custody.append(true); }
  void hear(std::size_t first, std::size_t count, const Holdings& theirs, std::uint32_t lots = Share::kAll) {
    for (std::size_t keeper = first; keeper < first + count; ++keeper) {
      custody.hear({keeper, lots}, theirs);
    }
  }

  Custody custody;
  const Holdings holds{.held = {{1}}};
  const Holdings lacks{.lacking = {{1}}};
};

TEST_F(CustodyTest, OnlyDistinctKeepersConfirm) {
  hear(0, kConfirmations - 1, holds);
  hear(0, kConfirmations - 1, holds);
  hear(100, 50, holds, 0);
  EXPECT_THAT(custody.release({1}), IsEmpty());
  hear(200, 1, holds);
  EXPECT_THAT(custody.release({0}), IsEmpty());
  EXPECT_THAT(custody.release({1}), ElementsAre(Epoch{0}));
  EXPECT_FALSE(custody.holdings.held.has({0}));
}

TEST_F(CustodyTest, AMinorityCannotConfirmWhatTheOtherKeepersLack) {
  for (std::size_t round = 0; round < 100; ++round) {
    hear(20 * round, 3, holds);
    hear(20 * round + 3, 17, lacks);
    EXPECT_THAT(custody.release({1}), IsEmpty());
  }
}

TEST_F(CustodyTest, AnEpochOfTheShareIsNeverDropped) {
  hear(0, kConfirmations, holds);
  custody.assign({{.lots = Share::kAll}});
  hear(0, 100, holds);
  EXPECT_THAT(custody.release({1}), IsEmpty());
}

}  // namespace
}  // namespace custody_test
}  // namespace driftway::testing
