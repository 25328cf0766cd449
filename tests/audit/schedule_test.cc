#include <gtest/gtest.h>

#include "base/codec.h"
#include "tests/audit/network.h"

namespace driftway::rule4 {
namespace schedule_test {
namespace {

std::ptrdiff_t kept(const Draw::Panel& before, const Draw::Panel& after) {
  return std::ranges::count_if(before, [&](std::uint32_t witness) {
    return witness != Draw::kNobody && std::ranges::count(after, witness) > 0;
  });
}

std::ptrdiff_t filled(const Draw::Panel& panel) { return kept(panel, panel); }

TEST(Schedule3, FollowsTheBeacon) {
  const Network network;
  const auto partners = [&](int beacon) { return draw(network.subjects, hash_of("beacon", beacon)).schedule.partners; };
  EXPECT_EQ(partners(1), partners(1));
  EXPECT_NE(partners(1), partners(2));
}

TEST(Schedule3, GivesNobodyTooManyPartnersInAFlood) {
  Network network(5);
  network.add(2000, kReykjavik);
  network.add(500, kMadrid, Standing::of_founder());
  const Schedule schedule = draw(network.subjects, {}).schedule;
  for (const std::uint32_t relay : network.all()) EXPECT_LE(schedule.partners_of({relay}).size(), kMostPartners);
}

// Its seats then keep their middle rings, and draw jurors as well.
TEST(Schedule3, GivesNobodyTooManyPartnersWhenATownBecomesCentral) {
  Network network;
  network.run();
  for (const std::uint32_t relay : network.in(kCities[5])) {
    network.subjects[relay].standing.verified_since.reset();
    network.subjects[relay].standing.misses = 1;
  }
  network.add(1000, kFrankfurt, Standing::of_founder());
  network.add(2000, kCities[5]);
  const Schedule schedule = draw(network.subjects, {}).schedule;
  for (const std::uint32_t relay : network.all()) ASSERT_LE(schedule.partners_of({relay}).size(), kMostPartners);
}

TEST(Schedule3, PairsOnlyRelaysWithAFamilyInCommon) {
  Network network;
  for (const std::uint32_t relay : network.all()) network.subjects[relay].families = relay % 2 == 0 ? kIpv4 : kIpv6;
  const Schedule schedule = draw(network.subjects, {}).schedule;
  for (const std::uint32_t relay : network.all()) {
    EXPECT_GE(schedule.partners_of({relay}).size(), 20U);
    for (const RelayIndex partner : schedule.partners_of({relay})) ASSERT_EQ(relay % 2, partner.value % 2);
  }
}

TEST(Schedule3, CopesWithNoRelaysAndNoWitnesses) {
  EXPECT_TRUE(draw({}, {}).schedule.partners.empty());
  Network network(0);
  network.add(10, kMadrid);
  network.run();
  EXPECT_FALSE(network.last.complete);
}

TEST(Schedule3, RedrawsAPartOfAVerifiedRelaysPanel) {
  Network network;
  network.run();
  const Draw before = network.drawn;
  network.run();
  std::ptrdiff_t same = 0;
  std::ptrdiff_t all = 0;
  for (const std::uint32_t relay : network.all()) {
    same += kept(before.panels[relay], network.drawn.panels[relay]);
    all += filled(before.panels[relay]);
  }
  EXPECT_GT(100 * same, 80 * all);
  EXPECT_LT(100 * same, 95 * all);
}

TEST(Schedule3, ASeatCannotShedItsPastByWaitingOffline) {
  Network network;
  network.run(2);
  const std::uint32_t relay = network.in(kMadrid).front();
  network.machines[relay].down = true;
  network.run();
  const auto panel = network.subjects[relay].standing.panel;
  network.run(12);
  EXPECT_EQ(network.subjects[relay].standing.panel, panel);
}

TEST(Schedule3, PanelsSurviveAChangeInTheRostersOrder) {
  Network network;
  network.run();
  Draw::Panel before = network.drawn.panels.front();
  for (std::uint32_t& witness : before) witness = witness == Draw::kNobody ? witness : network.size() - 1 - witness;
  std::ranges::reverse(network.subjects);
  EXPECT_GT(3 * kept(before, draw(network.subjects, {}).panels.back()), 2 * filled(before));
}

TEST(Schedule3, ATagThatTwoRelaysHoldIsGivenToOne) {
  Network network(10);
  network.run();
  network.add(1, kMadrid, network.subjects.front().standing);
  network.run();
  EXPECT_NE(network.subjects.front().standing.tag, network.subjects.back().standing.tag);
}

TEST(Schedule3, AStandingIsSmall) {
  const Standing standing{.verified_since = Epoch{1}};
  EXPECT_LE(encode(standing).size(), 174U);
}

}  // namespace
}  // namespace schedule_test
}  // namespace driftway::rule4
