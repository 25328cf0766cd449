#include "client/filter.h"

#include <gmock/gmock.h>

#include "files/claim_csv.h"
#include "geo/sphere.h"
#include "tests/support/known_bug.h"

namespace driftway::client {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum Basis;

class Choice : public ::testing::Test {
 protected:
  Finding& add(const char* id, const char* claimed, Basis basis, std::uint16_t within_km, const char* possible) {
    verdict.relays.push_back({.id = id, .claim = {parse_country(claimed)}});
    return verdict.findings.emplace_back(Finding{.status = basis == kNone ? Status::kUnverified : Status::kVerified,
                                                 .countries = parse_countries(possible),
                                                 .margin = 5,
                                                 .within_km = within_km,
                                                 .basis = basis});
  }
  std::vector<std::string> ids(const Filter& filter) const {
    std::vector<std::string> chosen;
    for (const Audited& relay : filtered(verdict, filter).relays) chosen.push_back(relay.id);
    return chosen;
  }
  std::vector<std::string> in(const char* list, Breadth breadth = Breadth::kStrongestEvidence) const {
    return ids({.claimed = parse_countries(list), .breadth = breadth});
  }
  std::vector<std::string> not_in(const char* list) const { return ids({.excluded = parse_countries(list)}); }

  Verdict verdict;
};

TEST_F(Choice, RanksAllWithoutAProofAlike) {
  add("a", "LU", kNone, kFarthest.value, "LU").status = Status::kVerified;
  add("b", "LU", kNone, kFarthest.value, "DE,LU").status = Status::kVerified;
  EXPECT_THAT(in("LU"), ElementsAre("a", "b"));
}

TEST_F(Choice, ExcludesWhateverTheEvidenceLeavesPossible) {
  Finding& finding = add("a", "LU", kOtherPlaces, 250, "DE,LU");
  EXPECT_THAT(ids({.claimed = parse_countries("LU"), .excluded = parse_countries("RU"), .least_margin = 5}),
              ElementsAre("a"));
  EXPECT_THAT(in("DE"), IsEmpty());
  EXPECT_THAT(not_in("DE"), IsEmpty());
  EXPECT_THAT(ids({.least_margin = 6}), IsEmpty());
  finding.countries.clear();
  EXPECT_THAT(not_in("RU"), IsEmpty());
  finding.status = Status::kUnverified;
  EXPECT_THAT(ids({.breadth = Breadth::kAllVerified}), IsEmpty());
  EXPECT_THAT(ids({.breadth = Breadth::kAll}), ElementsAre("a"));
}

TEST_F(Choice, ATerritoryCountsUnderItsState) {
  add("miami", "US", kOtherPlaces, 250, "US");
  add("san juan", "PR", kOtherPlaces, 250, "PR");
  add("santo domingo", "DO", kOtherPlaces, 500, "DO,PR");
  add("filed under its state", "US", kOtherPlaces, 250, "US");
  verdict.relays.back().claim.position = {184, -661};
  EXPECT_THAT(not_in("US"), IsEmpty());
  EXPECT_THAT(not_in("PR"), ElementsAre("miami"));
  EXPECT_THAT(in("US"), ElementsAre("miami", "san juan", "filed under its state"));
  EXPECT_THAT(in("PR"), ElementsAre("san juan"));
}

TEST_F(Choice, EachCountryOffersItsStrongestEvidence) {
  add("stockholm", "SE", kOtherPlaces, 500, "FI,SE");
  add("padded", "SE", kOtherPlaces, 1000, "DE,SE");
  for (int colluder = 0; colluder < 100; ++colluder) add("lone town", "SE", kOwnTown, 250, "SE");
  add("reykjavik", "IS", kOwnTown, 250, "IS");
  add("offline", "IS", kNone, 0, "IS");
  EXPECT_THAT(in("SE,IS"), ElementsAre("stockholm", "reykjavik"));
  EXPECT_EQ(in("SE,IS", Breadth::kAllVerified).size(), 103);
  EXPECT_EQ(in("SE,IS", Breadth::kAll).size(), 104);
  EXPECT_EQ(ids({}).size(), 103);
}

TEST_F(Choice, AConditionThatRemovesTheStrongestDoesNotBringInWeakerOnes) {
  add("stockholm", "SE", kOtherPlaces, 250, "FI,SE");
  add("lone town", "SE", kOwnTown, 250, "SE").margin = 90;
  EXPECT_THAT(ids({.claimed = parse_countries("SE"), .excluded = parse_countries("FI")}), IsEmpty());
  EXPECT_THAT(ids({.claimed = parse_countries("SE"), .least_margin = 50}), IsEmpty());
}

TEST_F(Choice, ANearerProofDoesNotHideOneThatLeavesNoOtherCountry) {
  add("lucky", "US", kOtherPlaces, 100, "US");
  add("seattle", "US", kOtherPlaces, 250, "CA,US");
  add("kansas", "US", kOtherPlaces, 1000, "US");
  add("detroit", "US", kOtherPlaces, 500, "CA,US");
  EXPECT_THAT(in("US"), ElementsAre("lucky", "seattle", "kansas"));
}

TEST_F(Choice, TheAssuranceIsThatOfTheWeakestRelay) {
  add("a", "US", kOtherPlaces, 500, "CA,PR,US");
  add("b", "US", kOwnTown, 250, "MX,US");
  add("unverified", "US", kNone, 0, "RU");
  EXPECT_THAT(assurance_of(verdict, parse_country("US")),
              ::testing::FieldsAre(2, kOwnTown, 500, false, parse_countries("CA,MX")));
  verdict.findings[0].countries.clear();
  EXPECT_TRUE(assurance_of(verdict, parse_country("US")).anywhere);
}

TEST_F(Choice, ATerritorysAssuranceNamesItsState) {
  add("a", "HK", kOtherPlaces, 250, "CN,HK");
  EXPECT_EQ(assurance_of(verdict, parse_country("HK")).others, parse_countries("CN"));
}

TEST_F(Choice, ARelayThatMayBeAbroadDoesNotHideOneThatCannotBe) {
  add("may-be-abroad", "PT", kOtherPlaces, 1000, "ES,FR,MA,PT");
  add("in-lisbon", "PT", kOwnTown, 250, "PT");
  ASSERT_EQ(in("PT", Breadth::kAllVerified).size(), 2U);
  KNOWN_BUG("country-offers-the-wrong-relays", std::ranges::count(in("PT"), "in-lisbon") == 1);
}

}  // namespace
}  // namespace driftway::client
