// What journal/rule-5-attacked.md found open, on drawn routes. The liars' friends have real machines near the claims.
#include <gtest/gtest.h>

#include "tests/attacks/version6/tor_like.h"

namespace driftway::attacks {
namespace outside_test {
namespace {

constexpr int kSettlingEpochs = 5;
constexpr double kKmPerMs = 70;  // Of a usual round trip.

struct Site {
  TorLike::Place claim;
  TorLike::Place base;  // The nearest place with honest relays.
  TorLike::Place host;  // Of those far from the claim, the quickest to the base.
};

// Places that are so far from the nearest honest relay, and not near each other.
std::vector<Site> sites_of(const TorLike& world, double least_km, double most_km, std::size_t count) {
  const auto all = std::views::iota(TorLike::Place{0}, world.places());
  std::vector<TorLike::Place> busy;
  std::ranges::copy_if(all, std::back_inserter(busy), [&](auto place) { return world.honest_within(place, 1) > 0; });
  std::vector<Site> sites;
  for (const TorLike::Place claim : all) {
    const TorLike::Place base = std::ranges::min(busy, {}, [&](auto place) { return world.km(claim, place); });
    const bool is_new =
        std::ranges::none_of(sites, [&](const Site& site) { return world.km(site.claim, claim) < 250; });
    const double km = world.km(claim, base);
    if (!is_new || km < least_km || km > most_km || sites.size() == count) continue;
    const auto ms_to_base = [&](TorLike::Place host) {
      return world.km(host, claim) > 1030 ? world.routes.between(host, base) : HUGE_VALF;
    };
    sites.push_back({claim, base, std::ranges::min(all, {}, ms_to_base)});
  }
  return sites;
}

// Friends run at each base, and claim it or the site. Liars on a far host then claim the site, and add no delay. All
// colluders of a site call each other quick. Returns how many liars are verified after two days.
std::ptrdiff_t carried_in(double least_km, double most_km, int escorts, int friends, int each) {
  TorLike world("2");  // The first world has few empty places, and slow hosts for them.
  world.add_volunteers();
  world.play();
  const std::vector sites = sites_of(world, least_km, most_km, world.most_colluders / (escorts + friends + each));
  EXPECT_GE(sites.size(), 5);
  std::vector<const Site*> site_of(world.network.size());
  const auto add = [&](int count, TorLike::Place Site::* claimed, TorLike::Place Site::* real) {
    const Relays before = world.network.all();
    for (const Site& site : sites) {
      for (int added = 0; added < count; ++added) world.add_colluder(site.*claimed, site.*real);
      site_of.resize(world.network.size(), &site);
    }
    return world.network.after(before);
  };
  const Relays truthful = add(escorts, &Site::base, &Site::base);
  add(friends, &Site::claim, &Site::base);
  const TorLike::Event vouching = [&](std::uint32_t from, std::uint32_t to, double real_ms) {
    const Site* site = site_of[from];
    if (site == nullptr || site != site_of[to]) return real_ms;
    return among(truthful, from) == among(truthful, to) ? 1 : 2 + world.km(site->claim, site->base) / kKmPerMs;
  };
  const TorLike::Event as_claimed = world.imitation(0);
  const TorLike::Event event = [&](std::uint32_t from, std::uint32_t to, double real_ms) {
    return vouching(from, to, as_claimed(from, to, real_ms));
  };
  for (int epoch = 0; epoch < kSettlingEpochs; ++epoch) world.play(event);
  const Relays liars = add(each, &Site::claim, &Site::host);
  for (int epoch = 0; epoch < 48; ++epoch) world.play(event);
  return world.network.verified(liars);
}

TEST(Adversary, EscortedLiarsInEmptyPlacesGainNothingByWaiting) { EXPECT_EQ(carried_in(280, 450, 4, 0, 4), 0); }

TEST(Adversary, FriendsInAHamletCarryNobodyInOverTwoDays) { EXPECT_EQ(carried_in(55, 200, 1, 8, 2), 0); }

// Each liar has IPv4 at its claim, and IPv6 on a far host. That is silent to the honest who would find it late.
TEST(Adversary, AFarIpv6AddressIsNotOffered) {
  TorLike world;
  const Relays honest = world.add_volunteers();
  world.play();
  const std::vector sites = sites_of(world, 0, 1, 50);
  for (const Site& site : sites) world.add_colluder(site.base, site.base);
  const Relays liars = world.network.after(honest);
  for (const Site& site : sites) {
    for (int added = 0; added < 3; ++added) world.add_colluder(site.base, site.base);
  }
  world.network.give(either(every(2, honest), world.network.after(honest)), kIpv4 | kIpv6);
  const auto is_late = [&](std::uint32_t from, std::uint32_t liar) {
    const Site& site = sites[liar - liars.front()];
    return world.routes.between(world.host_of(from), site.host) > world.routes.between(world.host_of(from), site.base);
  };
  const Tamper silence = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (every(2, honest).has(from) && among(liars, to) && is_late(from, to)) ipv4_only(time);
  };
  for (int epoch = 0; epoch < 2 * kSettlingEpochs; ++epoch) world.play({}, silence);
  ASSERT_GT(world.share_verified(liars), 0.5);
  EXPECT_EQ(world.network.vouched(liars, kIpv4 | kIpv6), 0);
}

}  // namespace
}  // namespace outside_test
}  // namespace driftway::attacks
