#include <gtest/gtest.h>

#include "frozen/rule_book/rule_book.h"
#include "tests/log/chain.h"
#include "tests/support/known_bug.h"

namespace driftway::testing {
namespace upgrade_test {
namespace {

constexpr RuleVersion kFirst{1};
constexpr RuleVersion kSecond{2};
constexpr std::uint32_t kRelays = 20;

// A network of 20 relays in epoch 1, whose notice lasts two epochs.
class Upgrading {
 public:
  explicit Upgrading(RuleVersion first, std::uint32_t seats = 4, RuleBook rules = every_version())
      : chain(genesis_of(first, seats), std::move(rules)) {
    chain.close();
  }

  // The reports of the relays that `is_ready` signal the next version.
  State close_with(const std::function<bool(std::uint32_t)>& is_ready, std::uint32_t reporting = kRelays) {
    Body body = chain.body([&](std::uint32_t, List& list) {
      list.reports = first_slots(reporting);
      list.listed = first_slots(listed);
    });
    body[Section::kReports].resize(reporting);
    for (std::uint32_t relay = 0; relay < reporting; ++relay) {
      const RuleVersion current = chain.context->state.rules;
      body[Section::kReports][relay] = chain.report(relay, Microseconds{900}, is_ready(relay) ? current + 1 : current);
    }
    return chain.close(body).next;
  }
  State close(std::uint32_t ready, std::uint32_t reporting = kRelays) {
    return close_with([ready](std::uint32_t relay) { return relay < ready; }, reporting);
  }

  Chain chain;
  std::uint32_t listed = kRelays;

 private:
  static Genesis genesis_of(RuleVersion first, std::uint32_t seats) {
    Genesis genesis = small_genesis(kRelays, seats);
    genesis.format = genesis_format(first);
    genesis.term_epochs = first <= kSecond ? 100 : 5;
    genesis.upgrade_notice_epochs = 2;
    return genesis;
  }
};

TEST(Upgrade, ANewNetworkStartsOnTheNewestRulesAndNoGenesisOnLaterOnes) {
  Genesis genesis = small_genesis(4, 4);
  EXPECT_EQ(first_state(genesis).rules, every_version().newest());
  ++genesis.format;
  EXPECT_THROW(genesis.check(), Invalid);
}

TEST(Upgrade, StartsAfterNoticeOnceFourFifthsOfTheReportsKnowIt) {
  for (const RuleVersion from : {kFirst, kSecond, RuleVersion{4}, kNewestRules}) {
    Upgrading network(from);
    EXPECT_FALSE(network.close(15).upgrade);
    EXPECT_EQ(network.close(16).upgrade.value().starts, Epoch{5});
    EXPECT_EQ(network.close(20).rules, from);
    EXPECT_EQ(network.close(20).rules, from + 1);
    EXPECT_EQ(network.chain.context->rules == nullptr, from == kNewestRules);
  }
}

TEST(Upgrade, FromVersion1CannotBeTakenBack) {
  Upgrading network(kFirst);
  network.close(16);
  network.close(0);
  EXPECT_EQ(network.close(0).rules, kFirst + 1);
}

TEST(Upgrade, IsDroppedWhenItsReleaseIsWithdrawn) {
  Upgrading network(kNewestRules);
  network.close(16);
  EXPECT_TRUE(network.close(10).upgrade);
  const State after = network.close(9);
  EXPECT_FALSE(after.upgrade);
  EXPECT_EQ(after.rules, kNewestRules);
}

TEST(Upgrade, FromVersion2WaitsForAQuorumOfTheSeats) {
  Upgrading network(kSecond);
  const Context& context = *network.chain.context;
  const std::set stragglers{context.relay_with(context.keys[0])->value, context.relay_with(context.keys[1])->value};
  for (int epoch = 0; epoch < 5; ++epoch) {
    const State next = network.close_with([&](std::uint32_t relay) { return !stragglers.contains(relay); });
    ASSERT_TRUE(next.upgrade);
    ASSERT_EQ(next.rules, kSecond);
  }
  EXPECT_EQ(network.close(20).rules, kSecond + 1);
}

TEST(Upgrade, WaitsForATermWhoseCommitteeCanBeDrawnFromThreeQuartersOfTheRelays) {
  Upgrading network(kNewestRules);
  network.close(0);
  network.close(0);
  EXPECT_EQ(network.close(16).upgrade.value().starts, Epoch{10});
  for (int epoch = 4; epoch < 9; ++epoch) network.close(14);
  EXPECT_EQ(network.close(20).upgrade.value().starts, Epoch{15});
  for (int epoch = 10; epoch < 14; ++epoch) ASSERT_EQ(network.close(15).rules, kNewestRules);
  EXPECT_EQ(network.close(15).rules, kNewestRules + 1);
}

TEST(Upgrade, IsNotDecidedByTheFewWhoReportInAPartition) {
  Upgrading network(kNewestRules);
  EXPECT_FALSE(network.close(11, 11).upgrade);
  ASSERT_TRUE(network.close(12, 12).upgrade);
  EXPECT_TRUE(network.close(0, 11).upgrade);
}

TEST(Upgrade, IsNotVetoedByIdsThatTheDirectoryHasDropped) {
  Upgrading network({4});
  network.listed = 14;
  for (int epoch = 0; epoch < 2; ++epoch) ASSERT_FALSE(network.close(12).upgrade);
  EXPECT_TRUE(network.close(12).upgrade);
}

// They keep their places for a day, in case it is the directory that is wrong.
TEST(Upgrade, FromVersion5IsVetoedByDroppedIdsForADayAtMost) {
  Upgrading network({5});
  network.listed = 14;
  for (int epoch = 0; epoch < kUnlistedEpochsUntilEviction; ++epoch) ASSERT_FALSE(network.close(12).upgrade) << epoch;
  EXPECT_TRUE(network.close(12, 14).upgrade);
}

// The draw has seated those that had signalled. That committee then serves under the old rules.
TEST(Upgrade, FromVersion5IsOnlyPutOffByRelaysThatGoBackAfterTheDraw) {
  for (const RuleVersion from : {RuleVersion{4}, RuleVersion{5}}) {
    Upgrading network(from, kRelays);
    for (int epoch = 1; epoch < 4; ++epoch) network.close(kRelays);
    const State next = network.close(12);
    EXPECT_EQ(next.rules, RuleVersion{5});  // Version 4 cannot take its draw back.
    if (from == RuleVersion{4}) continue;
    EXPECT_EQ(next.upgrade.value().starts, Epoch{10});
    for (int epoch = 5; epoch < 9; ++epoch) network.close(kRelays);
    EXPECT_EQ(network.close(kRelays).rules, from + 1);
  }
}

TEST(Upgrade, LeadsOutOfRulesThatAlwaysFail) {
  RuleBook judge_fails = every_version();
  judge_fails.versions.back().judge = [](auto&&...) -> Assessment { throw std::out_of_range("a defect"); };
  RuleBook schedule_fails = every_version();
  schedule_fails.versions.back().draw_schedule = [](auto&&...) -> Draw { throw std::out_of_range("a defect"); };
  for (RuleBook book : {judge_fails, schedule_fails}) {
    book.versions.push_back(every_version().versions.back());
    Upgrading network(kNewestRules, 4, book);
    ASSERT_FALSE(network.chain.close().statement.complete);
    for (int epoch = 0; epoch < 3; ++epoch) network.close(20);
    EXPECT_TRUE(network.chain.close().statement.complete);
  }
}

// Of 20 relays that all hold seats, 13 have upgraded and three colluders only say so.
TEST(Upgrade, IsNotStartedWithoutAQuorumByFalseSignals) {
  constexpr std::uint32_t kUpgraded = 13;
  Upgrading network(kNewestRules, kRelays);
  ASSERT_LT(kUpgraded, network.chain.context->thresholds.quorum());
  for (int epoch = 0; epoch < 4; ++epoch) network.close(kUpgraded + 3);
  const Context& context = *network.chain.context;
  ASSERT_EQ(context.state.rules, kNewestRules + 1);
  const auto runs_them = [&](const PublicKey& key) { return context.relay_with(key)->value < kUpgraded; };
  EXPECT_GE(std::ranges::count_if(context.keys, runs_them), context.thresholds.quorum());
}

TEST(Upgrade, FromVersion2IsNotStartedWithoutAQuorumByFalseSignals) {
  constexpr std::uint32_t kUpgraded = 13;
  Upgrading network(kSecond, kRelays);
  ASSERT_LT(kUpgraded, network.chain.context->thresholds.quorum());
  for (int epoch = 0; epoch < 3; ++epoch) network.close(kUpgraded + 3);
  KNOWN_BUG("false-signals-start-version-3", network.chain.context->state.rules == kSecond);
}

// Six die after they have signalled, and four go back in the last reports before the draw.
bool waits_for_the_living(RuleVersion from) {
  Upgrading network(from);
  network.close(kRelays);
  network.close(14, 14);
  network.close(10, 14);
  return network.close(10, 14).rules == from;
}

TEST(Upgrade, SeatsNoDeadInPlaceOfRelaysThatGoBackAtTheLastMoment) {
  EXPECT_TRUE(waits_for_the_living({5}));
  EXPECT_TRUE(waits_for_the_living({4}));
  EXPECT_FALSE(waits_for_the_living({3}));  // That draw is frozen.
}

std::size_t seats_drawn_under(RuleVersion version, const Roster& roster, Epoch epoch) {
  return every_version().versions.at(version.value - 1).draw_committee(roster, epoch, 256, {}).size();
}

Roster reporting_roster() {
  Roster roster = Upgrading(kNewestRules).chain.context->state.roster;
  for (Relay& relay : roster) {
    relay.last_report = Epoch{9};
    relay.last_signal = kNewestRules;
  }
  return roster;
}

TEST(SmallCommittee, LeavesOutThoseThatHaltedAtTheSwitchWhileThreeQuartersRemain) {
  Roster roster = reporting_roster();
  for (std::size_t halted = 1; halted <= 8; ++halted) {
    roster[halted].last_report = Epoch{5};
    roster[halted].last_signal = {3};
    EXPECT_EQ(seats_drawn_under({4}, roster, {10}), std::max<std::size_t>(kRelays - halted, 15));
    EXPECT_EQ(seats_drawn_under({3}, roster, {10}), kRelays);
  }
}

TEST(SmallCommittee, GivesAnOperatorNoSeatsForTheIdsThatItHasReplaced) {
  Roster roster = reporting_roster();
  for (std::size_t id = 0; id < 3; ++id) {
    Relay newest = roster[id];
    newest.closes = 1;
    Relay passing = roster[id];
    passing.closes = 2;
    passing.unlisted = 0b1;
    roster[id].unlisted = 0b11;
    roster.insert(roster.end(), {passing, newest});
  }
  EXPECT_EQ(seats_drawn_under({4}, roster, {10}), kRelays);
  EXPECT_EQ(seats_drawn_under({3}, roster, {10}), kRelays + 6);
}

}  // namespace
}  // namespace upgrade_test
}  // namespace driftway::testing
