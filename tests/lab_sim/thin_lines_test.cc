// That nothing gives up on bytes that are on their way, however thin the line. Times are virtual.
#include "protocol/common/timeouts.h"
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace thin_lines_test {
namespace {

constexpr std::size_t kBytesPerMsInAMbit = 125;

void thin(Machine& node, Scene& scene, std::size_t bytes_per_ms) {
  node.installation.line.bytes_per_ms = bytes_per_ms;
  scene.simulation.fabric.set_line(node.host, node.installation.line);
}

Shape crowd() {
  return {.honest_nodes = 34,
          .honest_relays = 2550,
          .colluding_nodes = 6,
          .colluding_relays = 450,
          .seats = 64,
          .epoch_length = Seconds{600}};
}

Time slowest_seal(Scene& scene, Epoch epoch) {
  Time slowest{};
  for (const Machine* node : scene.simulation.honest_machines()) {
    const WallTime sealed_at = node->disk.load<WallTime>(Table::kSealedAt, epoch).value();
    slowest = std::max(slowest, sealed_at - scene.record(epoch).context->state.closes_at);
  }
  return slowest;
}

TEST(ThinLines, CarryABlockWhoseReportsWereSignedTwice) {
  Scene scene(crowd(), {{Trick::kTwoReports}});
  scene.run_epochs(1);
  for (Machine& node : scene.simulation.machines) thin(node, scene, kBytesPerMsInAMbit / 2);
  scene.run_epochs(1);
  EXPECT_LT(slowest_seal(scene, {1}), Seconds{15});
}

// The colluders spread their seats over many nodes, and so are most of the peers.
TEST(FalseOffers, DoNotKeepMembersFromAskingTheLeader) {
  Scene scene({.honest_nodes = 6,
               .honest_relays = 68,
               .colluding_nodes = 12,
               .colluding_relays = 12,
               .seats = 80,
               .epoch_length = Seconds{240}},
              {{Trick::kTwoReports, Trick::kFalseOffers}});
  scene.run_epochs(1);
  // A colluder who leads hides its block, which costs a view by design. The offers differ in odd and even epochs.
  const Timeouts timeouts(Seconds{240});
  std::array<int, 2> honestly_led{};
  for (int others = 0; honestly_led[0] < 1 || honestly_led[1] < 2 || others < 1;) {
    scene.run_epochs(1);
    const Context& context = *scene.last_sealed().context;
    const std::uint32_t lost = scene.views_led_by_colluders(context.epoch());
    ++(lost == 0 ? honestly_led.at(context.epoch().value % 2) : others);
    EXPECT_LE(scene.decided_in(context.epoch()).value, lost);
    EXPECT_LT(slowest_seal(scene, context.epoch()),
              Seconds{3} + lost * (timeouts.view_timeout({lost}) + timeouts.request));
  }
}

TEST(ThinLines, BringTheDealingsLittleMoreThanOnce) {
  const auto bytes_taken_in = [](std::size_t bytes_per_ms) {
    Scene scene({.honest_nodes = 8, .honest_relays = 64, .seats = 64, .epoch_length = Seconds{60}});
    for (Machine& node : scene.simulation.machines) thin(node, scene, bytes_per_ms);
    scene.simulation.disturb(kUntilHealed);
    EXPECT_TRUE(scene.simulation.run_until([&] { return scene.simulation.all_sealed({0}); }, Seconds{600}));
    return scene.node(0).view().counters["peer_received_bytes"];
  };
  EXPECT_LT(bytes_taken_in(kBytesPerMsInAMbit / 32), 2 * bytes_taken_in(10 * kBytesPerMsInAMbit));
}

// Runs a new node on a thin line until `is_done`, and returns the bytes that it took in.
std::size_t bytes_until(Scene& scene, Machine& node, const std::function<bool()>& is_done) {
  node.installation.line.bytes_per_ms = kBytesPerMsInAMbit;
  node.start();
  EXPECT_TRUE(scene.simulation.run_until(is_done, scene.simulation.shape.epoch_length / 2));
  return node.view().counters["peer_received_bytes"];
}

TEST(ThinLines, BringAnOldEpochLittleMoreThanOnce) {
  Scene scene({.honest_nodes = 8,
               .honest_relays = 12'000,
               .epoch_length = Seconds{600},
               .term_epochs = 100,
               .recent_epochs = 1});
  scene.run_epochs(4);
  Machine& late = scene.simulation.add_machine(scene.simulation.population.empty_node());
  const std::size_t bytes = bytes_until(scene, late, [&] { return late.disk.has(Table::kVerdict, {3}); });
  const auto stored = [&](Table table) { return scene.node(0).disk.get({table, {3}}).value().size(); };
  EXPECT_LT(bytes, 2 * (stored(Table::kState) + stored(Table::kBlock)));
}

TEST(ThinLines, BringTheOpenEpochsReportsLittleMoreThanOnce) {
  Scene scene({.honest_nodes = 8, .honest_relays = 9000, .epoch_length = Seconds{1200}});
  Machine& late = scene.simulation.add_machine(scene.simulation.population.empty_node());
  late.start();
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-140});
  late.kill();
  const std::size_t bytes = bytes_until(scene, late, [&] { return late.view().reports_held == 9000; });
  scene.run_epochs(1);
  EXPECT_LT(bytes, 5 * encode(scene.record({1}).block.value().body[Section::kReports]).size() / 4);
}

TEST(ThinLines, CostNoLeaderItsViewWhenReportsWereSignedTwice) {
  Scene scene(crowd(), {{Trick::kTwoReports}}, 5);
  scene.run_epochs(1);
  for (Machine& node : scene.simulation.machines) thin(node, scene, kBytesPerMsInAMbit / 2);
  scene.run_epochs(2);
  for (const Epoch epoch : {Epoch{1}, Epoch{2}}) {
    EXPECT_LE(scene.decided_in(epoch).value, scene.views_led_by_colluders(epoch));
  }
}

// After a stall every dealing is still to be made and fetched, and colluders offer them all.
TEST(ThinLines, RecoverInTimeThoughDealingsAreWithheld) {
  Scene scene({.honest_nodes = 9,
               .honest_relays = 54,
               .colluding_nodes = 3,
               .colluding_relays = 10,
               .seats = 64,
               .epoch_length = Seconds{3600}},
              {{Trick::kStall, Trick::kNeverDeliver}});
  scene.run_epochs(1);
  for (Machine& node : scene.simulation.machines) {
    thin(node, scene, kBytesPerMsInAMbit / 8);
    scene.faults.kill(node, kUntilHealed);
  }
  scene.run_to_close(Seconds{600});
  scene.faults.heal();
  EXPECT_TRUE(scene.simulation.run_until([&] { return scene.simulation.all_sealed({1}); }, kTimeToHeal / 2));
}

Time recovery_from_a_stall(const TrickMix& mix, std::uint64_t seed, RuleVersion rules) {
  Scene scene({.honest_nodes = 9,
               .honest_relays = 42,
               .colluding_nodes = 6,
               .colluding_relays = 7,
               .seats = 49,
               .epoch_length = Seconds{3600},
               .first_rules = rules,
               .last_rules = rules},
              mix, seed);
  scene.run_epochs(1);
  for (Machine& node : scene.simulation.machines) {
    thin(node, scene, kBytesPerMsInAMbit / 8);
    scene.faults.kill(node, kUntilHealed);
  }
  scene.run_to_close(Seconds{600});
  scene.faults.heal();
  const Time healed_at = scene.simulation.timeline.now();
  EXPECT_TRUE(scene.simulation.run_until([&] { return scene.simulation.all_sealed({1}); }, kTimeToHeal));
  return scene.simulation.timeline.now() - healed_at;
}

void expect_little_lost_to_withheld_dealings(RuleVersion rules) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    const Time withheld = recovery_from_a_stall({{Trick::kStall, Trick::kNeverDeliver}}, seed, rules);
    EXPECT_LE(withheld, Seconds{41}) << "seed " << seed;
    EXPECT_LT(withheld, 3 * recovery_from_a_stall({{Trick::kStall}}, seed, rules) / 2) << "seed " << seed;
  }
}

TEST(ThinLines, LoseLittleMoreToWithheldDealingsThanToSilence) {
  expect_little_lost_to_withheld_dealings(kNewestRules);
}

TEST(ThinLines, LoseAsLittleToWithheldDealingsOnTheOldestRules) {
  expect_little_lost_to_withheld_dealings(kOldestRules);
}

// Members then lack a few large pieces, and some of those who could pass them on do not.
TEST(ThinLines, LoseNoViewToSeatsThatSendFalseDealingsAndLists) {
  Scene scene(
      {.honest_nodes = 85,
       .honest_relays = 85,
       .colluding_nodes = 15,
       .colluding_relays = 15,
       .seats = 100,
       .epoch_length = Seconds{240}},
      {{Trick::kEchoVotes, Trick::kFalseLists, Trick::kFalseDealings, Trick::kFalseOpenings, Trick::kFalseNonces}});
  for (Machine& node : scene.simulation.machines) thin(node, scene, kBytesPerMsInAMbit);
  scene.run_epochs(1);
  EXPECT_EQ(scene.decided_in({0}).value, scene.views_led_by_colluders({0}));
}

}  // namespace
}  // namespace thin_lines_test
}  // namespace driftway::sim
