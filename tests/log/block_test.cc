#include <gmock/gmock.h>

#include "frozen/rule_book/rule_book.h"
#include "log/inclusion.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace block_test {
namespace {

using std::chrono::hours;
using std::chrono::minutes;
using ::testing::HasSubstr;

// Seven seats: f is 2, and a quorum is 5.
class BlockTest : public ::testing::Test {
 protected:
  void SetUp() override { chain.close(); }

  std::string objection(const Block& block) const {
    try {
      check_block(*chain.context, block);
      return "";
    } catch (const Invalid& cause) {
      return cause.what();
    }
  }
  std::string objection(const Body& body) const { return objection(make_block(*chain.context, body)); }
  Inclusion inclusion(const std::function<void(std::uint32_t, List&)>& edit) const {
    return inclusion_of(*chain.context, chain.body(edit)[Section::kLists]);
  }

  Chain chain{small_genesis(20, 7)};
};

TEST_F(BlockTest, ALeaderCannotDropAReportThatMoreThanFListsName) {
  Body body = chain.body([](std::uint32_t seat, List& list) {
    if (seat < 2) list.reports.remove(0);
  });
  EXPECT_EQ(objection(body), "");
  body[Section::kReports].erase(body[Section::kReports].begin());
  EXPECT_THAT(objection(body), HasSubstr("f+1 lists"));
}

TEST_F(BlockTest, ALeaderCannotAddAReportThatOnlyFListsName) {
  Body body = chain.body([](std::uint32_t seat, List& list) {
    if (seat < 3) list.reports.remove(0);
  });
  EXPECT_THAT(objection(body), HasSubstr("f+1 lists"));
  body[Section::kReports].erase(body[Section::kReports].begin());
  EXPECT_EQ(objection(body), "");
}

class Version2BlockTest : public BlockTest {
 protected:
  Version2BlockTest() { chain = Chain(small_genesis(20, 7, {2}), every_version()); }
};

TEST_F(Version2BlockTest, HoldsExactlyTheNoncesThatMoreThanFListsName) {
  const auto nonce_by = [&](std::uint32_t signer) {
    return chain.sign(key_of(signer), Purpose::kNonce, 3, hash_of("nonce", 1));
  };
  const auto named_by = [&](std::uint32_t seats, std::vector<Part> nonces) {
    Body body = chain.body([&](std::uint32_t seat, List& list) {
      if (seat < seats) list.nonces.add(3);
    });
    body[Section::kNonces] = std::move(nonces);
    return objection(body);
  };
  EXPECT_EQ(named_by(3, {nonce_by(3)}), "");
  EXPECT_THAT(named_by(3, {}), HasSubstr("nonces"));
  EXPECT_THAT(named_by(2, {nonce_by(3)}), HasSubstr("nonces"));
  EXPECT_THAT(named_by(3, {nonce_by(4)}), HasSubstr("signature"));
}

TEST_F(BlockTest, TheHeaderStatesWhenTheMembersListedAndNeverALaterCloseThanWasDue) {
  const WallTime due = chain.context->state.closes_at;
  const auto header_after = [&](minutes delay) {
    return make_block(*chain.context, chain.body([&](std::uint32_t, List& list) { list.time += delay; })).header;
  };
  const Header late = header_after(minutes{130});
  EXPECT_EQ(late.cutoff, due + minutes{130});
  EXPECT_EQ(late.closed_at, due);
  const Header early = header_after(minutes{-115});
  EXPECT_EQ(early.cutoff, due - minutes{115});
  EXPECT_EQ(early.closed_at, due - hours{2});
  EXPECT_EQ(early.next_close, due - hours{1});
}

TEST_F(BlockTest, EitherOfARelaysTwoReportsWillDoButNotBoth) {
  Body body = chain.body();
  const Part second = chain.report(0, Microseconds{5000});
  const Digest with_first = make_block(*chain.context, body).header.hash();
  body[Section::kReports][0] = second;
  EXPECT_EQ(objection(body), "");
  EXPECT_NE(make_block(*chain.context, body).header.hash(), with_first);
  body[Section::kReports].insert(body[Section::kReports].begin(), chain.report(0));
  EXPECT_THAT(objection(body), HasSubstr("order"));
}

TEST_F(BlockTest, AReportFromAnotherEpochOrSlotIsRefused) {
  const Part old = chain.report(0);
  EXPECT_THROW(check_part(*chain.context, Section::kReports, {1, old.bytes}), Invalid);
  chain.close();
  Body body = chain.body();
  body[Section::kReports][0] = old;
  EXPECT_THAT(objection(body), HasSubstr("another epoch"));
}

TEST_F(BlockTest, NeedsAQuorumOfListsAndEnoughValidDealingsFromDistinctSeats) {
  Body body = chain.body();
  body[Section::kLists].pop_back();
  EXPECT_THAT(objection(body), HasSubstr("quorum"));

  body = chain.body();
  body[Section::kDealings][1] = body[Section::kDealings][0];
  EXPECT_THAT(objection(body), HasSubstr("order"));

  body = chain.body();
  auto dealing = body_of<Dealing>(body[Section::kDealings][0].bytes);
  body[Section::kDealings][0] = chain.sign(chain.seat_key(1), Purpose::kDealing, 0, dealing);
  EXPECT_THAT(objection(body), HasSubstr("signature"));
  std::swap(dealing.encrypted.shares[0], dealing.encrypted.shares[1]);
  body[Section::kDealings][0] = chain.sign(chain.seat_key(0), Purpose::kDealing, 0, dealing);
  EXPECT_THAT(objection(body), HasSubstr("proof"));
}

TEST_F(BlockTest, ALeaderHasNoSayInTheHeader) {
  Block block = make_block(*chain.context, chain.body());
  block.header.next_close += hours{1};
  EXPECT_THAT(objection(block), HasSubstr("header"));
}

TEST_F(BlockTest, FLiarsCannotMoveTheNextCloseOrCallAVerdictLate) {
  const WallTime close = chain.context->state.closes_at;
  for (const WallTime lie : {WallTime::min(), WallTime::max()}) {
    const auto edit = [&](std::uint32_t seat, List& list) {
      if (seat < 2) list = {.time = lie, .directory_size = 1'000'000, .previous_was_late = true};
    };
    const Inclusion result = inclusion(edit);
    EXPECT_EQ(result.next_close, close + hours{1});
    EXPECT_EQ(result.directory_size, 20U);
    EXPECT_FALSE(result.previous_was_late);
    EXPECT_TRUE(unlisted_by(*chain.context, chain.body(edit)[Section::kLists]).empty());
  }
}

TEST_F(BlockTest, AfterAStallTheNextCloseIsOnTheHourAndAtLeastHalfAnHourAway) {
  const WallTime close = chain.context->state.closes_at;
  const auto next_after = [&](minutes stall) {
    return inclusion([&](std::uint32_t, List& list) { list.time += stall; }).next_close - close;
  };
  EXPECT_EQ(next_after(minutes{29}), hours{1});
  EXPECT_EQ(next_after(minutes{31}), hours{2});
  EXPECT_EQ(next_after(minutes{5 * 60 + 10}), hours{6});
}

TEST_F(BlockTest, ARelayIsUnlistedIfFewerThanFPlusOneDirectoriesListIt) {
  const Body body = chain.body([](std::uint32_t seat, List& list) {
    for (const std::uint32_t relay : {3, 4, 5}) {
      if (seat < 3) list.listed.remove(relay);
    }
    if (seat < 2) list.listed.remove(0);
    list.is_tight = seat % 2 == 0;
  });
  EXPECT_THAT(unlisted_by(*chain.context, body[Section::kLists]).members(), ::testing::ElementsAre(3, 4, 5));
}

// Or an operator could swap its ids in the directory, and have both the old and the new in the draw for a day.
TEST_F(BlockTest, AnUnlistedRelayThatGoesOnReportingIsNoLongerDrawnForACommittee) {
  const Bitmap unlisted = first_slots(5);
  for (int epoch = 0; epoch < 16; ++epoch) {
    chain.close(chain.body([&](std::uint32_t /*seat*/, List& list) { list.listed = list.listed - unlisted; }));
    if (epoch < 6) continue;
    for (const PublicKey& key : chain.context->keys) EXPECT_FALSE(unlisted.has(chain.context->relay_with(key)->value));
  }
}

TEST_F(BlockTest, AJoinNeedsFPlusOneListsAndCountsFromTheNextEpoch) {
  const Part join = chain.change(key_of(21), {Enrolment::of(key_of(21), description_of(21))});
  const auto named_by = [&](std::uint32_t seats) { return chain.body_with({join}, seats); };
  EXPECT_THAT(objection(named_by(2)), HasSubstr("change"));
  const Outcome outcome = chain.close(named_by(3));
  EXPECT_EQ(decode<Verdict>(outcome.verdict).relays.size(), 20U);
  EXPECT_TRUE(find_relay(outcome.next.roster, description_of(21).id));
  EXPECT_THROW(check_part(*chain.context, Section::kChanges, join), Invalid);
}

TEST_F(BlockTest, AChangeThatNeedsNoDirectoryStandsOnItsSignature) {
  Description moved = description_of(3);
  ++moved.claim.position.latitude_tenths;
  Body body = chain.body();
  for (const Change& change : {Change{Enrolment::of(key_of(3), moved)}, Change{Departure{moved.id}}}) {
    body = chain.body_with({chain.change(key_of(3), change)});
    EXPECT_EQ(objection(body), "");
    body[Section::kChanges] = {chain.change(key_of(4), change)};
    EXPECT_THAT(objection(body), HasSubstr("signature"));
  }
  body[Section::kChanges] = {chain.change(key_of(25), {Enrolment::of(key_of(25), moved)})};
  EXPECT_THAT(objection(body), HasSubstr("directories"));
}

TEST_F(BlockTest, ASuccessionNeedsTheOldKeysSignatureOnTheNewEntryInThisEpoch) {
  const Enrolment enrolment = Enrolment::of(key_of(25), description_of(5));
  const Scope scope = chain.context->scope(Purpose::kSuccession);
  const auto check = [&](const Succession& succession) {
    check_part(*chain.context, Section::kChanges,
               chain.change(key_of(25), {.request = enrolment, .succession = succession}));
  };
  EXPECT_NO_THROW(check(Succession::by(key_of(5), scope, enrolment.entry)));
  EXPECT_THROW(check({key_of(5).public_key(), Succession::by(key_of(25), scope, enrolment.entry).signature}), Invalid);
  EXPECT_THROW(check(Succession::by(key_of(5), scope, Enrolment::of(key_of(26), description_of(5)).entry)), Invalid);
  EXPECT_THROW(check(Succession::by(key_of(5), {scope.network, scope.purpose, scope.epoch + 1}, enrolment.entry)),
               Invalid);
}

}  // namespace
}  // namespace block_test
}  // namespace driftway::testing
