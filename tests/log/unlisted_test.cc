#include <gtest/gtest.h>

#include "frozen/rule_book/rule_book.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace unlisted_test {
namespace {

void close_without(Chain& chain, const std::function<bool(std::uint32_t)>& is_unlisted) {
  chain.close(chain.body([&](std::uint32_t /*seat*/, List& list) {
    for (std::uint32_t relay = 0; relay < chain.context->state.roster.size(); ++relay) {
      if (is_unlisted(relay)) list.listed.remove(relay);
    }
  }));
}

std::ptrdiff_t witnesses_among_first(const Chain& chain, std::size_t relays) {
  const std::vector<Auditee> subjects = chain.context->subjects();
  return std::ranges::count_if(std::span(subjects).first(relays),
                               [](const Auditee& each) { return each.standing.witness && !each.is_unlisted; });
}

TEST(Unlisted, AnOperatorThatLeavesOutEachIdAtOneCloseInFiveHasNoMoreWitnessesThanListings) {
  Chain chain(small_genesis(28, 4));
  for (std::uint32_t epoch = 0; epoch < 12; ++epoch) {
    close_without(chain, [epoch](std::uint32_t relay) { return relay == epoch % 5; });
    if (epoch > 0) {
      EXPECT_EQ(witnesses_among_first(chain, 5), 4) << epoch;
    }
  }
}

TEST(Unlisted, AnOperatorThatSwapsTwoSetsNeverHasBothAsWitnesses) {
  Chain chain(small_genesis(23, 4));
  for (int epoch = 0; epoch < 6; ++epoch) close_without(chain, [](std::uint32_t relay) { return relay < 3; });
  close_without(chain, [](std::uint32_t relay) { return relay >= 3 && relay < 6; });
  EXPECT_EQ(witnesses_among_first(chain, 6), 3);
}

TEST(Unlisted, IdsThatWereDroppedLeaveTheRosterAfterADay) {
  Chain chain(small_genesis(20, 4));
  for (int epoch = 0; epoch < 12; ++epoch) close_without(chain, [](std::uint32_t relay) { return relay < 3; });
  EXPECT_EQ(chain.context->subjects().size(), 20);
  for (int epoch = 0; epoch < 15; ++epoch) {
    const Roster roster = chain.context->state.roster;
    close_without(chain, [&](std::uint32_t relay) { return roster[relay].id() < description_of(3).id; });
  }
  EXPECT_EQ(chain.context->subjects().size(), 17);
}

TEST(Unlisted, ATownThatWasDroppedForHoursWitnessesAgainAsSoonAsItIsListed) {
  Chain chain(small_genesis(23, 4));
  for (int epoch = 0; epoch < 3; ++epoch) close_without(chain, [](std::uint32_t relay) { return relay < 3; });
  ASSERT_EQ(witnesses_among_first(chain, 3), 0);
  chain.close();
  EXPECT_EQ(witnesses_among_first(chain, 3), 3);
}

TEST(Unlisted, ANewAddressClearsArrearsInVersion2Alone) {
  for (const RuleVersion version : {RuleVersion{1}, RuleVersion{2}}) {
    Genesis genesis = small_genesis(20, 4);
    genesis.format = genesis_format(version);
    Chain chain(genesis, every_version());
    const Change move{Enrolment::of(key_of(0), [] {
      Description moved = description_of(0);
      moved.addresses = description_of(99).addresses;
      return moved;
    }())};
    Body body = chain.body_with({chain.change(key_of(0), move)}, kMostSeats,
                                [&](std::uint32_t /*seat*/, List& list) { list.listed.remove(0); });
    chain.close(std::move(body));
    EXPECT_EQ(chain.context->state.roster[0].arrears, version == RuleVersion{1} ? kArrearsOfAnEpoch : 0);
  }
}

TEST(Unlisted, DirectoriesThatAreCutShortForOneCloseCostNoWitnessThoughOthersHaveJustComeBack) {
  Chain chain(small_genesis(20, 4));
  close_without(chain, [](std::uint32_t relay) { return relay < 2; });
  close_without(chain, [](std::uint32_t relay) { return relay >= 10; });
  EXPECT_EQ(witnesses_among_first(chain, 20), 20);
}

// The lists are those of a network that has banned these relays, which must then lose their verification.
TEST(Unlisted, DirectoriesThatAreCutShortForTwoClosesCostWhatABanMust) {
  Chain chain(small_genesis(20, 4));
  chain.close();
  for (int epoch = 0; epoch < 2; ++epoch) close_without(chain, [](std::uint32_t relay) { return relay >= 10; });
  const auto verdict = chain.archive.load_required<Verdict>(Table::kVerdict, {2}, "verdict");
  ASSERT_EQ(verdict.findings.at(0).status, Status::kVerified);
  EXPECT_EQ(verdict.findings.at(19).reason, Reason::kUnlisted);
  chain.close();
  EXPECT_EQ(witnesses_among_first(chain, 20), 20);
  chain.close();
  EXPECT_EQ(chain.archive.load_required<Verdict>(Table::kVerdict, {4}, "verdict").findings.at(19).status,
            Status::kVerified);
}

}  // namespace
}  // namespace unlisted_test
}  // namespace driftway::testing
