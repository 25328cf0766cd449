// Whole nodes die together, as when a provider drops its relays.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace loss_test {
namespace {

// Each node has 5% of the relays, and 15% collude.
Shape twenty_nodes() {
  return {.honest_nodes = 17, .honest_relays = 51, .colluding_nodes = 3, .colluding_relays = 9, .seats = 40};
}

TrickMix lying_colluders() {
  return {{Trick::kEquivocate, Trick::kTwoReports, Trick::kFalseDealings, Trick::kDropCountry}};
}

void lose(Scene& scene, Host nodes) {
  for (Host host = 0; host < nodes; ++host) scene.faults.kill(scene.node(host), kUntilHealed);
}

bool is_dead(Scene& scene, const PublicKey& key) {
  return std::ranges::any_of(scene.simulation.machines,
                             [&](const Machine& each) { return !each.is_up() && each.hosts(key); });
}

std::ptrdiff_t dead_seats(Scene& scene) {
  return std::ranges::count_if(scene.state().committee, [&](const Entry& seat) { return is_dead(scene, seat.key); });
}

// No log goes on with over f seats dead, and about one draw in a hundred gives these five nodes so many of 40. Any
// change of a block's bytes is another draw, so such a one is passed over.
std::unique_ptr<Scene> after_losing_a_quarter(const std::function<void(Scene&)>& before) {
  for (const std::uint64_t seed : {1, 2}) {
    auto scene = std::make_unique<Scene>(twenty_nodes(), lying_colluders(), seed);
    before(*scene);
    const Context& context = *scene->simulation.reference.open().context;
    const auto seats_left = std::ranges::count_if(context.next_keys, [&](const PublicKey& key) {
      return std::ranges::none_of(scene->simulation.machines,
                                  [&](const Machine& each) { return each.host < 5 && each.hosts(key); });
    });
    if (std::cmp_less(seats_left, context.thresholds.quorum())) continue;
    lose(*scene, 5);
    return scene;
  }
  throw Error("two draws in a row gave a quarter of the relays over a third of the seats");
}

void expect_a_verdict_on_the_survivors(Scene& scene) {
  scene.run_epochs(1);
  const auto verdict = scene.node(16).disk.load<Verdict>(Table::kVerdict, scene.open_epoch() - 1).value();
  EXPECT_TRUE(verdict.complete);
  const Context& context = *scene.last_sealed().context;
  int untimed = 0;
  for (Host host = 5; host < 17; ++host) {
    for (const HostedRelay& relay : scene.node(host).installation.settings.relays) {
      const RelayIndex index = find_relay(context.state.roster, relay.description.id).value();
      // The simulator's rule draws only six partners, and nobody times a relay whose six are all dead.
      const bool is_timed = std::ranges::any_of(context.schedule.partners_of(index), [&](RelayIndex partner) {
        return !is_dead(scene, context.state.roster[partner.value].entry.key);
      });
      EXPECT_EQ(verdict.findings.at(index.value).status == Status::kVerified, is_timed);
      untimed += is_timed ? 0 : 1;
    }
  }
  EXPECT_LE(untimed, 1);
}

TEST(AQuarterLost, InMidTermLeavesVerdictsAndANextCommitteeOfTheLiving) {
  const auto drawn = after_losing_a_quarter([](Scene& scene) { scene.run_epochs(4); });
  Scene& scene = *drawn;
  ASSERT_GT(dead_seats(scene), 0);
  for (int epoch = 0; epoch < 2; ++epoch) expect_a_verdict_on_the_survivors(scene);
  EXPECT_EQ(dead_seats(scene), 0);
  expect_a_verdict_on_the_survivors(scene);
}

// The next committee has been drawn by then, and must serve its term with the dead.
TEST(AQuarterLost, JustBeforeAHandoverLeavesVerdictsAndTheCommitteeAfterOfTheLiving) {
  const auto drawn = after_losing_a_quarter([](Scene& scene) {
    scene.run_epochs(2);
    scene.run_to_close(Time{-100});
  });
  Scene& scene = *drawn;
  scene.run_epochs(1);
  ASSERT_GT(dead_seats(scene), 0);
  for (int epoch = 0; epoch < 3; ++epoch) expect_a_verdict_on_the_survivors(scene);
  EXPECT_EQ(dead_seats(scene), 0);
}

TEST(TwoFifthsLost, PauseTheLogUntilTwoMinutesAfterTheirReturnAtMost) {
  Scene scene(twenty_nodes(), {{Trick::kStall}});
  scene.run_epochs(2);
  lose(scene, 8);
  const Epoch paused = scene.open_epoch();
  scene.simulation.run_for(Seconds{3600});
  ASSERT_EQ(scene.open_epoch(), paused);
  scene.heal_and_recover();
}

}  // namespace
}  // namespace loss_test
}  // namespace driftway::sim
