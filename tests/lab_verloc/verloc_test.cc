#include "lab/verloc/verloc.h"

#include <gtest/gtest.h>

#include "lab/world/accuracy.h"

namespace driftway {
namespace {

Accuracy accuracy_under(const Attack& attack, double colluding_share) {
  const Scenario scenario = Scenario::draw({}, 1000, colluding_share, attack);
  std::vector<Claim> claims;
  for (const Subject& subject : scenario.founders()) claims.push_back(subject.claim);
  const Schedule schedule = verloc::draw_references(claims.size(), {});
  Dice dice{1};
  return accuracy_of(scenario,
                     verloc::verify(LatencyModel::built_in(), claims, schedule, scenario.measure(schedule, dice)));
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
  EXPECT_GT(accuracy_under({}, 0).honest_verified.share(), 0.95);
  EXPECT_GT(accuracy_under(attack_named("flood-iceland"), 0.15).false_accepted.share(), 0.9);
}

}  // namespace
}  // namespace driftway
