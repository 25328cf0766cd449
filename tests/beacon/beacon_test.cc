// Honest runs, at every toy size and over every subset.
#include "beacon/beacon.h"

#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "tests/beacon/committee.h"

namespace driftway {
namespace beacon_test {
namespace {

std::vector<std::vector<std::uint32_t>> subsets(std::uint32_t seats, std::uint32_t size) {
  std::vector<std::vector<std::uint32_t>> all;
  for (std::uint32_t mask = 0; mask < 1U << seats; ++mask) {
    if (std::cmp_not_equal(std::popcount(mask), size)) continue;
    all.emplace_back();
    for (std::uint32_t seat = 0; seat < seats; ++seat) {
      if ((mask >> seat) % 2 == 1) all.back().push_back(seat);
    }
  }
  return all;
}

// The beacons that the subsets of `size` openers reveal.
std::set<Digest> beacons_of_subsets(const TestCommittee& committee, const EncryptedShares& sum, std::uint32_t size) {
  const auto seats = static_cast<std::uint32_t>(committee.keys.size());
  const auto all = committee.openings(sum, 0, seats);
  for (const auto& [seat, opening] : all) EXPECT_TRUE(verify_opening(committee.sharing, sum, seat, opening));
  Sharing interpolated = committee.sharing;
  interpolated.threshold = std::min(size, interpolated.threshold);
  std::set<Digest> beacons;
  for (const auto& openers : subsets(seats, size)) {
    std::map<Seat, Opening> some;
    for (const std::uint32_t seat : openers) some[{seat}] = all.at({seat});
    beacons.insert(reveal_beacon(interpolated, some));
  }
  return beacons;
}

TEST(Beacon, EverySetOfDealersGivesItsOwnBeaconWhoeverOpensIt) {
  for (std::uint32_t seats = 1; seats <= 7; ++seats) {
    SCOPED_TRACE(seats);
    const TestCommittee committee(seats);
    const std::vector<Dealing> dealings = committee.dealings(seats);
    std::set<Digest> seen;
    for (const auto& dealers : subsets(seats, committee.sharing.threshold)) {
      std::vector<Dealing> chosen;
      chosen.reserve(dealers.size());
      for (const std::uint32_t dealer : dealers) chosen.push_back(dealings[dealer]);
      const auto beacons = beacons_of_subsets(committee, sum_dealings(chosen), committee.sharing.threshold);
      ASSERT_EQ(beacons.size(), 1);
      EXPECT_TRUE(seen.insert(*beacons.begin()).second);
    }
  }
}

TEST(Beacon, EveryThresholdIsExactlyEnough) {
  for (std::uint32_t seats = 1; seats <= 8; ++seats) {
    for (std::uint32_t threshold = 1; threshold <= seats; ++threshold) {
      SCOPED_TRACE(fmt::format("{} of {}", threshold, seats));
      const TestCommittee committee(seats, threshold);
      const std::vector<Dealing> dealings = committee.dealings(threshold);
      for (std::uint32_t dealer = 0; dealer < threshold; ++dealer) {
        EXPECT_TRUE(verify_dealing(committee.sharing, {dealer}, dealings[dealer]));
      }
      const EncryptedShares sum = sum_dealings(dealings);
      const std::set<Digest> beacons = beacons_of_subsets(committee, sum, threshold);
      EXPECT_EQ(beacons.size(), 1);
      EXPECT_EQ(beacons_of_subsets(committee, sum, seats), beacons);
      if (threshold > 1) {  // The polynomial has its full degree: smaller sets disagree.
        EXPECT_GT(beacons_of_subsets(committee, sum, threshold - 1).size(), 1);
      }
    }
  }
}

void expect_first_and_last_seats_agree(std::uint32_t seats) {
  SCOPED_TRACE(seats);
  const TestCommittee committee(seats);
  const std::uint32_t threshold = committee.sharing.threshold;
  const std::vector dealings{committee.dealing(0), committee.dealing(seats - 1)};
  EXPECT_TRUE(verify_dealing(committee.sharing, {seats - 1}, dealings.back()));
  const EncryptedShares sum = sum_dealings(dealings);
  const auto last = committee.openings(sum, seats - threshold, threshold);
  EXPECT_TRUE(verify_opening(committee.sharing, sum, {seats - 1}, last.at({seats - 1})));
  EXPECT_EQ(reveal_beacon(committee.sharing, committee.openings(sum, 0, threshold)),
            reveal_beacon(committee.sharing, last));
}

TEST(Beacon, WorksInLargeCommittees) {
  for (const std::uint32_t seats : {10, 33, 64, 255, 256, 1024}) expect_first_and_last_seats_agree(seats);
}

constexpr std::uint32_t kSlices = 16;  // Which run side by side.
class BeaconSizes : public ::testing::TestWithParam<std::uint32_t> {};

TEST_P(BeaconSizes, AllWork) {
  for (std::uint32_t seats = GetParam(); seats <= kMaxRecipients; seats += kSlices) {
    expect_first_and_last_seats_agree(seats);
  }
}

INSTANTIATE_TEST_SUITE_P(From, BeaconSizes, ::testing::Range(1U, kSlices + 1), ::testing::PrintToStringParamName());

TEST(Beacon, TheOrderOfDealingsDoesNotMatter) {
  std::vector<Dealing> dealings = TestCommittee(7).dealings(3);
  const Bytes forwards = encode(sum_dealings(dealings));
  std::ranges::reverse(dealings);
  EXPECT_EQ(encode(sum_dealings(dealings)), forwards);
}

TEST(Beacon, TheDealerKeyIsFreshEvenIfTheRandomStreamRepeats) {
  TestCommittee committee(4);
  Random random(Digest{}, "test");
  const Random rolled_back = random;
  std::set<EncodedPoint> keys{deal(committee.sharing, {0}, random).encrypted.dealer_key};
  const auto deals_with_a_new_key = [&](Seat dealer) {
    return keys.insert(deal(committee.sharing, dealer, random).encrypted.dealer_key).second;
  };
  EXPECT_TRUE(deals_with_a_new_key({0}));
  random = rolled_back;
  EXPECT_TRUE(deals_with_a_new_key({1}));
  random = rolled_back;
  committee.sharing.epoch = committee.sharing.epoch + 1;
  EXPECT_TRUE(deals_with_a_new_key({0}));
}

TEST(Beacon, MisuseThrows) {
  const TestCommittee committee(4);
  const EncryptedShares sum = sum_dealings(committee.dealings(2));
  EXPECT_THROW(committee.dealing(4), Invalid);
  EXPECT_THROW(TestCommittee(4, 0).dealing(0), Invalid);
  EXPECT_THROW(TestCommittee(4, 5).dealing(0), Invalid);
  EXPECT_THROW(TestCommittee(kMaxRecipients + 1).dealing(0), Invalid);
  EXPECT_THROW(sum_dealings({}), Invalid);
  EXPECT_THROW(sum_dealings(std::vector{committee.dealing(0), TestCommittee(5).dealing(0)}), Invalid);
  EXPECT_THROW(open_share(committee.sharing, sum, {0}, committee.keys[1]), Invalid);
  EXPECT_THROW(open_share(committee.sharing, sum, {4}, committee.keys[0]), Invalid);
  EXPECT_THROW(open_share(committee.sharing, {}, {0}, committee.keys[0]), Invalid);
  EXPECT_THROW(reveal_beacon(committee.sharing, committee.openings(sum, 0, 1)), Invalid);
  EXPECT_THROW(reveal_beacon(committee.sharing, {{{0}, {}}, {{4}, {}}}), Invalid);
}

}  // namespace
}  // namespace beacon_test
}  // namespace driftway
