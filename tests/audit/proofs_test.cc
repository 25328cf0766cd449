// The two theorems of journal/proven-tier.md, against the best that we know colluders to do.
#include "frozen/rule4/proofs.h"

#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::rule4 {
namespace proofs_test {
namespace {

// The chances are SciPy's, for the sum of two binomial counts.
TEST(Proofs3, ThresholdsAreThoseOfTheExactLaw) {
  EXPECT_EQ(unlikely_count(1350, 5, 9000, 2000), 7);  // 7 or more have a chance of 0.00048, and 8 of 0.000069.
  EXPECT_EQ(unlikely_count(1350, 5, 9000, 2100), 8);
  EXPECT_EQ(unlikely_count(1350, 17, 3600, 890), 24);  // 0.00111, and 25 of 0.00046.
  EXPECT_EQ(unlikely_count(1350, 17, 3600, 910), 25);
}

TEST(Proofs3, NoCountIsEnoughWhereAllThePoolMayCollude) {
  EXPECT_GT(unlikely_count(150, 17, 150, 100), kMostPartners);
  EXPECT_GT(unlikely_count(0, 17, 0, 100), kMostPartners);
}

// What the jurors alone say, whether or not the rest of the rule verifies the relays.
std::ptrdiff_t pass_their_juries(const Network& network, Relays relays) {
  const Evidence evidence(network.model, network.subjects, network.drawn, network.measure());
  const Proofs proofs(evidence, network.drawn);
  return std::ranges::count_if(relays, [&](std::uint32_t relay) { return proofs.is_proven(relay); });
}

TEST(Proofs3, ACrowdedCentreIsProvenAndARemoteTownIsNot) {
  Network network;
  const Relays centre = network.founders(1000, kFrankfurt);
  network.run();
  EXPECT_GT(network.proven(centre), 900);
  EXPECT_EQ(network.proven(network.in(kReykjavik)), 0);
}

// Every route is as fast as the theorem allows, and the hosts lie all round the claim. All jurors are in Frankfurt.
TEST(Proofs3, NoHonestJurorRulesOutAHostJustBeyondTheCircle) {
  for (const Claim& claim : {kFrankfurt, kLuxembourg, kZurich, kBerlin, kLondon}) {
    Network network(0, {0, 0});
    network.founders(300, kFrankfurt);
    const Relays liars = network.add(50, claim);
    network.drawn = {.jury_pool = 300};
    for (const std::uint32_t liar : liars) {
      for (std::uint32_t juror = 0; juror < 40; ++juror) network.drawn.jurors.push_back({liar, juror});
    }
    network.drawn.schedule = schedule_of(network.size(), network.drawn.jurors);
    const auto passing_from = [&](std::int32_t km) {
      std::vector<Position> hosts;
      for (Position host{300, 0}; host.latitude_tenths < 700; ++host.latitude_tenths) {
        for (host.longitude_tenths = -200; host.longitude_tenths < 350; ++host.longitude_tenths) {
          if (distance(host, claim.position).value == km) hosts.push_back(host);
        }
      }
      for (std::size_t next = 0; const std::uint32_t liar : liars)
        network.machines[liar].site = hosts.at(next++ * hosts.size() / liars.size());
      return pass_their_juries(network, liars);
    };
    EXPECT_EQ(passing_from(1001), 0) << claim.country.text();
    EXPECT_GT(passing_from(950), 0) << claim.country.text();
  }
}

// All the colluders are in every liar's jury pool, and all vouch. The theorem expects at most 3 of these 6,000 tries.
TEST(Proofs3, TheBestPlacedColludersRarelyReachTheThreshold) {
  Network network;
  network.founders(700, kFrankfurt);
  const Relays liars = network.liars(300, kFrankfurt, kMadrid);
  std::ptrdiff_t proven = 0;
  for (int beacon = 0; beacon < 20; ++beacon) {
    network.drawn = draw(network.subjects, hash_of("beacon", beacon));
    proven += pass_their_juries(network, liars);
  }
  EXPECT_LE(proven, 8);
}

}  // namespace
}  // namespace proofs_test
}  // namespace driftway::rule4
