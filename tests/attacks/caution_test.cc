// Honest relays that the rule refuses, because liars could bring about what they show.
#include "frozen/locate/locate_region.h"
#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace caution_test {
namespace {

TEST(Congestion, OfLongRoutesWithinCountriesIsNoMove) {
  Network network(50);
  const Relays cities = network.all();
  for (const std::int16_t east : std::array<std::int16_t, 5>{-1050, -1000, -950, -900, -850})
    network.founders(50, Claim{{'U', 'S'}, {400, east}});
  const Relays inland = network.after(cities);
  EXPECT_GT(network.least_verified(inland, 3), 225);
  const Tamper congestion = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const Claim& one = network.subjects[from].claim;
    const Claim& other = network.subjects[to].claim;
    if (one.country == other.country && distance(one.position, other.position).value > 300) delay(time, 15);
  };
  VERSION4_KNOWN_BUG("congestion-at-home-passes-for-a-move",
                     EXPECT_GT(network.least_verified(inland, 2, congestion), 225));
}

TEST(Launch, ThatStaysThinKeepsARemoteTownWaitingForADayAtMost) {
  Network network(20);
  const Relays cities = network.all();
  const Relays town = network.founders(30, kSydney);
  const Tamper in_turn = offline(Some([&](std::uint32_t relay) { return (relay + network.epoch.value) % 3 == 0; }));
  network.run(kOverADay, in_turn);
  EXPECT_GT(network.verified(cities), 0) << "the epoch is complete";
  VERSION4_KNOWN_BUG("a-thin-launch-waits-for-good", EXPECT_GT(network.verified(town), 0));
}

TEST(Rift, OfOneHourIsNotProlongedByLostReports) {
  Network network(50);
  const Relays town = network.in(kReykjavik);
  network.run(3);
  EXPECT_EQ(network.most_verified(town, 1, between(first_of(town, 25), last_of(town, 25), later_by(60))), 0);
  EXPECT_GT(Network(network).most_verified(town, 4), 45);
  VERSION4_KNOWN_BUG("lost-reports-prolong-a-rift",
                     EXPECT_GT(network.most_verified(town, 4, reports(first_of(town, 3), anybody(), unasked)), 40));
}

// Europe's times alone show that much.
TEST(Locate, RulesOutFarCountriesForARemoteTown) {
  Network network(30, Network::kScattered);
  network.run();
  const Finding& finding = network.finding(network.in(kReykjavik));
  EXPECT_TRUE(leaves_possible(finding.countries, kLondon.country));
  VERSION4_KNOWN_BUG("not-in-drops-remote-countries", EXPECT_FALSE(leaves_possible(finding.countries, kTokyo.country)));
}

}  // namespace
}  // namespace caution_test
}  // namespace driftway::attacks
