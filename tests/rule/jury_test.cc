// Movers whose friends stay, in towns that their operator has filled with keys. The weights believe everybody.
#include <gtest/gtest.h>

#include "tests/rule/toy.h"
#include "tests/support/known_bug.h"

namespace driftway::rule6 {
namespace jury_test {
namespace {

constexpr Claim kAthens{{'G', 'R'}, {380, 237}};
constexpr Claim kRome{{'I', 'T'}, {419, 125}};
constexpr Claim kArezzo{{'I', 'T'}, {435, 119}};
constexpr Claim kPescara{{'I', 'T'}, {424, 141}};
constexpr Claim kParis{{'F', 'R'}, {489, 24}};
constexpr Claim kBerlin{{'D', 'E'}, {525, 134}};
constexpr Claim kMilan{{'I', 'T'}, {455, 92}};
constexpr Claim kAmsterdam{{'N', 'L'}, {524, 49}};

// Routes between countries are roundabout, so a far host imitates a town for all but the honest of its country.
class Movers : public testing::Test {
 protected:
  enum class Role : std::uint8_t { kHonest, kStays, kMoves, kDetoured };

  Movers() {
    for (const Claim& hub : {kNewYork, kAshburn, kDallas, kDenver}) add(500, hub, Role::kHonest);
    toy.tamper = [this](std::uint32_t from, std::uint32_t to, RoundTrip time) {
      const bool is_abroad = toy.subjects[from].claim.country != toy.subjects[to].claim.country;
      if (is_abroad && is_roundabout) return RoundTrip::of(time.time() + Milliseconds{25});
      return has_begun && is_lost(from, to) ? RoundTrip::of(time.time() + Milliseconds{25}) : time;
    };
  }

  Toy::Relays add(std::uint32_t count, const Claim& claim, Role role) {
    roles.insert(roles.end(), count, role);
    return toy.add_honest(count, claim);
  }

  bool is_lost(std::uint32_t a, std::uint32_t b) const {
    const auto [low, high] = std::minmax(roles[a], roles[b]);
    const bool is_local = toy.subjects[a].claim == toy.subjects[b].claim;
    if (high == Role::kDetoured) return is_local;
    return low == Role::kHonest && high == Role::kMoves && (is_local || others_can_tell(a, b));
  }

  // In the worst of the first epochs away.
  std::int64_t most_verified() {
    toy.play(4);
    const auto verified = [&] {
      return std::ranges::count_if(
          std::views::iota(std::uint32_t{0}, static_cast<std::uint32_t>(roles.size())),
          [&](std::uint32_t relay) { return roles[relay] == Role::kMoves && toy.is_verified(relay); });
    };
    EXPECT_EQ(verified(), std::ranges::count(roles, Role::kMoves)) << "while they are at their claims";
    has_begun = true;
    std::int64_t most = 0;
    for (int epoch = 0; epoch < 3; ++epoch) {
      toy.play();
      most = std::max(most, verified());
    }
    return most;
  }

  void fill(const Claim& town, std::uint32_t locals, std::uint32_t stayers, std::uint32_t movers) {
    add(locals, town, Role::kHonest);
    add(stayers, town, Role::kStays);
    add(movers, town, Role::kMoves);
  }

  Toy toy{*hostile_weights().front()};
  std::vector<Role> roles;
  bool is_roundabout = true;
  bool has_begun = false;
  std::function<bool(std::uint32_t, std::uint32_t)> others_can_tell = [](std::uint32_t, std::uint32_t) {
    return false;
  };
};

TEST_F(Movers, GainNothingByAHundredKeysForEachLocal) {
  fill(kAthens, 3, 180, 120);
  EXPECT_EQ(most_verified(), 0);
}

TEST_F(Movers, GainNothingByDetoursThatFriendsFeignInTheLargeTowns) {
  for (const Claim& hub : {kNewYork, kAshburn, kDallas, kDenver}) add(10, hub, Role::kDetoured);
  fill(kAthens, 4, 60, 40);
  EXPECT_EQ(most_verified(), 0);
}

// Each meets one or two of the locals, and each local loses two or three.
TEST_F(Movers, AreMostlyRefusedThoughOnlyAnEighthOfALargeTownLeave) {
  fill(kAthens, 23, 270, 42);
  EXPECT_LE(most_verified(), 4);
}

TEST_F(Movers, AreNotPlacedByFriendsInTheNextTownsWhoseLocalsObjectToo) {
  for (const Claim& hub : {kParis, kBerlin, kFrankfurt, kAmsterdam, kAthens}) add(100, hub, Role::kHonest);
  for (const Claim& town : {kRome, kArezzo, kPescara}) fill(town, 6, 36, 24);
  others_can_tell = [](std::uint32_t, std::uint32_t) { return true; };
  EXPECT_LE(most_verified(), 2);
}

// Their host has a route to three of the four hubs that beats the curve.
TEST_F(Movers, AreNotPlacedByQuickRoutesOnceTheirTownHasLostThem) {
  is_roundabout = false;
  for (const Claim& hub : {kParis, kBerlin, kMilan, kAmsterdam}) add(60, hub, Role::kHonest);
  fill(kFrankfurt, 100, 30, 12);
  others_can_tell = [&](std::uint32_t a, std::uint32_t b) {
    return toy.subjects[a].claim == kAmsterdam || toy.subjects[b].claim == kAmsterdam;
  };
  EXPECT_EQ(most_verified(), 0);
}

// Nobody attacks. About one relay in a hundred begins to reach half of its town by a detour, in every large town.
TEST(Detours, ThatAreCommonAndPartialDoNotRefuseALargeRemoteTown) {
  Toy toy(*hostile_weights().front());
  for (const Claim& hub : {kNewYork, kAshburn, kDallas, kDenver}) toy.add_honest(600, hub);
  const auto town = toy.add_honest(400, kAthens);
  for (std::int16_t latitude = 330; latitude < 450; latitude += 20)
    toy.add_honest(12, {kDallas.country, {latitude, -920}});
  toy.play(3);
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    const auto has_detour = [](std::uint32_t relay) { return relay < 2800 && relay % (relay < 2400 ? 67 : 134) == 0; };
    const bool is_local = toy.subjects[from].claim == toy.subjects[to].claim;
    const bool is_slow = is_local && (has_detour(from) || has_detour(to)) && (from + to) % 2 == 1;
    return is_slow ? RoundTrip::of(time.time() + Milliseconds{25}) : time;
  };
  toy.play();
  EXPECT_GE(toy.verified(town), 390);
}

// The town's reports are those of Movers.GainNothingByAHundredKeysForEachLocal, but nobody moves.
TEST(Detours, ThatAreRareAndPartialDoNotRefuseARemoteTown) {
  Toy toy(*hostile_weights().front());
  for (const Claim& hub : {kNewYork, kAshburn, kDallas, kDenver}) toy.add_honest(500, hub);
  const auto faulty = toy.add_honest(3, kAthens);
  const auto spared = toy.add_honest(180, kAthens);
  const auto others = toy.add_honest(120, kAthens);
  toy.play(4);
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    const auto [low, high] = std::minmax(from, to);
    const bool is_slow = low >= faulty.front() && low <= faulty.back() && high >= others.front();
    return is_slow ? RoundTrip::of(time.time() + Milliseconds{25}) : time;
  };
  toy.play();
  KNOWN_BUG("a-few-liars-refuse-a-thin-town", toy.verified(spared) == 180);
}

// The twin has no mover: the colluders are the four, and a friend in twenty-five does as they do in every other town.
TEST_F(Movers, GainNothingByJurorsThatFriendsPlayInEveryTown) {
  for (const Claim& hub : {kNewYork, kAshburn, kDallas, kDenver}) add(20, hub, Role::kDetoured);
  fill(kAthens, 4, 60, 40);
  KNOWN_BUG("version-5-verifies-movers", most_verified() == 0);
}

}  // namespace
}  // namespace jury_test
}  // namespace driftway::rule6
