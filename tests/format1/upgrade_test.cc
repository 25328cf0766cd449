#include "frozen/format1/upgrade.h"

#include <gmock/gmock.h>

#include "frozen/format1_tools/salvage.h"
#include "frozen/format2/relays.h"
#include "study/state.h"
#include "tests/format1/fixtures.h"

namespace driftway::format1 {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::vector<std::string> ids_of(const driftway::Roster& roster) {
  std::vector<std::string> ids;
  for (const driftway::Relay& relay : roster) ids.push_back(relay.id());
  return ids;
}

class Format1Relaunch : public ::testing::Test {
 protected:
  Salvage salvaged(const SalvageOptions& options = {}) const {
    return salvage(network, std::array{OldFolder{"ben", &ben}, OldFolder{"ada", &ada}}, options);
  }

  const Network network{fixture("genesis.bin")};
  MemoryArchive ada = store_of("ada");
  MemoryArchive ben = store_of("ben");
  const Epoch last = last_sealed(ada);
  const Digest last_block = ada.load<Seal>(Table::kSeal, last).value().statement.block;
};

TEST_F(Format1Relaunch, AStoppedNetworkKeepsItsRosterStandingAndSettings) {
  const driftway::Genesis genesis = relaunched(upgraded(network.genesis), salvaged(), {}, network.genesis.first_close);
  EXPECT_EQ(genesis.predecessor, last_block);
  EXPECT_EQ(genesis.epoch_length, Seconds{4});
  EXPECT_EQ(genesis.term_epochs, 2U);
  ASSERT_THAT(ids_of(genesis.founders), ElementsAre("ada", "ben", "cy", "eve"));
  const Roster old = ada.load<State>(Table::kState, last + 1).value().roster;
  for (std::size_t relay = 0; relay < old.size(); ++relay) {
    EXPECT_EQ(genesis.founders[relay].entry.key, old[relay].entry.key);
    EXPECT_EQ(genesis.founders[relay].standing.witness, old[relay].standing.witness);
    EXPECT_EQ(format2::Counts::in(genesis.founders[relay].standing.memory)->streak, old[relay].standing.streak);
  }
  EXPECT_GT(format2::Counts::in(genesis.founders.front().standing.memory)->streak, 0);
  EXPECT_EQ(genesis.founders.front().entry.description.mirror_port, 7401);
}

// Ben's power fails early in the last epoch, and Ada's after each page that she writes in it.
TEST_F(Format1Relaunch, TheLastBlockIsKeptFromItsNotarizationOn) {
  ben = store_of("ben", 0);
  std::vector<std::string> stages;
  for (MemoryArchive& cut : stores_after_power_cuts("ada")) {
    ada = std::move(cut);
    // Ada comes to hold a report that Ben's store, cut short, has lost. So his seat does not count.
    const Salvage found = salvaged({.accept_loss_from = ada.get({Table::kDecision, last}) ? last + 1 : last});
    const char* stage = ada.get({Table::kDecision, last}) ? "decided" : "notarized";
    if (!found.kept) stage = found.epoch == last ? "open" : "sealed";
    if (stages.empty() || stages.back() != stage) stages.emplace_back(stage);
    const bool holds_departure = stages.back() != "open";
    EXPECT_EQ(found.last_block == last_block, holds_departure);
    EXPECT_EQ(found.roster.size(), holds_departure ? 4U : 5U);
  }
  EXPECT_THAT(stages, ElementsAre("open", "notarized", "decided", "sealed"));
}

TEST_F(Format1Relaunch, AStoreDoesNotSpeakForAKeyWhoseListOfThatEpochItLacks) {
  ben = store_of("ben", 0);
  ASSERT_EQ(last_sealed(ben) + 1, last);
  EXPECT_THAT([&] { salvaged(); }, ThrowsMessage<Error>(HasSubstr("it takes 2")));
}

TEST_F(Format1Relaunch, RefusesTooFewSeats) {
  EXPECT_THAT([&] { salvage(network, std::array{OldFolder{"ada", &ada}, OldFolder{"ada", &ada}}); },
              ThrowsMessage<Error>(HasSubstr("it takes 2")));
}

TEST_F(Format1Relaunch, RefusesStandingThatWasNotSealed) {
  auto state = ben.load<State>(Table::kState, last + 1).value();
  ++state.roster.back().standing.seniority;
  ben.values[{Table::kState, last + 1}] = encode(state);
  EXPECT_THAT([&] { salvaged(); }, ThrowsMessage<Invalid>(HasSubstr("not the sealed one")));
}

TEST(Format1Standing, ARejectedWitnessKeepsItsRecord) {
  EXPECT_EQ(upgraded(Standing{.witness = true, .streak = 9, .contradictions = 18}),
            (format2::Standing{.witness = true, .counts = {.refusals = 18, .contradictions = 18}}.kept()));
}

TEST(Format1Study, TheStateKeepsItsEpochAndStanding) {
  const StudyState state = StudyState::load(kFixtures / "study");
  EXPECT_EQ(state.after.next_epoch(), Epoch{5});
  const StudyRoster roster = read_study_roster(kFixtures / "study/roster.csv", [](std::string_view) {});
  const std::vector<Auditee> subjects = state.after.subjects_of(roster);
  ASSERT_EQ(roster.ids.back(), "late");
  EXPECT_TRUE(subjects.front().standing.witness);
  EXPECT_EQ(subjects.front().standing.verified_since, Epoch{1});
  EXPECT_EQ(subjects.back().standing.verified_since, Epoch{2});
  EXPECT_GT(subjects_of(subjects).front().standing.streak, 0);
}

}  // namespace
}  // namespace driftway::format1
