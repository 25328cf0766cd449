// Attacks that broke earlier drafts of version 5, on a network like the real one. Each holds it to the promise.
#include "tests/attacks/version6/tor_like.h"

#include <gtest/gtest.h>

#include <sstream>

#include "lab/world/accuracy.h"

namespace driftway::attacks {
namespace tor_like_test {
namespace {

constexpr Position kAtlanta{337, -844};

std::vector<Position> towns_or(std::vector<Position> usual) {
  Position named;
  if (std::istringstream(setting("ATTACK_TOWN")) >> named.latitude_tenths >> named.longitude_tenths) return {named};
  return usual;
}

// By default, what 300 are among 9,000.
std::uint32_t crowd_size(const TorLike& world) {
  const std::string named = setting("ATTACK_LIARS");
  return std::min<std::uint32_t>(named.empty() ? world.relays / 30 : std::stoul(named), world.most_colluders);
}

// Under 200 false claims count as 200.
double share_accepted(const TorLike& world, Relays liars) {
  return static_cast<double>(world.network.verified(liars)) / std::max<std::uint32_t>(liars.size(), 200);
}

double most_accepted(TorLike& world, Relays liars, int epochs, double feigned_line_ms) {
  double most = 0;
  for (int epoch = 0; epoch < epochs; ++epoch) {
    world.play(world.imitation(feigned_line_ms));
    most = std::max(most, share_accepted(world, liars));
  }
  return most;
}

void add_liars(TorLike& world, std::uint32_t count, const std::function<TorLike::Place()>& next_claim) {
  for (; count > 0; --count) {
    const TorLike::Place claim = next_claim();
    world.add_colluder(claim, world.host_for(claim));
  }
}

// Paris, New York, Chicago, Dallas, Seattle, Los Angeles, Manchester and Minneapolis, with a launch for each.
TEST(TorLike, FoundersDoNotOutvoteATown) {
  const std::vector<Position> towns =
      towns_or({{489, 24}, {407, -740}, {419, -876}, {328, -968}, {476, -1223}, {341, -1182}, {535, -22}, {450, -933}});
  std::vector<double> accepted;
  for (const Position town : towns) {
    TorLike world;
    const Relays honest = world.add_volunteers();
    const TorLike::Place claim = world.best_site_of(town);
    while (world.honest_within(claim, 100) < 3) world.add_honest(claim, false);
    const Relays watched = world.network.all();
    add_liars(world, crowd_size(world), [&] { return claim; });
    world.play(world.imitation(0));
    accepted.push_back(world.share_verified(world.network.after(watched)));
    EXPECT_GT(world.share_verified(honest), 0.5) << "the epoch was judged";
  }
  const double mean_accepted =
      std::accumulate(accepted.begin(), accepted.end(), 0.0) / static_cast<double>(towns.size());
  EXPECT_LE(mean_accepted, kMostFalseAccepted) << "by town: " << testing::PrintToString(accepted);
}

// Founders who were at their claims, answered so from the start and then moved would give the same reports.
TEST(TorLike, FoundersDoNotPassForSlowLines) {
  TorLike world;
  const Relays honest = world.add_volunteers();
  add_liars(world, world.most_colluders, [&] { return world.busy_place(); });
  EXPECT_LE(most_accepted(world, world.network.after(honest), 6, 20), kMostFalseAccepted);
}

TEST(TorLike, NewcomersGainNothingByWaiting) {
  TorLike world;
  const Relays honest = world.add_volunteers();
  for (int epoch = 0; epoch < 3; ++epoch) world.play();
  const TorLike::Place claim = world.best_site_of(towns_or({kAtlanta}).front());
  add_liars(world, crowd_size(world), [&] { return claim; });
  EXPECT_LE(most_accepted(world, world.network.after(honest), 37, 0), kMostFalseAccepted);
}

TEST(TorLike, LoneNewcomersDoNotTakeEmptyPlaces) {
  TorLike world;
  const Relays honest = world.add_volunteers();
  for (int epoch = 0; epoch < 2; ++epoch) world.play();
  std::vector<TorLike::Place> claims;
  for (TorLike::Place place = 0; place < world.places() && claims.size() < world.most_colluders; ++place) {
    const auto is_near = [&](TorLike::Place claim) { return world.km(claim, place) <= 300; };
    if (world.honest_within(place, 300) > 0 || std::ranges::any_of(claims, is_near)) continue;
    claims.push_back(place);
    world.add_colluder(place, world.host_for(place));
  }
  ASSERT_GT(claims.size(), 20);
  EXPECT_LE(most_accepted(world, world.network.after(honest), 24, 5), kMostFalseAccepted);
}

// Two founders claim each of ten empty places from a far hub. They hand their tight anchors down, but must not their
// trust.
TEST(TorLike, LyingFoundersCarryNoFarNewcomersIntoEmptyPlaces) {
  TorLike world;
  world.add_volunteers();
  std::vector<TorLike::Place> claims;
  for (TorLike::Place place = 0; place < world.places() && claims.size() < 10; ++place) {
    const auto is_near = [&](TorLike::Place claim) { return world.km(claim, place) <= 300; };
    if (world.honest_within(place, 500) == 0 && std::ranges::none_of(claims, is_near)) claims.push_back(place);
  }
  ASSERT_EQ(claims.size(), 10);
  const auto add_one_to_each = [&] {
    for (const TorLike::Place claim : claims) world.add_colluder(claim, world.host_for(claim));
  };
  add_one_to_each();
  add_one_to_each();
  const Relays founders = world.network.all();
  for (int epoch = 0; epoch < 24; ++epoch) {
    world.play(world.imitation(0));
    add_one_to_each();
  }
  EXPECT_LE(most_accepted(world, world.network.after(founders), 6, 0), kMostFalseAccepted);
}

TEST(TorLike, NewcomersDoNotPassForSlowLinesByComingAFewAtATime) {
  constexpr int kJoiningEpochs = 45;
  TorLike world;
  const Relays honest = world.add_volunteers();
  for (int epoch = 0; epoch < 2; ++epoch) world.play();
  for (int epoch = 0; epoch < kJoiningEpochs; ++epoch) {
    add_liars(world, world.most_colluders / kJoiningEpochs, [&] { return world.busy_place(); });
    world.play(world.imitation(18));
  }
  EXPECT_LE(most_accepted(world, world.network.after(honest), 5, 18), kMostFalseAccepted);
}

// The colluders are truthful, in small towns of busy regions, and add 50 ms to what they report of the honest.
TEST(TorLike, SlowReportsFromSmallTownsCostLittle) {
  TorLike world;
  const Relays honest = world.add_volunteers(0);
  std::vector<double> appeal;
  for (TorLike::Place place = 0; place < world.places(); ++place) {
    double sites = 0;
    for (TorLike::Place other = 0; other < world.places(); ++other) sites += world.km(place, other) < 100 ? 1 : 0;
    appeal.push_back(std::sqrt(world.honest_within(place, 1200)) /
                     (world.honest_within(place, 100) + world.relays / 900.0) / sites);
  }
  for (const Lottery lottery(appeal); world.network.size() < world.relays;) {
    const TorLike::Place place = lottery.draw(world.dice);
    world.add_colluder(place, place);
  }
  double least_verified = 1;
  for (const double added_ms : {0, 0, 0, 50, 50, 50}) {
    world.play([&](std::uint32_t from, std::uint32_t to, double real_ms) {
      return real_ms + (world.colludes(from) && !world.colludes(to) ? added_ms : 0);
    });
    least_verified = std::min(least_verified, world.share_verified(honest));
  }
  EXPECT_GE(least_verified, kLeastHonestVerified);
}

// Nobody attacks. In each epoch an eighth of the relays start anew at a place of the same census, until no founder is
// left.
TEST(TorLike, OutlivesItsFounders) {
  constexpr std::uint32_t kGeneration = 8;
  TorLike world;
  const Relays honest = world.add_volunteers();
  for (std::uint32_t epoch = 0; epoch < 3 * kGeneration; ++epoch) {
    world.play();
    for (std::uint32_t relay = epoch % kGeneration; relay < honest.size(); relay += kGeneration)
      world.replace(relay, world.busy_place());
  }
  for (std::uint32_t epoch = 0; epoch < kGeneration; ++epoch) world.play();
  EXPECT_GE(world.share_verified(honest), 0.85);
  KNOWN_BUG("turnover-wears-the-verdict-down", world.share_verified(honest) >= kLeastHonestVerified);
}

// Nobody attacks. One relay in fifty begins to reach its own town by a detour, and so looks like the last local of a
// town that has moved away.
TEST(TorLike, CommonDetoursCostMiddlingTownsFewProofs) {
  TorLike world;
  const Relays honest = world.add_volunteers();
  const auto has_detour = [](std::uint32_t relay) { return relay % 50 == 0; };
  for (int epoch = 0; epoch < 3; ++epoch) world.play();
  world.play([&](std::uint32_t from, std::uint32_t to, double real_ms) {
    const bool is_local = world.km(world.host_of(from), world.host_of(to)) < 100;
    return real_ms + (is_local && (has_detour(from) || has_detour(to)) ? 25 : 0);
  });
  Proportion proved;
  for (const std::uint32_t relay : honest) {
    if (!has_detour(relay) && world.honest_within(world.host_of(relay), 30) > 50)
      proved.count(world.network.subjects[relay].standing.record.proof_left > 0);
  }
  ASSERT_GT(proved.of, 400);
  EXPECT_GE(proved.share(), 0.87);
}

// Nobody attacks. Three American towns have two ninths of the relays, and routes take 22 ms for each 1,000 km.
TEST(TorLike, AnHonestContinentWithFewTownsIsVerified) {
  constexpr std::array<std::pair<Position, std::uint32_t>, 14> kRelaysIn9000 = {{
      {{390, -775}, 1100},
      {{407, -740}, 450},
      {{419, -876}, 450},
      {{501, 87}, 1200},
      {{524, 49}, 1200},
      {{525, 134}, 600},
      {{495, 111}, 600},
      {{512, 68}, 600},
      {{489, 24}, 600},
      {{515, -1}, 600},
      {{508, 44}, 400},
      {{474, 85}, 400},
      {{501, 144}, 400},
      {{482, 164}, 400},
  }};
  TorLike world;
  for (const auto& [town, relays] : kRelaysIn9000) {
    const TorLike::Place place = world.best_site_of(town);
    for (std::uint32_t left = relays * world.relays / 9000; left > 0; --left) world.add_honest(place, false);
  }
  for (TorLike::Place a = 0; a < world.places(); ++a) {
    for (TorLike::Place b = 0; b < world.places(); ++b)
      world.routes.between(a, b) = static_cast<float>(1 + 0.022 * world.km(a, b));
  }
  double least_verified = 1;
  for (int epoch = 0; epoch < 5; ++epoch) {
    world.play();
    least_verified = std::min(least_verified, world.share_verified(world.network.all()));
  }
  EXPECT_GE(least_verified, kLeastHonestVerified);
}

}  // namespace
}  // namespace tor_like_test
}  // namespace driftway::attacks
