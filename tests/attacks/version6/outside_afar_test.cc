// Attacks from journal/rule-5-attacked.md that the proof must stop by itself, so none of these depends on the weights.
#include <gtest/gtest.h>

#include "frozen/rule5/inherit.h"
#include "rule/inherit.h"
#include "tests/attacks/version4.h"
#include "tests/attacks/version6/tor_like.h"

namespace driftway::attacks {
namespace outside_afar_test {
namespace {

constexpr int kSettlingEpochs = 5;

// No honest relay is there.
Claim north_of_montreal(int km) {
  const auto [latitude, longitude] = kMontreal.position;
  return {kMontreal.country, {static_cast<std::int16_t>(latitude + km * 9 / 100), longitude}};
}

std::ptrdiff_t proved(const Network& network, Relays relays) {
  return std::ranges::count_if(relays, [&](auto relay) { return network.subjects[relay].standing.record.proof_left; });
}

// Colluders on one machine in Montreal claim the town, and then each place in turn. They report no distance at all.
std::ptrdiff_t proved_at_the_end_of(std::initializer_list<int> places_km) {
  Network network(12);
  const Relays honest = network.all();
  Relays last = network.escorts(10, kMontreal);
  for (const int km : places_km) {
    last = network.hide(network.add(4, north_of_montreal(km)), kMontreal);
    network.run(kSettlingEpochs, inside(network.after(honest), exactly(Microseconds{100})));
  }
  return proved(network, last);
}

TEST(Adversary, SteppingStonesCarryNoFirstProofFarFromTheirMachine) {
  ASSERT_GT(proved_at_the_end_of({120, 240}), 0);
  EXPECT_EQ(proved_at_the_end_of({270, 540, 800}), 0);
  EXPECT_EQ(proved_at_the_end_of({130, 260, 390, 480, 540, 580}), 0);
}

// Version 4 verifies a lie of 440 km. The liars are each other's only neighbours, and so set their own anchors.
TEST(Adversary, TheSwitchAnchorsNobodyWhereItsOperatorHadNoMachine) {
  constexpr Claim kMunich{{'D', 'E'}, {481, 116}};
  NetworkOf<Version4> before(12);
  before.run();
  const Relays liars = before.hide(before.add(4, kMunich), kLuxembourg);
  before.run(2 * kSettlingEpochs);
  ASSERT_GT(before.verified(liars), 0);
  const std::vector<rule6::Subject> after = rule6::inherited(rule5::inherited(before.subjects));
  const auto holds_the_machine = [&](std::uint32_t relay) {
    const std::optional<rule6::Anchor>& anchor = after[relay].standing.record.anchor;
    return !anchor || distance(anchor->centre, kLuxembourg.position).value <= anchor->radius_km;
  };
  KNOWN_BUG("the-switch-anchors-small-lies", std::ranges::all_of(liars, holds_the_machine));
}

// True witnesses in every American town, two and `percent` of its honest, find their neighbours 45 ms away.
std::ptrdiff_t percent_of_americans_proved(std::size_t percent) {
  TorLike world;
  const Relays honest = world.add_volunteers(0);
  const auto is_american = [&](std::uint32_t relay) {
    return world.network.subjects[relay].claim.position.longitude_tenths < -300;
  };
  const rule6::Towns towns = rule6::Towns::of(world.network.subjects);
  std::map<std::uint32_t, std::vector<TorLike::Place>> hosts_by_town;
  for (const std::uint32_t relay : honest | std::views::filter(is_american))
    hosts_by_town[towns.town_of[relay]].push_back(world.host_of(relay));
  for (const auto& hosts : hosts_by_town | std::views::values) {
    for (std::size_t left = 2 + (percent * hosts.size() + 50) / 100; left > 0; --left)
      world.add_colluder(hosts.front(), hosts.front());
  }
  EXPECT_LE(world.network.after(honest).size(), world.most_colluders);
  for (const double added_ms : {0, 0, 45, 45}) {
    world.play([&](std::uint32_t from, std::uint32_t to, double real_ms) {
      const double reach_km = world.colludes(from) ? 1500 : world.colludes(to) ? 100 : 0;
      return real_ms + (world.km(world.host_of(from), world.host_of(to)) < reach_km ? added_ms : 0);
    });
  }
  std::ptrdiff_t with_proof = 0;
  for (const std::uint32_t relay : honest | std::views::filter(is_american))
    with_proof += proved(world.network, {relay, relay + 1});
  return 100 * with_proof / std::ranges::count_if(honest, is_american);
}

TEST(Adversary, TwoDissentersInEachTownDoNotRefuseAContinent) {
  const std::ptrdiff_t percent = percent_of_americans_proved(0);
  EXPECT_GT(percent, 70);
  EXPECT_GT(percent, 65) << "the known bug has grown";
}

TEST(Adversary, DissentersWhoHalveEachTownDoNotRefuseAContinent) {
  KNOWN_BUG("version-5-refuses-a-halved-continent", percent_of_americans_proved(50) > 70);
}

}  // namespace
}  // namespace outside_afar_test
}  // namespace driftway::attacks
