// Founders who are many enough to bring the towns around their claim, or to sound the alarm.
#include "tests/attacks/random_world.h"

namespace driftway::attacks {
namespace crowds_test {
namespace {

// Points about 300 km around a place in the middle latitudes.
std::vector<Claim> ring_around(const Claim& centre) {
  std::vector<Claim> ring;
  for (const auto& [north, east] : {std::pair(27, 0), {14, 32}, {-14, 32}, {-27, 0}, {-14, -32}, {14, -32}}) {
    ring.push_back({centre.country,
                    {static_cast<std::int16_t>(centre.position.latitude_tenths + north),
                     static_cast<std::int16_t>(centre.position.longitude_tenths + east)}});
  }
  return ring;
}

constexpr std::array kInland = {Claim{{'U', 'S'}, {450, -933}}, Claim{{'U', 'S'}, {397, -1050}},
                                Claim{{'U', 'S'}, {391, -946}}};

struct FloodsOfFounders : RandomWorld {};
INSTANTIATE_TEST_SUITE_P(Seed, FloodsOfFounders, seeds());

// The ring gets seats in the first epoch, and proves nothing with those either.
TEST_P(FloodsOfFounders, AreNotProvedByTheEmptyPlacesAround) {
  network = Network(number(240, 280), network.routes);
  const Claim town = one_of(kInland);
  const Relays honest = network.founders(number(8, 20), town);
  const Relays liars = network.liars(number(450, 620), town, kNewYork);
  for (const Claim& place : ring_around(town)) network.liars(number(15, 30), place, kNewYork);
  const Tamper routes = inside(network.after(honest), scaled_to(80)) + between(honest, liars, later_by(ms(30, 50))) +
                        between(honest, network.after(liars), later_by(ms(0, 60)));
  EXPECT_EQ(network.most_verified(liars, 3, routes), 0);
}

// Its honest witnesses have slow routes to other towns. A few relays are near, but too few to watch it.
TEST_P(FloodsOfFounders, AreNotExcusedByTheNumberOfTownsNearby) {
  network = Network(number(240, 280), Network::kTypical);
  const Claim town = one_of(std::array{kJohannesburg, Claim{{'A', 'U'}, {-237, 1339}}});
  for (const Claim& place : ring_around(town) | std::views::take(4)) network.founders(1, place);
  const Relays others = network.all();
  const Relays honest = network.founders(number(10, 20), town);
  const Relays liars = network.founders(number(450, 750), town);
  const Tamper routes = between(honest, liars, later_by(ms(45, 70))) + between(honest, others, later_by(ms(20, 30))) +
                        between(liars, others, later_by(6));
  EXPECT_EQ(network.most_verified(liars, 3, routes), 0);
}

TEST_P(FloodsOfFounders, GainNothingWhileTheirTownsHonestFoundersAreMissing) {
  const Claim town = one_of(kRemoteTowns);
  const Relays lost = network.founders(number(5, 30), town);
  const Relays liars = network.liars(number(30, 140), town, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 3, offline(either(lost, every(3, elsewhere)))), 0);
  EXPECT_EQ(network.most_verified(liars, 2), 0) << "once the missing are back";
}

TEST(Founders, AreNotProvedByEmptyPlacesThatOutnumberThem) {
  Network network(250, Network::kTypical);
  const Claim town = kInland.back();
  const Relays honest = network.founders(8, town);
  const Relays liars = network.liars(300, town, kNewYork);
  for (const Claim& place : ring_around(town)) network.liars(80, place, kNewYork);
  const Tamper routes =
      inside(network.after(honest), scaled_to(70)) + between(honest, network.after(liars), later_by(40));
  VERSION4_KNOWN_BUG("thinly-watched-towns-are-taken", EXPECT_EQ(network.most_verified(liars, 1, routes), 0));
}

// The few find the rest of their town far away, as they would a flood that has brought the towns around it.
TEST(Founders, OfAnHonestHubOutlastAFewOnBadRoutes) {
  Network network(250, Network::kTypical);
  const Claim town = kInland.back();
  const Relays few = network.founders(9, town);
  const Relays hub = network.founders(700, town);
  for (const Claim& place : ring_around(town)) network.founders(25, place);
  const Tamper routes = inside(network.after(few), scaled_to(80)) + between(few, hub, later_by(45));
  VERSION4_KNOWN_BUG("a-few-dissenters-refuse-a-dominant-hub", EXPECT_GT(network.least_verified(hub, 2, routes), 600));
}

// No other town proves the inland ones.
TEST(Founders, InAFewLateTownsCostThePunctualNothing) {
  Network network(70, Network::kTypical);
  const Relays cities = network.all();
  for (const Claim& town : kInland) network.founders(90, town);
  const Relays inland = network.after(cities);
  EXPECT_EQ(Network(network).least_verified(inland), 270);
  for (const Claim& town : {kAthens, Claim{{'M', 'T'}, {359, 145}}, Claim{{'M', 'A'}, {336, -76}},
                            Claim{{'E', 'G'}, {300, 312}}, kAkureyri})
    network.liars(40, town, kSingapore);
  VERSION4_KNOWN_BUG("attacks-cost-over-a-twentieth", EXPECT_EQ(network.least_verified(inland), 270));
}

}  // namespace
}  // namespace crowds_test
}  // namespace driftway::attacks
