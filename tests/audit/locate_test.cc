// The estimate of where a relay is, and the countries that it leaves possible.
#include <gmock/gmock.h>

#include "frozen/locate/locate_region.h"
#include "geo/zone_map.h"
#include "tests/audit/network.h"

namespace driftway::rule4 {
namespace locate_test {
namespace {

using testing::Contains;
using testing::Not;

struct Locate : testing::Test {
  void expect_covered(std::uint32_t relay, const Claim& truth) const {
    const Finding& finding = network.last.findings[relay];
    const Estimate estimate = finding.estimate.value();
    EXPECT_LE(distance(estimate.position, truth.position).value, estimate.radius_km);
    const bool may_be_anywhere = finding.status == Status::kVerified && finding.basis < Basis::kOtherPlaces;
    if (may_be_anywhere && finding.countries.empty()) return;
    EXPECT_THAT(finding.countries, Contains(truth.country));
  }

  Network network{30, Network::kScattered};
};

TEST_F(Locate, FindsHonestRelaysWithShortLists) {
  network.run();
  for (const std::uint32_t relay : network.all()) {
    const Finding& finding = network.last.findings[relay];
    expect_covered(relay, network.subjects[relay].claim);
    EXPECT_LE(distance(finding.estimate.value().position, network.machines[relay].site).value, 25);
    EXPECT_TRUE(finding.basis < Basis::kOtherPlaces || finding.countries.size() <= 6);
  }
  EXPECT_GE(network.finding(network.in(kFrankfurt)).basis, Basis::kOtherPlaces);
  EXPECT_THAT(network.finding(network.in(kReykjavik)).countries, testing::IsEmpty());
}

TEST_F(Locate, DoesNotFollowAFalseClaim) {
  const Relays relay = network.add(1, kLisbon);
  network.machines.back().site = kMadrid.position;
  network.run();
  EXPECT_LE(distance(network.finding(relay).estimate.value().position, kMadrid.position).value, 25);
}

TEST_F(Locate, CoversARelayWithNoNeighbour) {
  const Claim prague{{'C', 'Z'}, {501, 144}};
  const Relays relay = network.add(1, prague);
  network.run();
  expect_covered(relay.front(), prague);
  EXPECT_THAT(network.finding(relay).countries, Not(Contains(kMadrid.country)));
}

TEST_F(Locate, DelayCannotTakeALiarsTrueCountryOffItsList) {
  const Relays liar = network.hide(network.add(1, kReykjavik), kFrankfurt);
  network.run();
  expect_covered(liar.front(), kFrankfurt);
}

// The first relay has no report of its own to contradict them.
TEST_F(Locate, WitnessesWhoReportImpossibleSpeedMoveNobody) {
  const Some liars = every(7, {1, network.size()});
  network.run(1, reports(liars, anybody(), exactly(Microseconds{50})) + reports(Relays(0, 1), anybody(), unasked));
  for (const std::uint32_t relay : network.all()) {
    if (!liars.has(relay)) expect_covered(relay, network.subjects[relay].claim);
  }
}

TEST_F(Locate, RulesNothingOutForARelayThatIsSilentOrVerySlow) {
  const Relays silent = network.founders(1, kFrankfurt);
  const Relays slow = network.founders(1, kReykjavik);
  network.run(1, reports(anybody(), silent, unanswered) + reports(anybody(), slow, exactly(Milliseconds{1300})));
  EXPECT_FALSE(network.finding(silent).estimate);
  EXPECT_TRUE(network.finding(silent).countries.empty());
  EXPECT_EQ(network.finding(slow).estimate.value().radius_km, kFarthest.value);
  EXPECT_EQ(network.finding(slow).countries, all_countries());
}

TEST_F(Locate, WorksAcrossTheAntimeridian) {
  const Claim east{{'F', 'J'}, {-168, -1799}};
  network.founders(20, {east.country, {-168, 1799}});
  const Relays relay = network.add(1, east);
  network.run();
  expect_covered(relay.front(), east);
  EXPECT_LT(network.finding(relay).estimate.value().radius_km, 300);
}

}  // namespace
}  // namespace locate_test
}  // namespace driftway::rule4
