#include "log/table.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "frozen/format2/table.h"
#include "tests/log/chain.h"

namespace driftway {
namespace table_test {
namespace {

using rule2::kEpochsBetweenFreshStarts;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Country kGermany{{'D', 'E'}};
constexpr Country kFrance{{'F', 'R'}};
constexpr Country kLuxembourg{{'L', 'U'}};

Finding verified(std::uint16_t margin, std::vector<Country> countries) {
  return {Status::kVerified,  Reason::kSupported, 90, Estimate{{}, 100}, std::move(countries), Epoch{1}, margin, 250,
          Basis::kOtherPlaces};
}

// One relay.
struct TableTest : ::testing::Test {
  Finding row(std::uint32_t epoch, const Finding& finding) {
    const Verdict verdict{.epoch = {epoch}, .complete = true, .relays = {{}}, .findings = {finding}};
    const Verdict table = table_of(verdict, roster, rules);
    remember_findings(roster, verdict, rules);
    return table.findings.at(0);
  }

  Roster roster = Roster(1);
  RuleVersion rules = kNewestRules;
};

// Its key of zeros starts the relay afresh in the multiples of the period.
struct TableOfVersion2Test : TableTest {
  TableOfVersion2Test() { rules = {2}; }
};

TEST_F(TableOfVersion2Test, WorsensAtOnceAndImprovesAtTheFreshStart) {
  EXPECT_EQ(row(1, verified(6, {kGermany})).margin, 6);
  EXPECT_EQ(row(2, verified(4, {kGermany, kLuxembourg})).margin, 4);
  const Finding held = row(3, verified(7, {kGermany, kFrance}));
  EXPECT_EQ(held.margin, 4);
  EXPECT_THAT(held.countries, ElementsAre(kGermany, kFrance, kLuxembourg));
  const Finding fresh = row(kEpochsBetweenFreshStarts, verified(7, {kGermany}));
  EXPECT_EQ(fresh.margin, 7);
  EXPECT_THAT(fresh.countries, ElementsAre(kGermany));
}

TEST_F(TableTest, RecoversWithItsVerdict) {
  ASSERT_EQ(row(1, verified(1, {kGermany, kFrance})).margin, 1);
  for (std::uint32_t epoch = 2; epoch < 20; ++epoch) {
    const Finding stated = row(epoch, verified(6, {kGermany}));
    EXPECT_EQ(stated.margin, 6);
    EXPECT_THAT(stated.countries, ElementsAre(kGermany));
  }
}

TEST_F(TableTest, KeepsADoubtWhileTwoOfTheLastEightEpochsRaisedIt) {
  for (std::uint32_t first = 1; first < 300; first += 13) {
    row(first, verified(1, {kGermany, kFrance, kLuxembourg}));
    row(first + 1, {});
    row(first + 2, verified(2, {kGermany, kFrance}));
    for (std::uint32_t epoch = first + 3; epoch < first + 13; ++epoch) {
      const Finding stated = row(epoch, verified(6, {kGermany}));
      const bool is_kept = epoch <= first + kEpochsOfDoubt;
      EXPECT_EQ(stated.margin, is_kept ? 2 : 6);
      EXPECT_EQ(stated.countries, (is_kept ? std::vector{kGermany, kFrance} : std::vector{kGermany}));
    }
  }
}

TEST_F(TableTest, AnEpochThatRuledOutNoCountryCountsForEach) {
  row(1, verified(6, {kGermany, kFrance}));
  row(2, verified(6, {}));
  EXPECT_THAT(row(3, verified(6, {kGermany})).countries, ElementsAre(kGermany, kFrance));
  row(4, verified(6, {}));
  EXPECT_THAT(row(5, verified(6, {kGermany})).countries, IsEmpty());
}

TEST_F(TableOfVersion2Test, RemembersOneBadHourUntilTheFreshStart) {
  ASSERT_EQ(row(1, verified(1, {kGermany, kFrance})).margin, 1);
  for (std::uint32_t epoch = 2; epoch < kEpochsBetweenFreshStarts; ++epoch) {
    EXPECT_EQ(row(epoch, verified(6, {kGermany})).margin, 1);
  }
  EXPECT_EQ(row(kEpochsBetweenFreshStarts, verified(6, {kGermany})).margin, 6);
}

TEST_F(TableTest, RulesOutNoCountryWhereTheVerdictDoesNotOrTheRelayIsNotVerified) {
  row(1, verified(6, {kGermany}));
  EXPECT_THAT(row(2, verified(6, {})).countries, IsEmpty());
  EXPECT_THAT(row(3, {.reason = Reason::kInconclusive, .countries = {kFrance}}).countries, IsEmpty());
}

TEST_F(TableOfVersion2Test, RemembersAnEpochThatRuledOutNoCountry) {
  row(1, verified(6, {kGermany, kFrance}));
  row(2, verified(6, {}));
  EXPECT_THAT(row(3, verified(6, {kGermany})).countries, IsEmpty());
  rules = {1};  // Its epochs must recompute.
  EXPECT_THAT(row(4, verified(6, {kGermany})).countries, ElementsAre(kGermany));
}

TEST_F(TableTest, NeverStatesMoreThanItsEpochsVerdict) {
  Random random(Digest{}, "findings");
  for (std::uint32_t epoch = 1; epoch < 1000; ++epoch) {
    Finding found = verified(static_cast<std::uint16_t>(1 + random.below(9)), {});
    for (const Country country : {kGermany, kFrance, kLuxembourg}) {
      if (random.below(2) == 0) found.countries.push_back(country);
    }
    found.within_km = static_cast<std::uint16_t>(250 << random.below(3));
    if (random.below(5) == 0) found = {.countries = found.countries};
    const Finding stated = row(epoch, found);
    EXPECT_LE(stated.margin, found.margin);
    EXPECT_TRUE(stated.countries.empty() ||
                (!found.countries.empty() && std::ranges::includes(stated.countries, found.countries)));
    EXPECT_EQ(stated, (Finding{found.status, found.reason, 0, std::nullopt, stated.countries, found.since,
                               stated.margin, found.within_km, found.basis}));
  }
}

bool has_a_past(const Relay& relay) { return !std::holds_alternative<std::monostate>(relay.stated); }

// Relays whose state says that they have had a margin of 0.
testing::Chain chain_with_a_past() {
  Genesis genesis = testing::small_genesis(20, 4);
  for (Relay& founder : genesis.founders) founder.stated = RecentFindings{.countries = {{kGermany, UINT8_MAX}}};
  return testing::Chain(genesis);
}

TEST(Table, ForgetsAfterEightEpochsThoughTheyAreIncomplete) {
  testing::Chain chain = chain_with_a_past();
  for (std::uint32_t epoch = 0; epoch < kEpochsOfDoubt; ++epoch) {
    EXPECT_TRUE(std::ranges::all_of(chain.context->state.roster, has_a_past));
    Body body = chain.body([](std::uint32_t, List& list) { list.reports = {}; });
    body[Section::kReports].clear();
    ASSERT_FALSE(chain.close(body).statement.complete);
  }
  EXPECT_TRUE(std::ranges::none_of(chain.context->state.roster, has_a_past));
}

TEST(Table, ForgetsWhatItStatedOfAnotherClaim) {
  testing::Chain chain = chain_with_a_past();
  const Roster before = chain.context->state.roster;
  constexpr std::uint32_t kMover = 3;
  Description moved = before[kMover].entry.description;
  ++moved.claim.position.latitude_tenths;
  const SecretKey key = testing::key_of(kMover);
  const Body body = chain.body_with({chain.change(key, {Enrolment::of(key, moved)})});
  const Roster after = chain.close(body).next.roster;
  for (std::uint32_t relay = 0; relay < after.size(); ++relay) {
    EXPECT_EQ(has_a_past(after[relay]), relay != kMover) << relay;
  }
}

}  // namespace
}  // namespace table_test
}  // namespace driftway
