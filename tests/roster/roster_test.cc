#include <gmock/gmock.h>

#include <set>

#include "roster/directory.h"
#include "tests/roster/founders.h"

namespace driftway::testing {
namespace roster_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(Thresholds, TwoQuorumsShareAnHonestSeatAndTheHonestAreAQuorum) {
  for (std::size_t seats = 1; seats <= kMostSeats; ++seats) {
    const Thresholds thresholds{seats};
    EXPECT_GT(2 * thresholds.quorum(), seats + thresholds.most_faulty()) << seats;
    EXPECT_LE(thresholds.quorum(), seats - thresholds.most_faulty()) << seats;
    EXPECT_GT(thresholds.quorum(), 2 * thresholds.most_faulty()) << seats;
  }
  EXPECT_EQ(Thresholds{256}.most_faulty(), 85U);
  EXPECT_EQ(Thresholds{256}.quorum(), 171U);
}

TEST(Committee, SeatsEveryoneInASmallNetworkAndNobodyTwice) {
  const CommitteeKeys keys = keys_of(draw_committee(founders(10), {5}, 256, {}));
  EXPECT_EQ(keys.size(), 10U);
  EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), 10U);
}

// Returns the relays that ever get a seat.
std::set<std::string> ever_seated(const Roster& roster) {
  std::set<std::string> ids;
  for (int draw = 0; draw < 200; ++draw) {
    for (const Entry& member : draw_committee(roster, {50}, 10, hash_of("beacon", draw)))
      ids.insert(member.description.id);
  }
  return ids;
}

TEST(Committee, LeavesOutRelaysThatHaveStoppedReporting) {
  Roster roster = founders(40);
  for (std::size_t relay = 0; relay < 40; ++relay) roster[relay].last_report = Epoch{relay < 36 ? 49U : 10U};
  EXPECT_EQ(ever_seated(roster).size(), 36U);
}

TEST(Committee, LeavesOutAQuarterThatMissedOnlyTheLastClose) {
  Roster roster = founders(40);
  for (std::size_t relay = 0; relay < 40; ++relay) roster[relay].last_report = Epoch{relay < 30 ? 49U : 48U};
  EXPECT_EQ(ever_seated(roster).size(), 30U);
}

TEST(Committee, LeavesOutAFloodOfNewcomers) {
  Roster roster = founders(100);
  for (std::uint32_t relay = 0; relay < 100; ++relay) roster[relay].last_report = Epoch{49};
  for (std::uint32_t relay = 30; relay < 100; ++relay) roster[relay].closes = 10;
  EXPECT_EQ(ever_seated(roster).size(), 30U);
}

TEST(Committee, ADirectoryThatIsShortForHoursDoesNotShrinkThePoolToItsFirstRows) {
  Roster roster = founders(100);
  for (std::uint32_t relay = 0; relay < 100; ++relay) roster[relay].last_report = Epoch{49};
  for (std::uint32_t relay = 15; relay < 100; ++relay) roster[relay].unlisted = 0xffff;
  std::ptrdiff_t seats = 0;
  for (int draw = 0; draw < 100; ++draw) {
    seats += std::ranges::count_if(draw_committee(roster, {50}, 10, hash_of("beacon", draw)),
                                   [&](const Entry& seat) { return seat.description.id < roster[15].id(); });
  }
  EXPECT_NEAR(seats, 200, 40);
}

TEST(Committee, AnOutageAmongTheHonestDoesNotShrinkThePoolToTheColluders) {
  Roster roster = founders(40);
  for (std::uint32_t relay = 0; relay < 40; ++relay) roster[relay].last_report = Epoch{relay < 6 ? 49 : 45 - relay};
  const std::set<std::string> seated = ever_seated(roster);
  EXPECT_EQ(seated.size(), 30U);
  EXPECT_FALSE(seated.contains(roster[30].id()));
}

TEST(Committee, RelaysThatDiedTogetherOnlyTopThePoolUp) {
  Roster roster = founders(100);
  for (std::uint32_t relay = 0; relay < 100; ++relay) roster[relay].last_report = Epoch{relay < 68 ? 49U : 10U};
  for (int draw = 0; draw < 200; ++draw) {
    const Committee committee = draw_committee(roster, {50}, 31, hash_of("beacon", draw));
    ASSERT_LE(
        std::ranges::count_if(committee, [&](const Entry& seat) { return seat.description.id >= roster[68].id(); }), 7);
  }
  EXPECT_EQ(ever_seated(roster).size(), 100U);
}

TEST(Committee, LeavesOutIdsThatWereSwappedOutButNotThoseOfAShortDirectory) {
  Roster roster = founders(40);
  for (std::uint32_t relay = 0; relay < 40; ++relay) roster[relay].last_report = Epoch{49};
  for (std::uint32_t relay = 0; relay < 6; ++relay) roster[relay].unlisted = 1;
  EXPECT_EQ(ever_seated(roster).size(), 34U);
  for (std::uint32_t relay = 0; relay < 34; ++relay) roster[relay].unlisted = 1;
  EXPECT_EQ(ever_seated(roster).size(), 40U);
}

TEST(Committee, AShortDirectorySeatsNoDeadRelayAheadOfALiveOne) {
  Roster roster = founders(20);
  for (std::uint32_t relay = 0; relay < 15; ++relay) roster[relay].last_report = Epoch{48};
  for (std::uint32_t relay = 0; relay < 7; ++relay) roster[relay].unlisted = 1;
  EXPECT_EQ(*ever_seated(roster).rbegin(), roster[14].id());
}

TEST(Directory, ListsAnEntryOnlyWithItsKeyAndAddress) {
  const Roster roster = founders(2);
  Entry entry = roster[0].entry;
  const Directory directory{{{entry.description.id, {entry.key, entry.description.addresses}}}};
  EXPECT_TRUE(directory.lists(entry));
  EXPECT_FALSE(directory.lists(roster[1].entry));
  Directory wider = directory;
  wider.by_id.at(entry.description.id).addresses =
      parse_addresses(to_string(entry.description.addresses) + " 2001:db8::1");
  EXPECT_TRUE(wider.lists(entry));
  entry.description.addresses = roster[1].entry.description.addresses;
  EXPECT_FALSE(directory.lists(entry));
}

TEST(Genesis, NamesWhatIsWrong) {
  Genesis genesis = small_genesis(3, 4);
  EXPECT_NO_THROW(genesis.check());
  genesis.term_epochs = 1;
  EXPECT_THAT([&] { genesis.check(); }, ThrowsMessage<Invalid>(HasSubstr("term")));
  genesis.term_epochs = 2;
  genesis.founders[2].entry.key = genesis.founders[0].entry.key;
  EXPECT_THAT([&] { genesis.check(); }, ThrowsMessage<Invalid>(HasSubstr("relay-00002")));
}

}  // namespace
}  // namespace roster_test
}  // namespace driftway::testing
