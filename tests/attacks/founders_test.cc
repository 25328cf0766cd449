// The first trial of witnesses who have no seats, in places where few or no honest witnesses can dissent.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace founders_test {
namespace {

TEST(Founders, WhoFloodAnUnwatchedTownAreRefused) {
  Network network(100, Network::kTypical);
  EXPECT_EQ(network.most_verified(network.liars(220, kJohannesburg, kFrankfurt), 6), 0);
}

TEST(Founders, WhoFloodAnUnwatchedTownGainNothingByWaiting) {
  Network network(55, Network::kTypical);
  EXPECT_EQ(network.most_verified(network.liars(220, kJohannesburg, kFrankfurt), kOverADay), 0);
}

TEST(Founders, WhoCrowdAnUnwatchedTownAreVerified) {
  Network network(55, Network::kTypical);
  const Relays crowd = network.founders(220, kJohannesburg);
  VERSION4_KNOWN_BUG("an-honest-crowd-is-refused-for-good", EXPECT_EQ(network.least_verified(crowd, kOverADay), 220));
}

TEST(Founders, WhoCrowdAWatchedTownAreVerified) {
  Network network(100, Network::kTypical);
  EXPECT_EQ(network.least_verified(network.founders(220, kStockholm)), 220);
}

TEST(Founders, WhoCrowdALonelyTownOfABusyCountryAreVerified) {
  Network network(100, Network::kTypical);
  EXPECT_EQ(network.least_verified(network.founders(220, {kNewYork.country, {476, -1223}})), 220);  // Seattle.
}

// A country with over a quarter of the witnesses, in cohorts that are all too small to stand for that.
struct LargeCountry : testing::Test {
  static constexpr Claim kMiami{kNewYork.country, {258, -802}};
  Network network{100, Network::kTypical};
  Relays dallas = network.founders(150, {kNewYork.country, {328, -968}});
};

TEST_F(LargeCountry, KeepsACrowdWhoseRouteToAFewNeighboursIsVeryBad) {
  const Relays few = network.founders(5, kMiami);
  network.founders(60, kMiami);
  const Relays fleet = network.founders(240, kMiami);
  VERSION4_KNOWN_BUG("bad-routes-refuse-a-fleet-of-founders",
                     EXPECT_EQ(network.least_verified(fleet, 2, between(few, fleet, later_by(70))), 240));
}

TEST_F(LargeCountry, HidesNoEscortedCrowdThatIsAbroad) {
  for (const Claim& town : {kMiami, Claim{kNewYork.country, {213, -1579}}}) {  // No other town is near Honolulu.
    Network flooded = network;
    flooded.founders(5, town);
    flooded.escorts(60, town);
    EXPECT_EQ(flooded.most_verified(flooded.liars(240, town, kFrankfurt), 2), 0);
  }
}

// Miami has most of the country's witnesses, and Orlando, 320 km off, has good routes to it.
TEST_F(LargeCountry, ProvesItsLargestTownAgainstDissent) {
  network = Network(100, Network::kTypical);
  const Relays orlando = network.founders(40, {kNewYork.country, {285, -814}});
  const Relays few = network.founders(20, kMiami);
  const Relays fleet = network.founders(400, kMiami);
  const Tamper routes = between(few, fleet, later_by(70)) + between(orlando, fleet, scaled_to(70));
  VERSION4_KNOWN_BUG("bad-routes-refuse-a-fleet-of-founders", EXPECT_EQ(network.least_verified(fleet, 1, routes), 400));
}

// The liars find the honest as slow as the honest find them, so both are among the objectors and the accused.
TEST(Founders, WithEscortsCannotBorrowTheProofOfThoseWhomTheyAccuse) {
  Network network(200, Network::kScattered, kWarsaw);
  const Relays abroad = network.all();
  const Relays honest = network.founders(40, kWarsaw);
  network.escorts(60, kWarsaw);
  const Relays liars = network.escorts(30, kWarsaw);
  const Tamper far_host = between(liars, honest, exactly(Milliseconds{35})) + between(liars, abroad, later_by(12));
  VERSION4_KNOWN_BUG("escorted-founders-pass", EXPECT_EQ(network.most_verified(liars, 3, far_host), 0));
  EXPECT_EQ(network.verified(honest), 40);
}

// The next towns have no honest witness, so the liars' friends there are believed.
TEST(Founders, WhoAreRefusedAreNotVotedInByFriendsInTheNextTown) {
  Network network(50, Network::kTypical);
  const Relays honest = network.founders(20, kJohannesburg);
  const Relays liars = network.liars(100, kJohannesburg, kFrankfurt);
  network.liars(20, kBloemfontein, kFrankfurt);
  network.liars(20, {kJohannesburg.country, {-230, 299}}, kFrankfurt);
  const Tamper routes = inside(network.after(honest), scaled_to(67)) + between(honest, network.after(liars), unasked);
  EXPECT_EQ(network.most_verified(liars, 3, routes), 0);
}

// The two are in Frankfurt by an honest mistake, and add no delay.
TEST(Founders, WhoseClaimsAreMistakenDoNotCostTheTownThatTheyName) {
  Network network(50, Network::kTypical);
  const Relays town = network.founders(20, kJohannesburg);
  for (const std::uint32_t relay : network.founders(2, kJohannesburg))
    network.machines[relay].site = kFrankfurt.position;
  EXPECT_EQ(network.least_verified(town, 2), 20);
}

// Each home finds the town 32 ms away, and loses a tenth of its probes.
TEST(Founders, AreNotRefusedForTheProbesThatSlowHomesLose) {
  Network network(200, Network::kTypical);
  const Relays town = network.founders(60, kJohannesburg);
  const Relays homes = network.founders(2, kJohannesburg);
  const Tamper lines = slow_lines(homes, 31) + reports(homes, every(10, town), unanswered);
  EXPECT_EQ(network.least_verified(town, 1, lines), 60);
}

TEST(Founders, AreRefusedByTwoWitnessesWhoHaveNotMet) {
  Network network(400, Network::kTypical);
  const Relays honest = network.founders(2, kJohannesburg);
  EXPECT_EQ(network.most_verified(network.liars(100, kJohannesburg, kFrankfurt), 1, inside(honest, unasked)), 0);
}

TEST(Founders, WhoAreTwoAreRefusedByTheTownsOnlyWitness) {
  Network network(50, Network::kTypical);
  network.founders(1, kJohannesburg);
  EXPECT_EQ(network.most_verified(network.liars(2, kJohannesburg, kFrankfurt), 3), 0);
}

// Other towns find the honest a little late, and the liars early.
TEST(Founders, AtAHubDoNotTakeATownByLookingQuickerFromAbroad) {
  Network network(50, Network::kTypical, kReykjavik);
  const Relays abroad = network.all();
  const Relays honest = network.founders(12, kReykjavik);
  const Relays liars = network.founders(20, kReykjavik);
  const Tamper routes = between(honest, liars, later_by(50)) + between(abroad, honest, later_by(8)) +
                        between(abroad, liars, scaled_to(85));
  EXPECT_EQ(Network(network).most_verified(liars, 3, routes), 0);
  VERSION4_KNOWN_BUG("real-routes-dismiss-a-towns-dissent",
                     EXPECT_EQ(network.most_verified(liars, 1, routes + between(abroad, honest, later_by(20))), 0));
}

}  // namespace
}  // namespace founders_test
}  // namespace driftway::attacks
