#include <gmock/gmock.h>

#include "log/receipt.h"
#include "log/replay.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace outcome_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Body with_first_reports(const Chain& chain, std::size_t count) {
  Body body = chain.body([&](std::uint32_t, List& list) { list.reports = first_slots(count); });
  body[Section::kReports].resize(count);
  return body;
}

TEST(Outcome, AnIncompleteEpochKeepsItsReportsAndCostsNoStanding) {
  Chain chain(small_genesis(20, 4));
  EXPECT_FALSE(chain.close().statement.complete);
  const Outcome full = chain.close();
  const Outcome sparse = chain.close(with_first_reports(chain, 5));
  EXPECT_TRUE(full.statement.complete);
  EXPECT_FALSE(sparse.statement.complete);
  EXPECT_TRUE(decode<Verdict>(sparse.verdict).findings.empty());
  EXPECT_TRUE(ReceiptBook::open(chain.archive, {2})->receipt({4}).saved_report);
  for (std::size_t relay = 0; relay < 20; ++relay) {
    EXPECT_EQ(sparse.next.roster[relay].standing, full.next.roster[relay].standing);
  }
}

TEST(Outcome, UnderVersion4ARelayThatIsUnlistedIsNoWitnessAndKeepsItsStanding) {
  Chain chain(small_genesis(20, 4, {4}));
  const auto is_witness = [&] { return chain.context->subjects()[0].standing.witness; };
  const auto close_unlisted = [&] {
    chain.close(chain.body([](std::uint32_t /*seat*/, List& list) { list.listed.remove(0); }));
  };
  chain.close();
  EXPECT_TRUE(is_witness());
  close_unlisted();
  EXPECT_FALSE(is_witness());
  close_unlisted();
  const KeptStanding kept = chain.context->state.roster[0].standing;
  for (int epoch = 0; epoch < 12; ++epoch) {
    EXPECT_FALSE(is_witness());
    close_unlisted();
    EXPECT_EQ(chain.context->state.roster[0].standing, kept);
  }
  chain.close();
  EXPECT_TRUE(is_witness());
}

TEST(Outcome, AnOperatorThatListsSetsOfIdsInTurnKeepsNoMoreThanOneSet) {
  constexpr std::uint32_t kSet = 3;
  for (const std::uint32_t sets : {2U, 4U, 8U}) {
    Chain chain(small_genesis(17 + kSet * sets, 4));
    const Roster founders = chain.context->state.roster;
    for (std::uint32_t epoch = 0; epoch < 3 * kUnlistedEpochsUntilEviction; ++epoch) {
      const Roster roster = chain.context->state.roster;
      const auto set_of = [&](const Relay& relay) { return find_relay(founders, relay.id())->value / kSet; };
      const auto counts = [&](const Relay& relay) {
        return set_of(relay) < sets && !chain.context->suspended.has(find_relay(roster, relay.id())->value);
      };
      if (epoch > sets) {
        ASSERT_LE(std::ranges::count_if(roster, counts), kSet);
      }
      chain.close(chain.body([&](std::uint32_t /*seat*/, List& list) {
        for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
          if (set_of(roster[relay]) < sets && set_of(roster[relay]) != epoch % sets) list.listed.remove(relay);
        }
      }));
    }
    EXPECT_EQ(chain.context->state.roster.size(), 17U);
  }
}

TEST(Outcome, TheCommitteeChangesOnlyAtTheEndOfATerm) {
  Chain chain(small_genesis(40, 4));
  const CommitteeKeys first = chain.context->keys;
  chain.close();
  EXPECT_EQ(chain.context->keys, first);
  const Outcome last = chain.close();
  EXPECT_NE(chain.context->keys, first);
  EXPECT_EQ(last.statement.next_committee, committee_hash(chain.context->keys));

  Handover handover = load_handovers(chain.network->genesis, chain.archive, {}, {2}).at(0);
  EXPECT_NO_THROW(handover.check(chain.network->id, first));
  EXPECT_THROW(handover.check(chain.network->id, chain.context->keys), Invalid);
  handover.successor[0] = key_of(45).public_key();
  EXPECT_THROW(handover.check(chain.network->id, first), Invalid);
}

TEST(Certificate, NeedsAQuorumOfRightSignatures) {
  const Chain chain(small_genesis(7, 7));
  const Scope scope = chain.context->scope(Purpose::kVote);
  const Certificate good = chain.certify(Purpose::kVote, 1);
  EXPECT_NO_THROW(good.check(chain.context->keys, scope, encode(1)));
  EXPECT_THROW(good.check(chain.context->keys, scope, encode(2)), Invalid);
  for (std::size_t place = 0; place < good.signatures.size(); ++place) {
    Certificate spoiled = good;
    spoiled.signatures[place] = chain.certify(Purpose::kVote, 2).signatures[place];
    EXPECT_THROW(spoiled.check(chain.context->keys, scope, encode(1)), Invalid) << place;
  }
  Certificate fewer = good;
  fewer.seats.remove(4);
  fewer.signatures.pop_back();
  EXPECT_THROW(fewer.check(chain.context->keys, scope, encode(1)), Invalid);
  fewer.seats.add(7);
  fewer.signatures.push_back(good.signatures[0]);
  EXPECT_THROW(fewer.check(chain.context->keys, scope, encode(1)), Invalid);
}

TEST(Receipt, ProvesSavedAndRefusedAndCannotBeTurnedIntoTheOther) {
  Chain chain(small_genesis(20, 4));
  chain.close();
  const CommitteeKeys committee = chain.context->keys;
  const Bytes saved = chain.report(3).bytes;
  const Bytes second = chain.report(3, Microseconds{7000}).bytes;
  const Bytes late = chain.report(19).bytes;
  EXPECT_FALSE(ReceiptBook::open(chain.archive, {1}));
  chain.close(with_first_reports(chain, 19));
  const ReceiptBook book = ReceiptBook::open(chain.archive, {1}).value();
  const auto fate = [&](const Receipt& receipt, const Bytes& report) {
    return receipt.check(chain.network->id, committee, report);
  };

  EXPECT_EQ(fate(book.receipt({3}), saved), Fate::kSaved);
  EXPECT_EQ(fate(book.receipt({3}), second), Fate::kRefused);
  EXPECT_EQ(fate(book.receipt({19}), late), Fate::kRefused);
  EXPECT_THROW(fate(book.receipt({19}), saved), Invalid);
  Receipt forged = book.receipt({3});
  forged.saved_report.reset();
  EXPECT_THROW(fate(forged, saved), Invalid);
  forged = book.receipt({19});
  forged.saved_report = part_hash(late);
  EXPECT_THROW(fate(forged, late), Invalid);
}

class RecomputeTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int epoch = 0; epoch < 6; ++epoch) last = chain.close();
  }
  void prune_before(std::uint32_t epoch) {
    for (const Table table : {Table::kBlock, Table::kOpenings, Table::kState}) {
      for (std::uint32_t old = 0; old < epoch; ++old) chain.archive.values.erase({table, {old}});
    }
  }
  Outcome recompute_last() const { return recompute(chain.network, chain.archive, {5}); }

  Chain chain{small_genesis(20, 4)};
  Outcome last;
};

TEST_F(RecomputeTest, GivesTheSameBytesFromGenesisAndFromAPrunedLog) {
  EXPECT_EQ(recompute_last().verdict, last.verdict);
  prune_before(4);
  EXPECT_EQ(recompute_last().verdict, last.verdict);
  EXPECT_THAT([&] { recompute(chain.network, chain.archive, {2}); }, ThrowsMessage<Error>(HasSubstr("epoch 2")));
}

TEST_F(RecomputeTest, GoesOnAtWhicheverReadTheNodeDropsItsOldestEpochs) {
  struct Running final : Archive {
    std::function<std::optional<Bytes>(const Key&)> read;
    std::optional<Bytes> get(const Key& key) const override { return read(key); }
  } running;
  prune_before(2);
  const auto kept = chain.archive.values;
  for (int drops_at = 0, reads = 1; drops_at < reads; ++drops_at) {
    chain.archive.values = kept;
    reads = 0;
    running.read = [&](const Key& key) {
      if (reads++ == drops_at) prune_before(4);
      return chain.archive.get(key);
    };
    EXPECT_EQ(recompute(chain.network, running, {5}).verdict, last.verdict) << drops_at;
  }
}

TEST_F(RecomputeTest, GoesOnThoughTheNodeDropsTheVeryEpochMeanwhile) {
  prune_before(2);
  EXPECT_EQ(recompute(chain.network, chain.archive, {5}, [&](const Outcome&) { prune_before(6); }).verdict,
            last.verdict);
}

TEST_F(RecomputeTest, NoticesARemovedReport) {
  Block block = chain.archive.load<Block>(Table::kBlock, {3}).value();
  block.body[Section::kReports].pop_back();
  chain.archive.values[{Table::kBlock, {3}}] = encode(block);
  EXPECT_THAT([&] { recompute_last(); }, ThrowsMessage<Invalid>(HasSubstr("epoch 3")));
}

TEST_F(RecomputeTest, GoesOnThoughACacheStillServesTheOpeningsOfDroppedEpochs) {
  const auto drop = [&](const Outcome&) {
    for (std::uint32_t old = 0; old < 4; ++old) {
      for (const Table table : {Table::kBlock, Table::kState}) chain.archive.values.erase({table, {old}});
    }
  };
  EXPECT_EQ(recompute(chain.network, chain.archive, {5}, drop).verdict, last.verdict);
}

TEST_F(RecomputeTest, NoticesAnAlteredStartingState) {
  prune_before(4);
  State state = chain.archive.load<State>(Table::kState, {4}).value();
  state.roster[0].last_report.reset();
  chain.archive.values[{Table::kState, {4}}] = encode(state);
  EXPECT_THROW(recompute_last(), Invalid);
}

// The released rules, but for one of their functions, which throws in epoch 2.
template <typename Failure, typename Function>
Chain chain_that_throws(Function Rules::* which, const Failure& failure) {
  RuleBook rules = RuleBook::released();
  Function& function = rules.versions.back().*which;
  function = [sound = function, failure, calls = std::make_shared<int>()](const auto&... arguments) {
    if (++*calls == 2) throw Failure(failure);
    return sound(arguments...);
  };
  Chain chain(small_genesis(20, 4), rules);
  chain.close();
  chain.close();
  return chain;
}

TEST(Outcome, ADefectInTheRulesCostsOneVerdictAndNoStanding) {
  const std::out_of_range defect("a defect");
  for (Chain chain : {chain_that_throws(&Rules::judge, defect), chain_that_throws(&Rules::draw_schedule, defect)}) {
    const KeptStanding before = chain.context->state.roster[0].standing;
    const Outcome failed = chain.close();
    EXPECT_FALSE(failed.statement.complete);
    EXPECT_EQ(failed.next.roster[0].standing, before);
    EXPECT_TRUE(chain.close().statement.complete);
  }
}

TEST(Outcome, OneMachinesShortageIsNoVerdict) {
  EXPECT_THROW(chain_that_throws(&Rules::judge, std::bad_alloc()).close(), std::bad_alloc);
  EXPECT_THROW(chain_that_throws(&Rules::draw_schedule, std::bad_alloc()), std::bad_alloc);
  const std::system_error no_thread(std::make_error_code(std::errc::resource_unavailable_try_again));
  EXPECT_THROW(chain_that_throws(&Rules::judge, no_thread).close(), std::system_error);
}

}  // namespace
}  // namespace outcome_test
}  // namespace driftway::testing
