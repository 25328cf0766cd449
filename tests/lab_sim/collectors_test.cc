// Members that are judging send their votes and openings through collectors, who can only delay them.
#include "protocol/peers/collectors.h"

#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace collectors_test {
namespace {

constexpr Seconds kJudging{6};
constexpr std::array kRounds{Topic{Kind::kNotarizeVote}, Topic{Kind::kFinalizeVote}, Topic{Kind::kOpening}};

Shape committee_of(std::uint32_t honest, std::uint32_t colluders, std::size_t collectors) {
  return {.honest_nodes = honest,
          .honest_relays = honest,
          .colluding_nodes = colluders,
          .colluding_relays = colluders,
          .seats = honest + colluders,
          .collectors = collectors,
          .epoch_length = Seconds{240}};
}

std::optional<Message> message_in(const Bytes& bytes) {
  std::optional<Message> message;
  objection_to([&] { message = decode<Message>(bytes); });
  return message;
}

struct BusyScene : Scene {
  explicit BusyScene(const Shape& shape) : Scene(shape) {
    for (Machine& machine : simulation.machines) machine.extra_judging_time = kJudging;
  }

  // Runs until a second before the close, with a report that no forecast has.
  void run_to_a_close_with_a_late_report() {
    withhold_reports(0, late_reports);
    run_to_close(Seconds{-4});
    for (const Bytes& report : std::exchange(late_reports, {})) node(0).submit(report);
    run_to_close(Seconds{-1});
  }

  // From the close until every honest node has sealed.
  Time time_to_seal() {
    const Time close = simulation.reference.open().closes_at();
    run_epochs(1);
    return simulation.timeline.now() - close;
  }

  // Of the rounds' messages that the next seal takes, by kind.
  std::map<Kind, std::size_t> count_messages() {
    std::map<Kind, std::size_t> sent;
    simulation.fabric.on_send = [&](const Bytes& bytes) {
      const std::optional<Message> message = message_in(bytes);
      if (const auto* items = message ? std::get_if<Items>(&*message) : nullptr) ++sent[items->topic.kind];
    };
    run_epochs(1);
    simulation.fabric.on_send = {};
    return sent;
  }

  std::vector<PublicKey> keys_of_collectors(Topic round) const {
    const Context& context = *simulation.reference.open().context;
    std::vector<PublicKey> keys;
    for (const std::uint32_t seat : collectors_of(context, round, simulation.shape.collectors))
      keys.push_back(context.keys[seat]);
    return keys;
  }

  std::vector<Bytes> late_reports;
};

TEST(Collectors, MembersThatAreJudgingDoNotSendToAll) {
  constexpr std::size_t kMembers = 25;
  BusyScene scene(committee_of(kMembers, 0, 3));
  scene.run_epochs(1);
  scene.run_to_a_close_with_a_late_report();
  std::map<Kind, std::size_t> sent = scene.count_messages();
  for (const Topic round : kRounds) {
    EXPECT_THAT(sent[round.kind], testing::AllOf(testing::Gt(kMembers), testing::Lt(kMembers * (kMembers - 1) / 2)));
  }
  EXPECT_EQ(scene.decided_in({1}), View{0});
}

TEST(Collectors, MembersWithNothingToJudgeSaveTheExtraTrip) {
  constexpr std::size_t kMembers = 13;
  BusyScene scene(committee_of(kMembers, 0, 2));
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  std::map<Kind, std::size_t> sent = scene.count_messages();
  EXPECT_GE(sent[Kind::kNotarizeVote], Thresholds{kMembers}.quorum() * (kMembers - 1));
}

class DeadCollectors : public testing::TestWithParam<std::size_t> {};

TEST_P(DeadCollectors, CostAMomentThoughAllOfARoundAreDead) {
  BusyScene scene(committee_of(13, 0, 3));
  scene.run_epochs(1);
  scene.run_to_a_close_with_a_late_report();
  for (const PublicKey& key : scene.keys_of_collectors(kRounds.at(GetParam()))) {
    for (Machine& machine : scene.simulation.machines) {
      if (machine.hosts(key)) machine.lose_power();
    }
  }
  EXPECT_LT(scene.time_to_seal(), kJudging + Seconds{4});
}

INSTANTIATE_TEST_SUITE_P(EachRound, DeadCollectors, testing::Range(std::size_t{0}, kRounds.size()));

// It votes as it should, but spoils or keeps back whatever it has of the others' votes and openings.
class BadCollector final : public ByzantineNode {
 public:
  BadCollector(Conspiracy& conspiracy, std::unique_ptr<Protocol> inner, bool lies)
      : ByzantineNode(conspiracy, std::move(inner)), lies_(lies) {}

 private:
  bool on_event(Event& /*event*/) override { return true; }
  bool on_incoming(LinkId /*link*/, const Message& /*message*/) override { return true; }
  bool on_outgoing(LinkId /*link*/, Message& message) override {
    if (auto* decision = std::get_if<Decision>(&message)) {
      decision->certificate.signatures.back().bytes[0] ^= 1;
      return lies_;
    }
    auto* items = std::get_if<Items>(&message);
    if (items == nullptr || items->topic.kind < Kind::kNotarizeVote || items->topic.kind > Kind::kOpening) return true;
    if (items->topic.kind != Kind::kNotarization && items->parts.size() <= 1) return true;
    for (Part& part : items->parts) part.bytes.back() ^= 1;
    return lies_;
  }

  bool lies_;
};

class BadCollectors : public testing::TestWithParam<bool> {};

TEST_P(BadCollectors, CostAMomentThoughARoundHasNoOther) {
  BusyScene scene(committee_of(9, 4, 1));
  scene.simulation.corruption = [&](Machine& /*machine*/, std::unique_ptr<Protocol> honest) {
    return std::make_unique<BadCollector>(scene.adversary, std::move(honest), GetParam());
  };
  scene.run_epochs(1);
  for (std::set<Topic> spoiled; spoiled.size() < kRounds.size();) {
    ASSERT_LT(scene.open_epoch(), Epoch{30});
    scene.run_to_a_close_with_a_late_report();
    for (const Topic round : kRounds) {
      if (scene.simulation.population.colludes(scene.keys_of_collectors(round).front())) spoiled.insert(round);
    }
    EXPECT_LT(scene.time_to_seal(), kJudging + Seconds{8});
  }
}

INSTANTIATE_TEST_SUITE_P(SilentAndLying, BadCollectors, testing::Bool());

TEST(Collectors, AMemberTellsOnlySomeOthersOfEachStep) {
  constexpr std::size_t kMembers = 64;
  Scene scene(committee_of(kMembers, 0, NodeSettings{}.collectors));
  scene.run_to_close(Seconds{-1});
  std::size_t steps_told = 0;
  scene.simulation.fabric.on_send = [&](const Bytes& bytes) {
    const std::optional<Message> message = message_in(bytes);
    const auto* progress = message ? std::get_if<Progress>(&*message) : nullptr;
    if (progress != nullptr && progress->stage < Stage::kSealed && !progress->blocks.empty()) ++steps_told;
  };
  scene.run_epochs(1);
  EXPECT_LT(steps_told, 2 * kMembers * (kMembers - 1));  // It has the block, its notarization and its decision.
}

}  // namespace
}  // namespace collectors_test
}  // namespace driftway::sim
