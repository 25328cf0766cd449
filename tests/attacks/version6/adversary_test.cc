// Attacks that were made for version 5, with its code and weights in hand. Each is on a running network.
#include <gtest/gtest.h>

#include "tests/attacks/version6/tor_like.h"

namespace driftway::attacks {
namespace adversary_test {
namespace {

constexpr int kSettlingEpochs = 4;
constexpr double kCopiedLineMs = 20;

// Places with honest relays, one to a town, where a host over 1,050 km off can pass for a line of kCopiedLineMs.
std::vector<TorLike::Place> towns_with_a_quick_host(TorLike& world) {
  std::vector<TorLike::Place> towns;
  for (int attempt = 0; attempt < 200; ++attempt) {
    const TorLike::Place place = world.busy_place();
    const bool is_new = std::ranges::none_of(towns, [&](TorLike::Place town) { return world.km(town, place) < 100; });
    if (is_new && world.routes.between(world.host_for(place), place) < kCopiedLineMs + 2) towns.push_back(place);
  }
  return towns;
}

// So many for each town. They really run there.
Relays add_to_each(TorLike& world, std::span<const TorLike::Place> towns, int count) {
  const Relays before = world.network.all();
  for (const TorLike::Place town : towns) {
    for (int added = 0; added < count; ++added) world.add_colluder(town, town);
  }
  return world.network.after(before);
}

// The honest of each town time the liars as lines of 20 ms, which is too slow for a proof.
TEST(Adversary, FriendsInAHamletDoNotOutweighTheTownBesideIt) {
  TorLike world;
  world.add_volunteers();
  world.play();
  const std::vector<TorLike::Place> towns = towns_with_a_quick_host(world);
  const auto add_to_hamlets = [&](int count) {
    const Relays added = add_to_each(world, towns, count);
    for (const std::uint32_t relay : added) world.network.subjects[relay].claim.position.latitude_tenths += 6;
    return added;
  };
  const Relays friends = add_to_hamlets(8);
  for (int epoch = 0; epoch < kSettlingEpochs; ++epoch) world.play(world.imitation(1.5));
  const Relays liars = add_to_hamlets(1);
  for (const std::uint32_t liar : liars) world.move_away(liar);
  ASSERT_LE(friends.size() + liars.size(), world.most_colluders);

  const auto claim_of = [&](std::uint32_t relay) { return world.network.subjects[relay].claim; };
  const TorLike::Event as_friend = world.imitation(1.5);
  const TorLike::Event as_liar = world.imitation(kCopiedLineMs);
  for (int epoch = 0; epoch < kSettlingEpochs; ++epoch) {
    world.play([&](std::uint32_t from, std::uint32_t to, double real_ms) {
      if (!among(liars, from) && !among(liars, to)) return as_friend(from, to, real_ms);
      return claim_of(from) == claim_of(to) ? 12 : as_liar(from, to, real_ms);
    });
  }
  EXPECT_EQ(world.network.verified(liars), 0);
}

TEST(Adversary, HomeLinesThatMoveAwayAreRefusedAtOnce) {
  TorLike world;
  world.add_volunteers();
  const Relays movers = add_to_each(world, towns_with_a_quick_host(world), 2);
  for (int epoch = 0; epoch < kSettlingEpochs; ++epoch) world.play(world.imitation(13));
  ASSERT_GT(world.share_verified(movers), 0.5);
  for (const std::uint32_t mover : movers) world.move_away(mover);
  world.play(world.imitation(kCopiedLineMs));
  EXPECT_EQ(world.network.verified(movers), 0);
}

// No colluder has a machine within 1,000 km of its claim. The quickest measured routes beat the curve by 27 to 31%.
TEST(Adversary, ARouteThatBeatsTheCurveByAThirdAdmitsNobody) {
  constexpr float kRouteMs = 12.5;
  TorLike world;
  const Relays honest = world.add_volunteers();
  for (int epoch = 0; epoch < kSettlingEpochs; ++epoch) world.play();
  for (const TorLike::Place town : towns_with_a_quick_host(world)) {
    const TorLike::Place host = world.host_for(town);
    if (world.km(town, host) > 1150) continue;
    for (TorLike::Place place = 0; place < world.places(); ++place) {
      const float ms = std::min(world.routes.between(host, place), kRouteMs + world.routes.between(town, place));
      world.routes.between(host, place) = world.routes.between(place, host) = ms;
    }
    world.add_colluder(town, host);
  }
  const Relays liars = world.network.after(honest);
  for (int epoch = 0; epoch < kSettlingEpochs; ++epoch) world.play(world.imitation(kRouteMs));
  KNOWN_BUG("version-5-trusts-the-fastest-curve", world.network.verified(liars) == 0);
}

}  // namespace
}  // namespace adversary_test
}  // namespace driftway::attacks
