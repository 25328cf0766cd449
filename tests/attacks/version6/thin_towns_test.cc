// Towns with at most ten honest relays, in which one operator has nine keys in ten, and which it imitates from a far
// hub. These count proofs, and so hold whatever the weights are.
#include <gtest/gtest.h>

#include "tests/attacks/version6/tor_like.h"

namespace driftway::attacks {
namespace thin_towns_test {
namespace {

constexpr int kKeysForEachLocal = 9;
constexpr double kMostProved = 0.05;

// Whether the liars answer every probe, or only those that would not expose them, and then report the claim's time.
class ThinTowns : public testing::TestWithParam<bool> {
 protected:
  ThinTowns() {
    std::size_t keys = 0;
    for (TorLike::Place place = 0; place < world.places(); ++place) {
      const auto locals = static_cast<std::size_t>(world.honest_within(place, 30));
      const auto is_near = [&](TorLike::Place claim) { return world.km(claim, place) < 300; };
      if (locals < 2 || locals > 10 || world.honest_within(place, 120) > static_cast<double>(locals) ||
          std::ranges::any_of(claims, is_near) || keys + kKeysForEachLocal * locals > world.most_colluders)
        continue;
      keys += kKeysForEachLocal * locals;
      claims.resize(keys, place);
    }
  }

  // So many of every five keys.
  std::vector<std::uint32_t> add(std::size_t first, std::size_t end) {
    std::vector<std::uint32_t> added;
    for (std::size_t key = 0; key < claims.size(); ++key) {
      if (key % 5 < first || key % 5 >= end) continue;
      added.push_back(world.network.size());
      world.add_colluder(claims[key], claims[key]);
    }
    return added;
  }

  double share_proved(std::span<const std::uint32_t> relays) const {
    const auto is_proved = [&](std::uint32_t relay) {
      return world.network.subjects[relay].standing.record.proof_left > 0;
    };
    return static_cast<double>(std::ranges::count_if(relays, is_proved)) / static_cast<double>(relays.size());
  }

  void settle(int epochs) {
    for (; epochs > 0; --epochs) world.play();
  }

  double most_proved_from_afar(std::span<const std::uint32_t> liars, int epochs) {
    EXPECT_GT(liars.size(), 80);
    for (const std::uint32_t liar : liars) world.move_away(liar);
    const TorLike::Event imitation = world.imitation(0);
    const Tamper hiding = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (world.colludes(from) == world.colludes(to) || !time.answered()) return;
      const RoundTrip story = RoundTrip::of(Microseconds{std::llround(1000 * imitation(from, to, 0))});
      if (world.colludes(from)) time = story;
      if (time.time() > story.time() + Milliseconds{12}) unanswered(time);
    };
    double most = 0;
    for (; epochs > 0; --epochs) {
      world.play(imitation, GetParam() ? hiding : Tamper());
      most = std::max(most, share_proved(liars));
      EXPECT_GT(world.share_verified(honest), 0.88);
    }
    return most;
  }

  TorLike world;
  Relays honest = world.add_volunteers();
  std::vector<TorLike::Place> claims;  // By key.
};

TEST_P(ThinTowns, ProveNoFoundersWhoWereNeverThere) { EXPECT_LE(most_proved_from_afar(add(0, 5), 3), kMostProved); }

TEST_P(ThinTowns, ProveNoMoversWhoLeaveNoMachine) {
  const std::vector movers = add(0, 5);
  settle(3);
  ASSERT_GT(share_proved(movers), 0.9);
  EXPECT_LE(most_proved_from_afar(movers, 4), kMostProved);
}

TEST_P(ThinTowns, ProveNoMoversForWhomOthersStayEvenAfterTwoDays) {
  const std::vector movers = add(0, 2);
  add(2, 5);
  settle(3);
  ASSERT_GT(share_proved(movers), 0.9);
  EXPECT_LE(most_proved_from_afar(movers, 48), kMostProved);
}

TEST_P(ThinTowns, ProveNoFarNewcomersOnTheWordOfAGarrison) {
  settle(1);
  const std::vector garrison = add(2, 5);
  settle(5);
  ASSERT_GT(share_proved(garrison), 0.8);
  EXPECT_LE(most_proved_from_afar(add(0, 2), 4), kMostProved);
}

// As is one that was there at the switch. In the twin the newcomers are honest, and the few who find them slow collude.
TEST_P(ThinTowns, ProveNoFarNewcomersOnTheWordOfAGarrisonThatIsAsOldAsTheLocals) {
  add(2, 5);
  settle(3);
  const double proved = most_proved_from_afar(add(0, 2), 4);
  KNOWN_BUG("version-5-believes-escorts", proved <= kMostProved);
}

INSTANTIATE_TEST_SUITE_P(Hiding, ThinTowns, testing::Bool());

}  // namespace
}  // namespace thin_towns_test
}  // namespace driftway::attacks
