#include "roster/change.h"

#include <gtest/gtest.h>

#include "frozen/rule2/roster.h"
#include "tests/roster/founders.h"

namespace driftway::testing {
namespace change_test {
namespace {

Description with_other_claim(Description relay, std::int16_t tenths = 1) {
  relay.claim.position.latitude_tenths = static_cast<std::int16_t>(relay.claim.position.latitude_tenths + tenths);
  return relay;
}

Description with_other_address(Description relay) {
  relay.addresses = description_of(99).addresses;
  return relay;
}

// Three founders, of which the tests follow the second.
class Changes : public ::testing::Test {
 protected:
  void close(std::span<const Change> changes, std::initializer_list<std::uint32_t> unlisted = {}) {
    for (std::uint32_t each = 0; each < roster.size(); ++each) {
      rules.listing.note_close(roster[each], std::ranges::count(unlisted, each) == 0, {});
    }
    change_roster(roster, former, changes, 2, rules);
  }
  void apply(const Change& change) { close(std::span(&change, 1)); }
  void pass(std::uint32_t epochs, std::initializer_list<std::uint32_t> unlisted = {}) {
    for (; epochs > 0; --epochs) close({}, unlisted);
  }
  // Returns the standing that it then has.
  KeptStanding enrol(std::uint32_t key, const Description& description, std::optional<std::uint32_t> old_key = {}) {
    Change change{Enrolment::of(key_of(key), description)};
    if (old_key) change.succession = {key_of(*old_key).public_key()};
    apply(change);
    return roster[find_relay(roster, description.id).value().value].standing;
  }

  ChangeRules rules;
  Roster roster = founders(3);
  FormerRelays former;
  const Description relay = description_of(1);
  const KeptStanding earned = KeptStanding::of_founder();
};

TEST_F(Changes, AJoinKeepsTheOrderAndStartsWithoutStanding) {
  Description description = description_of(9);
  description.id = "a-newcomer";
  EXPECT_EQ(enrol(9, description), KeptStanding{});
  EXPECT_EQ(find_relay(roster, "a-newcomer"), RelayIndex{0});
  EXPECT_EQ(roster.size(), 4U);
}

TEST_F(Changes, StandingSurvivesANewPortAndWaitsToBeVerifiedAtANewAddress) {
  Description description = relay;
  ++description.peer_port;
  EXPECT_EQ(enrol(1, description), earned);
  EXPECT_EQ(enrol(1, with_other_address(relay)), earned.at_new_address());
  EXPECT_TRUE(former.empty());
}

TEST_F(Changes, TheOldKeyGivesItsStandingOnceAndOnlyForItsIdAndClaim) {
  EXPECT_EQ(enrol(8, description_of(8), 1), KeptStanding{});
  EXPECT_EQ(enrol(7, relay, 0), KeptStanding{});
  EXPECT_EQ(enrol(7, with_other_claim(relay), 1), KeptStanding{});
  EXPECT_EQ(enrol(7, relay), earned);
  EXPECT_EQ(enrol(6, relay, 1), KeptStanding{});
  EXPECT_EQ(enrol(1, relay), KeptStanding{});
}

TEST_F(Changes, BeforeVersion4TheOldKeyMustSignForEachClaim) {
  rules.passes_on_earlier_claims = false;
  EXPECT_EQ(enrol(8, description_of(8), 1), KeptStanding{});
  EXPECT_EQ(enrol(7, with_other_claim(relay), 1), KeptStanding{});
  EXPECT_EQ(enrol(7, relay, 0), KeptStanding{});
  EXPECT_EQ(enrol(7, relay, 1), earned);
  EXPECT_EQ(enrol(6, relay, 1), KeptStanding{});
  EXPECT_EQ(enrol(1, relay), KeptStanding{});
}

TEST_F(Changes, AnotherKeyOrClaimGetsNoStandingAndDoesNotDestroyIt) {
  EXPECT_EQ(enrol(7, relay), KeptStanding{});
  EXPECT_EQ(enrol(1, with_other_claim(relay)), KeptStanding{});
  EXPECT_EQ(enrol(1, relay), earned);
}

// While its change waits, the directory lists its new key, and so not the entry that the roster has.
TEST_F(Changes, InVersion2ARelayThatHasJustChangedItsKeyIsLetPassForOneCloseLikeAnyOther) {
  rules.listing = rule2::listing_rules();
  pass(2, {1});
  ASSERT_EQ(enrol(7, relay, 1), earned);
  pass(3);
  pass(1, {1, 2});
  ASSERT_FALSE(rules.listing.suspended_relays(roster).has(2));
  EXPECT_FALSE(rules.listing.suspended_relays(roster).has(1));
}

TEST_F(Changes, InVersion2OnlyANewListingClearsArrears) {
  rules.listing = rule2::listing_rules();
  pass(2, {1});
  enrol(1, with_other_claim(relay));
  EXPECT_EQ(roster[1].arrears, 2 * kArrearsOfAnEpoch - 1);
  enrol(1, with_other_address(relay));
  EXPECT_EQ(roster[1].arrears, 0);
}

TEST_F(Changes, EvictionTakesADayOfEpochsInARow) {
  pass(kUnlistedEpochsUntilEviction - 1, {1});
  pass(kSteadyCloses - 1);
  pass(kUnlistedEpochsUntilEviction - 1, {1});
  EXPECT_EQ(roster[1].standing, earned);
  EXPECT_EQ(roster.size(), 3U);
  pass(1, {1});
  EXPECT_FALSE(find_relay(roster, relay.id));
}

TEST_F(Changes, InVersion2FourListedEpochsPutOffAnEvictionByOne) {
  rules.listing = rule2::listing_rules();
  pass(kUnlistedEpochsUntilEviction - 1, {1});
  pass(4);
  pass(1, {1});
  EXPECT_EQ(roster[1].standing, earned);
  ASSERT_TRUE(find_relay(roster, relay.id));
  pass(1, {1});
  EXPECT_FALSE(find_relay(roster, relay.id));
}

TEST_F(Changes, AFewListingsDoNotPutOffAnEviction) {
  pass(12, {1});
  pass(8);
  ASSERT_EQ(epochs_until_eviction(roster[1]), 4);
  pass(3, {1});
  ASSERT_TRUE(find_relay(roster, relay.id));
  pass(1, {1});
  EXPECT_FALSE(find_relay(roster, relay.id));
}

TEST_F(Changes, ANewcomerIsEvictedAtItsSecondUnlistedClose) {
  enrol(9, description_of(9));
  pass(1, {3});
  ASSERT_EQ(epochs_until_eviction(roster.at(3)), 1);
  pass(1, {3});
  EXPECT_EQ(roster.size(), 3U);
}

TEST_F(Changes, ARelayIsSteadyIfListedAtElevenOfTheLastTwelveCloses) {
  pass(1, {1});
  EXPECT_TRUE(is_steady(roster[1]));
  pass(1, {1});
  enrol(9, description_of(9));
  for (int listings = 1; listings < 11; ++listings, pass(1)) EXPECT_FALSE(is_steady(roster[1]) || is_steady(roster[3]));
  EXPECT_TRUE(is_steady(roster[1]) && is_steady(roster[3]));
}

TEST_F(Changes, TheArrearsOfVersion2StillCountAfterTheSwitch) {
  rules.listing = rule2::listing_rules();
  pass(20, {1, 2});
  pass(2, {1});
  rules.listing = ListingRules::current();
  EXPECT_TRUE(is_listed(roster[2]) && !is_steady(roster[2]));
  pass(1, {1});
  ASSERT_TRUE(find_relay(roster, relay.id));
  pass(1, {1});
  EXPECT_FALSE(find_relay(roster, relay.id));
}

TEST_F(Changes, OnlyANewListingStopsAnEviction) {
  pass(kUnlistedEpochsUntilEviction - 1, {1, 2});
  const std::vector<Change> changes{{Enrolment::of(key_of(1), with_other_claim(relay))},
                                    {Enrolment::of(key_of(2), with_other_address(description_of(2)))}};
  close(changes, {1, 2});
  EXPECT_FALSE(find_relay(roster, relay.id));
  EXPECT_TRUE(find_relay(roster, description_of(2).id));
}

TEST_F(Changes, StandingOutlivesEvictionAndDepartureBySixWeeks) {
  pass(kUnlistedEpochsUntilEviction, {1});
  pass(kEpochsStandingIsKept - 1);
  EXPECT_EQ(enrol(1, relay), earned);
  apply({Departure{relay.id}});
  EXPECT_EQ(enrol(1, with_other_address(relay)), earned.at_new_address());
  apply({Departure{relay.id}});
  pass(kEpochsStandingIsKept);
  EXPECT_TRUE(former.empty());
  EXPECT_EQ(enrol(1, relay), KeptStanding{});
}

TEST_F(Changes, ARelayThatKeepsChangingItsClaimDisplacesOnlyItsOwnRecords) {
  apply({Departure{description_of(2).id}});
  for (std::int16_t tenths = 1; tenths < 50; ++tenths) {
    enrol(1, with_other_claim(relay, tenths));
    roster[1].standing = earned;
  }
  EXPECT_EQ(former.size(), 1 + kMostFormerRelaysOfAnId);
  EXPECT_EQ(enrol(2, description_of(2)), earned);
}

TEST_F(Changes, AWitnessThatTriesOtherClaimsGetsItsStandingBack) {
  for (const std::int16_t tries : std::array<std::int16_t, 2>{3, 10}) {
    for (std::int16_t tenths = 1; tenths <= tries; ++tenths) {
      enrol(1, with_other_claim(relay, tenths));
      roster[1].standing.memory = {1};
    }
    EXPECT_EQ(enrol(1, relay), earned) << tries;
  }
}

TEST_F(Changes, TheOldestOfThreeRecordsCanBeReclaimed) {
  for (std::int16_t tenths = 1; tenths <= 3; ++tenths) {
    enrol(1, with_other_claim(relay, tenths));
    roster[1].standing = earned;
  }
  EXPECT_EQ(enrol(1, relay), earned);
}

TEST_F(Changes, OneKeyCannotHoldTwoIds) {
  apply({Enrolment::of(key_of(1), description_of(8))});
  EXPECT_EQ(roster.size(), 3U);
}

TEST_F(Changes, EvictionsComeAFewAtATimeAndNeverEmptyTheRoster) {
  roster = founders(5);
  pass(kUnlistedEpochsUntilEviction, {0, 1, 2, 3, 4});
  EXPECT_EQ(roster.size(), 3U);
  pass(2, {0, 1, 2});
  apply({Departure{roster.at(0).id()}});
  EXPECT_EQ(roster.size(), 1U);
}

TEST_F(Changes, NobodyCanEnrolAnothersSharingKeyOrSpeakForAStranger) {
  Enrolment copy = Enrolment::of(key_of(5), description_of(5));
  copy.entry.key = key_of(6).public_key();
  EXPECT_THROW(signer_of({copy}, roster), Invalid);
  EXPECT_THROW(signer_of({Departure{"stranger"}}, roster), Invalid);
}

}  // namespace
}  // namespace change_test
}  // namespace driftway::testing
