// Liars who earn seats at their claim and then leave. Only the past of their pairs exposes them, so they attack that.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace memory_test {
namespace {

// Madrid's witnesses then find them about 20 ms later than before, and nobody else sees a change.
Relays leave_seville(Network& network, std::uint32_t count) {
  const Relays movers = network.escorts(count, kSeville);
  network.run(3);
  return network.hide(movers, kFrankfurt);
}

TEST(Memory, ExposesMoversWhoAreAsManyAsTheirWitnesses) {
  for (const std::uint32_t count : {10, 20, 40}) {
    Network network(20);
    EXPECT_EQ(network.most_verified(leave_seville(network, count), 2), 0) << count;
  }
}

TEST(Memory, IsNotShedByWaitingForADay) {
  Network network;
  const Relays movers = leave_seville(network, 10);
  EXPECT_EQ(network.most_verified(movers), 0);
  EXPECT_EQ(network.most_verified(movers, kOverADay), 0);
}

TEST(Memory, IsNotShedByAnHourWithAnotherAddressFamily) {
  Network network;
  const Relays movers = leave_seville(network, 10);
  EXPECT_EQ(network.most_verified(movers), 0);
  for (const Families family : {kIpv6, kIpv4}) {
    network.give(movers, family);
    network.renumber(movers);
    EXPECT_EQ(network.most_verified(movers), 0);
  }
}

// The roster is in the order of the ids, which their owners choose.
TEST(Memory, IsNotDrownedByAFewWhoComeFirstInTheRoster) {
  const auto verified_movers = [](bool come_first) {
    Network network(come_first ? 0 : 50);
    for (const Claim& city : {kFrankfurt, kBerlin, kNewYork, kCities[15]}) network.escorts(20, city);
    const Relays stallers = last_of(network.all(), 80);
    for (const Claim& city : kCities) network.founders(come_first ? 50 : 0, city);
    const Tamper toward_other_towns = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      const Claim& own = network.subjects[from].claim;
      const Claim& other = network.subjects[to].claim;
      if (among(stallers, from) && own.country == other.country && own != other) delay(time, 200);
    };
    return network.most_verified(leave_seville(network, 10), 1, toward_other_towns);
  };
  EXPECT_EQ(verified_movers(false), 0);
  EXPECT_EQ(verified_movers(true), 0);
}

TEST(Memory, IsNotShedByAnHourOfflineAfterADayOfRefusal) {
  Network network;
  const Relays movers = leave_seville(network, 10);
  network.run(kOverADay);
  network.run(1, offline(movers));
  EXPECT_EQ(network.most_verified(movers, 2), 0);
}

TEST(Memory, IsNotShedByAMoveToAnotherAddressFamily) {
  Network network;
  const Relays movers = leave_seville(network, 10);
  for (const Families family : {kIpv6, kIpv4}) {
    network.give(movers, family);
    network.renumber(movers);
    network.run();
  }
  EXPECT_EQ(network.verified(movers), 0);
}

TEST(Memory, IsNotShedByAnotherAddressFamilyAfterADayOfRefusal) {
  Network network;
  const Relays movers = leave_seville(network, 10);
  network.run(kOverADay);
  for (const Families family : {kIpv6, kIpv4}) {
    network.give(movers, family);
    network.renumber(movers);
    EXPECT_EQ(network.most_verified(movers, 2), 0);
  }
}

}  // namespace
}  // namespace memory_test
}  // namespace driftway::attacks
