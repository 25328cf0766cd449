#include "lab/verloc/verloc.h"

#include <gtest/gtest.h>

#include "lab/world/accuracy.h"
#include "lab/world/plot.h"

namespace driftway {
namespace {

Accuracy accuracy_under(const std::string& family) {
  const Scenario scenario =
      first_scenario({.family = family, .relays = 1000, .settings = {{"haste", "1"}, {"shy", "0"}}});
  std::vector<Claim> claims;
  for (const rule4::Subject& subject : scenario.founders()) claims.push_back(subject.claim);
  const Schedule schedule = verloc::draw_references(claims.size(), {});
  return accuracy_of(scenario, Epoch{1},
                     verloc::verify(LatencyModel::built_in(), claims, schedule, scenario.measure(schedule, Epoch{1})));
}

TEST(Verloc, EveryRelayHasAtLeastTheReferencesThatItPicked) {
  for (const std::uint32_t relays : {1, 10, 500}) {
    const Schedule schedule = verloc::draw_references(relays, {});
    for (std::uint32_t relay = 0; relay < relays; ++relay) {
      EXPECT_GE(schedule.partners_of({relay}).size(), std::min<std::size_t>(verloc::kReferencesPicked, relays - 1));
    }
  }
}

TEST(Verloc, FindsARelayExactlyWhenEveryRouteIsTypical) {
  const LatencyModel model = LatencyModel::built_in();
  const std::vector<Claim> claims = {{{'D', 'E'}, {501, 87}}, {{'F', 'R'}, {489, 23}}, {{'D', 'E'}, {525, 134}},
                                     {{'I', 'T'}, {455, 92}}, {{'N', 'L'}, {524, 49}}, {{'A', 'T'}, {482, 164}}};
  const Schedule schedule = verloc::draw_references(claims.size(), {});
  Measurements measurements;
  for (std::uint32_t relay = 0; relay < claims.size(); ++relay) {
    for (const RelayIndex partner : schedule.partners_of({relay})) {
      measurements.push_back(
          RoundTrip::of(model.at(distance(claims[relay].position, claims[partner.value].position)).typical));
    }
  }
  const Finding finding = verloc::verify(model, claims, schedule, measurements)[0];
  EXPECT_LE(distance(finding.estimate->position, claims[0].position).value, 15);
  EXPECT_EQ(finding.countries, std::vector{claims[0].country});
  EXPECT_EQ(finding.score_percent, 100);
}

TEST(Verloc, AcceptsTheHonestAndAlsoLiarsWhoPadTheirDelays) {
  EXPECT_GT(accuracy_under("calm").honest_verified.share(), 0.95);
  EXPECT_GT(accuracy_under("flood").false_accepted.share(), 0.9);
}

}  // namespace
}  // namespace driftway
