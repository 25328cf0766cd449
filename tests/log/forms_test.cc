// The encodings that version 3 of the rules brought. Those that are spelt out here must never change.
#include <gmock/gmock.h>

#include "frozen/rule_book/rule_book.h"
#include "log/judging.h"
#include "log/piece_range.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace forms_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Bitmap set_of(std::initializer_list<std::uint32_t> members) {
  Bitmap set;
  for (const std::uint32_t member : members) set.add(member);
  return set;
}

TEST(Forms, AShortReportHasAByteForEachRoundTrip) {
  const Report report{
      {7},
      {2},
      {3},
      {RoundTrip::of(Milliseconds{1}), RoundTrip::over_ipv4_only(Milliseconds{100}), {RoundTrip::kNoAnswer}, {}},
      true};
  EXPECT_EQ(to_hex(encode(report)), "070000000200008003000406a7feff010101");
  const auto read = decode<Report>(encode(report));
  EXPECT_EQ(read.relay, report.relay);
  EXPECT_EQ(read.round_trips[1], RoundTrip::over_ipv4_only(Microseconds{99'840}));
}

TEST(Forms, OneByteHoldsEveryRoundTripClosely) {
  for (std::uint32_t units = 1; units <= UINT16_MAX; ++units) {
    const RoundTrip exact{static_cast<std::uint16_t>(units)};
    const Bytes bytes = encode(Report{.round_trips = {exact}, .is_short = true});
    Report read;
    ASSERT_NO_THROW(read = decode<Report>(bytes)) << units;
    ASSERT_EQ(encode(read), bytes);
    const Microseconds before = exact.unmarked().time();
    const Microseconds after = read.round_trips[0].unmarked().time();
    ASSERT_EQ(read.round_trips[0].asked(), exact.asked());
    if (before > Milliseconds{320}) continue;
    ASSERT_LE(std::chrono::abs(after - before), std::max(Microseconds{160}, before / 64));
    ASSERT_EQ(read.round_trips[0].is_ipv4_only(), exact.is_ipv4_only());
  }
}

TEST(Forms, AListHasEachSetAsRunsOrBitsWhicheverIsShorter) {
  const List list{WallTime{Milliseconds{1}}, set_of({0, 2, 4, 9}), {{5, 6}}, first_slots(100), 100, true, {}, {}, true};
  const std::string hex =
      "01000000000000008000"
      "01021502"
      "00010064"
      "0100"
      "01050000000600000000000000"
      "6400000001";
  EXPECT_EQ(to_hex(encode(list)), hex);
  EXPECT_EQ(decode<List>(from_hex(hex)).reports, list.reports);
  for (const std::string_view longer : {"00010001", "01020100", "0104ffffffff"}) {
    const Bytes bytes = from_hex(longer);
    Reader reader(bytes);
    EXPECT_THROW(Bitmap::read_shortest(reader), Invalid) << longer;
  }
}

TEST(Forms, HashTreesHaveTheirRoots) {
  Body body;
  body[Section::kDealings] = {{0, {1}}, {1, {2}}};
  body[Section::kLists] = {{3, {3}}};
  body[Section::kChanges] = {{250'000, {4}}};
  body[Section::kNonces] = {{1024, {5}}};
  EXPECT_EQ(to_hex(other_parts_tree(body).root()), "497618e3216368228d9db9ec87c8c5932ef98bff544426ba103ba55c4f2c040a");
  EXPECT_EQ(to_hex(StateIndex::of(Bytes(70'000, 7)).hash()),
            "e3cbdb2694f4afd4d5c195b8603099da6128771c552e6ae3ec28feb1956b436e");
}

TEST(Forms, APartOutsideTheTreeDoesNotMatchTheHeader) {
  const Chain chain(small_genesis(4, 4));
  Block block = decode<Block>(encode(make_block(*chain.context, chain.body())));
  EXPECT_TRUE(block.header.has_parts_tree && block.header.has_paged_state && block.body_matches_header());
  block.body[Section::kNonces].push_back({1 << 18, {1}});
  EXPECT_FALSE(block.body_matches_header());
}

// Nodes of release 0.3.0 refuse them, so taking one would split the committee.
TEST(Forms, Version2TakesNoPartOfTheNewForm) {
  Chain chain(small_genesis(4, 4, {2}), every_version());
  chain.close();
  auto report = body_of<Report>(chain.report(0).bytes);
  report.is_short = true;
  EXPECT_THROW(check_part(*chain.context, Section::kReports, chain.sign(key_of(0), Purpose::kReport, 0, report)),
               Invalid);
  EXPECT_THROW(check_part(*chain.context, Section::kLists, chain.sign(chain.seat_key(0), Purpose::kList, 0, List{})),
               Invalid);
}

TEST(Forms, OnlyAShortReportUnderVersion6SaysThatOnlyIpv6Answered) {
  const RoundTrip marked = in_one_byte(RoundTrip::over_ipv6_only(Milliseconds{30}));
  for (const RuleVersion version : {RuleVersion{4}, RuleVersion{5}, RuleVersion{6}}) {
    Chain chain(small_genesis(4, 4, version));
    chain.close();
    for (const bool is_short : {false, true}) {
      auto report = body_of<Report>(chain.report(0, Microseconds{900}, version).bytes);
      report.is_short = is_short;
      report.round_trips.front() = marked;
      Body body;
      const Part& part = body[Section::kReports].emplace_back(chain.sign(key_of(0), Purpose::kReport, 0, report));
      if (is_short && version < RuleVersion{6}) {
        EXPECT_THROW(check_part(*chain.context, Section::kReports, part), Invalid);
        continue;
      }
      check_part(*chain.context, Section::kReports, part);
      const bool is_rounded = !is_short && version == RuleVersion{6};
      EXPECT_EQ(measurements_of(*chain.context, body).front().units, marked.units + (is_rounded ? 1 : 0));
    }
  }
}

TEST(Forms, AProvenFindingIsEncodedAsOneThatOlderClientsRead) {
  const Finding proven{.status = Status::kVerified, .margin = 9, .within_km = 500, .basis = Basis::kProven};
  const Bytes bytes = encode(Verdict{.relays = {{}}, .findings = {proven}});
  EXPECT_THAT(to_hex(bytes), ::testing::EndsWith("0900f50102"));
  EXPECT_EQ(decode<Verdict>(bytes).findings[0], proven);
}

TEST(DueChanges, ABlockHoldsTheVersionThatTheListsName) {
  const Chain chain(small_genesis(20, 7));
  const auto new_key = [&](std::uint32_t key) {
    return chain.change(key_of(key), {Enrolment::of(key_of(key), description_of(3))});
  };
  Body body = chain.body_with({new_key(25)}, 3);
  const auto check = [&] { check_block(*chain.context, make_block(*chain.context, body)); };
  EXPECT_NO_THROW(check());
  for (const Part& other : {new_key(26), chain.change(key_of(3), {Departure{description_of(3).id}})}) {
    body[Section::kChanges] = {other};
    EXPECT_THROW(check(), Invalid);
  }
  body[Section::kChanges].clear();
  EXPECT_THAT(check, ThrowsMessage<Invalid>(HasSubstr("lacks a change")));
}

TEST(DueChanges, AListHasOneQuotaForJoinsAndAnotherForTheRoster) {
  const Chain chain(small_genesis(20, 7));
  const auto check = [&](std::vector<ChangeName> names) {
    check_part(*chain.context, Section::kLists,
               chain.sign(chain.seat_key(0), Purpose::kList, 0, List{.changes = std::move(names)}));
  };
  EXPECT_NO_THROW(check({{0}, {19}, {20}, {21}}));
  EXPECT_THROW(check({{0}, {1}, {19}}), Invalid);
  EXPECT_THROW(check({{20}, {21}, {22}}), Invalid);
  EXPECT_THROW(check({{20, 1}, {20, 2}}), Invalid);
  EXPECT_EQ(ChangeQuota::of(128, 9000).of_joins, 562);
  EXPECT_EQ(ChangeQuota::of(128, kMostRelays - 1).of_joins, 1);
}

TEST(Forms, AListHasEachNameAsAStepAndSixteenBytes) {
  const List list{.changes = {{5, 6, 7}, {305, 8, 9}}};
  const std::string hex =
      "00000000000000008100010001000100"
      "02"
      "0506000000000000000700000000000000"
      "ac0208000000000000000900000000000000"
      "0000000000";
  EXPECT_EQ(to_hex(encode(list)), hex);
  EXPECT_EQ(decode<List>(from_hex(hex)).changes, list.changes);
  EXPECT_THROW(decode<List>(encode(List{.changes = {{5}, {4}}})), Invalid);
}

// An operator can find two entries whose tags begin alike with 2^32 hashes, and have the directory list one of them.
TEST(DueChanges, ACollisionInEightBytesEnrolsNothingThatTheDirectoryLacks) {
  const Chain chain(small_genesis(20, 7));
  const Change unlisted{Enrolment::of(key_of(25), description_of(3))};
  const Digest hash =
      hash_of("change-tag", chain.context->state.beacon, listing_needed(unlisted, chain.context->state.roster));
  const Body body = chain.body_with({chain.change(key_of(25), unlisted)}, 0, [&](std::uint32_t, List& list) {
    list.changes = {{change_slot(*chain.context, unlisted.id()), Reader(hash.bytes).get<std::uint64_t>()}};
  });
  EXPECT_THAT([&] { check_block(*chain.context, make_block(*chain.context, body)); },
              ThrowsMessage<Invalid>(HasSubstr("directories do not list")));
}

TEST(DueChanges, EachVersionTakesOnlyListsWithItsOwnTags) {
  for (const RuleVersion version : {RuleVersion{3}, RuleVersion{4}}) {
    const Chain chain(small_genesis(4, 4, version), every_version());
    const auto check = [&](bool has_short_tags) {
      check_part(*chain.context, Section::kLists,
                 chain.sign(chain.seat_key(0), Purpose::kList, 0, List{.has_short_tags = has_short_tags}));
    };
    EXPECT_NO_THROW(check(version == RuleVersion{3}));
    EXPECT_THROW(check(version != RuleVersion{3}), Invalid);
  }
}

}  // namespace
}  // namespace forms_test
}  // namespace driftway::testing
