#include <gtest/gtest.h>

#include <set>

#include "audit/pairs.h"
#include "geo/integer_math.h"
#include "tests/rule2/network.h"

namespace driftway::test {
namespace {

void expect_well_formed(const Network& network, const Schedule& schedule) {
  ASSERT_EQ(schedule.first.size(), network.subjects.size() + 1);
  for (std::uint32_t relay = 0; relay < network.subjects.size(); ++relay) {
    const auto partners = schedule.partners_of({relay});
    ASSERT_LE(partners.size(), kMostPartners);
    ASSERT_EQ(std::ranges::adjacent_find(partners, std::greater_equal{}), partners.end());
    for (const RelayIndex partner : partners) {
      ASSERT_NE(partner.value, relay);
      ASSERT_TRUE(entry_of(schedule, partner, {relay}));
      ASSERT_NE(network.subjects[relay].families & network.subjects[partner.value].families, 0);
    }
  }
}

TEST(Schedule, IsSymmetricSortedAndBoundedAtEverySize) {
  for (const std::size_t relays : {0, 1, 2, 3, 25, 200, 3000}) {
    const Network network(relays);
    expect_well_formed(network, network.schedule());
  }
}

TEST(Schedule, FollowsTheBeacon) {
  Network network(500);
  const Schedule first = network.schedule();
  EXPECT_EQ(network.schedule().partners, first.partners);
  network.epoch = network.epoch + 1;
  EXPECT_NE(network.schedule().partners, first.partners);
}

TEST(Schedule, PairsOnlyWithinAFamilyAndStillServesARareOne) {
  Network network(1000);
  for (std::size_t relay = 0; relay < 1000; relay += 23) network.subjects[relay].families = kIpv4 | kIpv6;
  network.subjects[1].families = kIpv6;
  network.subjects[2].families = 0;
  const Schedule schedule = network.schedule();
  expect_well_formed(network, schedule);
  EXPECT_GE(schedule.partners_of({1}).size(), 15);
}

TEST(Schedule, AFloodOfNewcomersCannotOverloadAPlacesWitnesses) {
  Network network(400);
  for (int count = 0; count < 1000; ++count) network.add(kReykjavik, kFrankfurt.position);
  const Schedule schedule = network.schedule();
  expect_well_formed(network, schedule);
  const auto neighbours = [&](std::uint32_t relay) {
    return std::ranges::count_if(schedule.partners_of({relay}), [&](RelayIndex partner) {
      return partner.value < 400 && network.subjects[partner.value].claim == kReykjavik;
    });
  };
  EXPECT_GE(neighbours(1), 17);
  for (std::uint32_t relay = 400; relay < 1400; ++relay) {
    EXPECT_TRUE(schedule.partners_of({relay}).empty() || neighbours(relay) >= 13) << relay;
  }
}

TEST(Pairs, OrderAndRepeatsMakeNoDifference) {
  const Schedule schedule = schedule_of(4, std::array<Pair, 5>{{{2, 0}, {1, 1}, {0, 2}, {0, 1}, {2, 0}}});
  EXPECT_EQ(schedule.first, (std::vector<std::uint32_t>{0, 2, 3, 4, 4}));
  EXPECT_EQ(schedule.partners, (std::vector<RelayIndex>{{1}, {2}, {0}, {0}}));
  EXPECT_EQ(entry_of(schedule, {2}, {0}), 3);
  EXPECT_FALSE(entry_of(schedule, {1}, {2}));
  EXPECT_EQ(incoming(schedule, {{1}, {2}, {10}, {20}}), (Measurements{{10}, {20}, {1}, {2}}));
}

TEST(Pairs, ExactlyTheGivenPairsHaveEntries) {
  Random random({}, "pairs");
  for (std::uint32_t relays = 1; relays < 40; ++relays) {
    std::vector<Pair> pairs(random.below(square(relays)));
    std::set<std::pair<std::uint32_t, std::uint32_t>> expected;
    for (auto& [a, b] : pairs) {
      a = random.below(relays);
      b = random.below(relays);
      if (a != b) expected.insert({{a, b}, {b, a}});
    }
    const Schedule schedule = schedule_of(relays, pairs);
    std::uint32_t entries = 0;
    for (std::uint32_t from = 0; from < relays; ++from) {
      for (std::uint32_t to = 0; to < relays; ++to) {
        const auto entry = expected.contains({from, to}) ? std::optional(entries++) : std::nullopt;
        ASSERT_EQ(entry_of(schedule, {from}, {to}), entry);
      }
    }
    EXPECT_EQ(schedule.partners.size(), entries);
  }
}

}  // namespace
}  // namespace driftway::test
