#include "client/filter.h"

#include <gmock/gmock.h>

#include <unistd.h>
#include "client/system/groups_file.h"

#include <set>

#include "client/failure.h"
#include "files/whole_file.h"
#include "geo/country_codes.h"
#include "geo/sphere.h"

namespace driftway::client {
namespace filter_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::StartsWith;
using enum Basis;

class ChoiceTest : public ::testing::Test {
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

  static Filter filter_of(std::initializer_list<std::pair<const char*, const char*>> settings) {
    Filter filter;
    for (const auto& [name, text] : settings) filter.set(name, text, Groups());
    return filter;
  }
  std::string refusal(std::initializer_list<std::pair<const char*, const char*>> settings) const {
    try {
      Choice(verdict, filter_of(settings), Spelling::kOption).require_enough();
      return "";
    } catch (const Failure& failure) {
      EXPECT_EQ(failure.cause, Cause::kTooFewRelays);
      return failure.what();
    }
  }

  Verdict verdict;
};

TEST_F(ChoiceTest, PrefersTheProvenOnlyIfTheyAreHalfOfTheirEquals) {
  add("a", "DE", kProven, 250, "DE");
  add("b", "DE", kOtherPlaces, 250, "DE");
  add("c", "DE", kOtherPlaces, 250, "DE");
  for (int relay = 0; relay < 9; ++relay) add("weaker", "DE", kOwnTown, 250, "DE");
  EXPECT_THAT(in("DE"), ElementsAre("a", "b", "c"));
  EXPECT_THAT(ids(filter_of({{"country", "DE"}, {"least_basis", "proven"}})), ElementsAre("a"));
  add("d", "DE", kProven, 250, "DE");
  EXPECT_THAT(in("DE"), ElementsAre("a", "d"));
}

TEST_F(ChoiceTest, AFewProvenDoNotHideATownThatOnlyVouchesForItself) {
  add("a", "DE", kProven, 250, "DE");
  add("b", "DE", kOwnTown, 250, "DE");
  add("c", "DE", kOwnTown, 250, "DE");
  EXPECT_THAT(in("DE"), ElementsAre("a", "b", "c"));
}

TEST_F(ChoiceTest, AProvenRelayThatMayBeAbroadHidesNoNearerOne) {
  add("wide", "LU", kProven, 1000, "DE,FR,LU");
  add("near", "LU", kOtherPlaces, 250, "DE,LU");
  EXPECT_THAT(in("LU"), ElementsAre("near"));
}

TEST_F(ChoiceTest, RanksAllWithoutAProofAlike) {
  add("a", "LU", kNone, kFarthest.value, "LU").status = Status::kVerified;
  add("b", "LU", kNone, kFarthest.value, "DE,LU").status = Status::kVerified;
  EXPECT_THAT(in("LU"), ElementsAre("a", "b"));
}

TEST_F(ChoiceTest, ExcludesWhateverTheEvidenceLeavesPossible) {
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

TEST_F(ChoiceTest, ATerritoryCountsUnderItsState) {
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

TEST_F(ChoiceTest, EachCountryOffersItsStrongestEvidence) {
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

TEST_F(ChoiceTest, AConditionThatRemovesTheStrongestDoesNotBringInWeakerOnes) {
  add("stockholm", "SE", kOtherPlaces, 250, "FI,SE");
  add("lone town", "SE", kOwnTown, 250, "SE").margin = 90;
  EXPECT_THAT(ids({.claimed = parse_countries("SE"), .excluded = parse_countries("FI")}), IsEmpty());
  EXPECT_THAT(ids({.claimed = parse_countries("SE"), .least_margin = 50}), IsEmpty());
}

TEST_F(ChoiceTest, ANearerProofDoesNotHideOneThatLeavesNoOtherCountry) {
  add("lucky", "US", kOtherPlaces, 100, "US");
  add("seattle", "US", kOtherPlaces, 250, "CA,US");
  add("kansas", "US", kOtherPlaces, 1000, "US");
  add("detroit", "US", kOtherPlaces, 500, "CA,US");
  EXPECT_THAT(in("US"), ElementsAre("lucky", "seattle", "kansas"));
}

TEST_F(ChoiceTest, TheAssuranceIsThatOfTheWeakestRelay) {
  add("a", "US", kOtherPlaces, 500, "CA,PR,US");
  add("b", "US", kOwnTown, 250, "MX,US");
  add("unverified", "US", kNone, 0, "RU");
  EXPECT_THAT(assurance_of(verdict, parse_country("US")),
              ::testing::FieldsAre(2, kOwnTown, 500, false, parse_countries("CA,MX")));
  verdict.findings[0].countries.clear();
  EXPECT_TRUE(assurance_of(verdict, parse_country("US")).anywhere);
}

TEST_F(ChoiceTest, ATerritorysAssuranceNamesItsState) {
  add("a", "HK", kOtherPlaces, 250, "CN,HK");
  EXPECT_EQ(assurance_of(verdict, parse_country("HK")).others, parse_countries("CN"));
}

// A limit: the rows are the same whether the first is in Spain and the second honest, or the first honest and the
// second in a town that colluders faked. Faking takes no machine nearby, so the choice goes with the first.
TEST_F(ChoiceTest, CannotTellAnHonestTownFromAFakedOneBesideALooseProof) {
  add("may-be-abroad", "PT", kOtherPlaces, 1000, "ES,FR,MA,PT");
  add("may-be-faked", "PT", kOwnTown, 250, "PT");
  EXPECT_THAT(in("PT"), ElementsAre("may-be-abroad"));
  EXPECT_THAT(refusal({{"country", "PT"}, {"not_in", "ES"}}), StartsWith("--not-in leaves no relay"));
  EXPECT_THAT(ids(filter_of({{"country", "PT"}, {"not_in", "ES"}, {"any_evidence", "1"}})),
              ElementsAre("may-be-faked"));
}

TEST_F(ChoiceTest, ThatIsEmptyFailsAndNamesTheFilterThatTookTheLastRelay) {
  EXPECT_THAT(refusal({}), StartsWith("the verdict leaves no relay"));
  add("singapore", "SG", kNone, 0, "SG");
  EXPECT_THAT(refusal({}), StartsWith("the verdict leaves no relay"));
  add("zurich", "CH", kOtherPlaces, 250, "CH,DE").margin = 9;
  add("lugano", "CH", kOtherPlaces, 250, "CH,IT");
  add("reykjavik", "IS", kOwnTown, 250, "IS");
  EXPECT_EQ(refusal({{"country", "CH,SG"}}), "");
  EXPECT_THAT(refusal({{"country", "JP"}, {"not_in", "DE"}}), StartsWith("--country leaves no relay"));
  EXPECT_THAT(refusal({{"country", "SG"}}), StartsWith("--country leaves no relay"));
  EXPECT_THAT(refusal({{"country", "IS"}, {"least_basis", "other-places"}}),
              StartsWith("--least-basis leaves no relay"));
  EXPECT_THAT(refusal({{"least_margin", "10"}, {"not_in", "DE"}}), StartsWith("--least-margin leaves no relay"));
  EXPECT_THAT(refusal({{"least_margin", "9"}, {"not_in", "DE"}}), StartsWith("--not-in leaves no relay"));
  EXPECT_EQ(refusal({{"least_count", "3"}}), "");
  EXPECT_THAT(refusal({{"least_count", "3"}, {"country", "CH"}, {"not_in", "DE"}}),
              StartsWith("--country leaves too few relays: --least-count asks for 3, and there are 1."));
}

TEST_F(ChoiceTest, CountsWhatEachFilterRemoved) {
  add("berlin", "DE", kOtherPlaces, 250, "DE");
  add("oslo", "NO", kOtherPlaces, 250, "NO");
  add("offline", "CH", kNone, 0, "CH");
  add("weak", "CH", kOwnTown, 250, "CH");
  add("thin", "CH", kOtherPlaces, 250, "CH").margin = 1;
  for (int relay = 0; relay < 2; ++relay) add("basel", "CH", kOtherPlaces, 250, "CH,DE,FR");
  add("bern", "CH", kOtherPlaces, 250, "CH");
  const Choice choice(verdict, filter_of({{"country", "CH,DE"}, {"not_in", "@eu"}, {"least_margin", "2"}}));
  EXPECT_EQ(choice.rows().size(), 1U);
  EXPECT_EQ(
      choice.account(),
      "removed 1 by country, 1 as not verified, 1 as weaker than their country's best (any_evidence keeps those), "
      "1 by least_margin, 1 by not_in for their claim, 2 by not_in as the evidence leaves such a country possible");
  EXPECT_EQ(choice.account(parse_country("DE")), "removed 1 by not_in for their claim");
}

TEST_F(ChoiceTest, PrefersEachBasisToAllBeforeItAndCanAskForAny) {
  for (std::uint8_t basis = 0; basis <= std::to_underlying(kLast); ++basis) {
    const std::string name(to_string(Basis{basis}));
    add(name.c_str(), "SE", Basis{basis}, 250 + 250 * std::min(basis, std::to_underlying(kOtherPlaces)), "FI,SE")
        .status = Status::kVerified;
    EXPECT_THAT(in("SE"), ElementsAre(name));
    EXPECT_THAT(ids(filter_of({{"least_basis", name.c_str()}})), ElementsAre(name));
  }
}

TEST_F(ChoiceTest, ATerritorysBestIsOfferedBesideItsStates) {
  add("miami", "US", kOtherPlaces, 250, "US");
  add("san juan", "PR", kOwnTown, 250, "PR");
  EXPECT_THAT(in("US"), ElementsAre("miami"));
  EXPECT_THAT(in("US,PR"), ElementsAre("miami", "san juan"));
}

TEST_F(ChoiceTest, RefusesASettingThatItDoesNotUnderstandAndNeverLoosensByARepeat) {
  for (const auto& setting : std::initializer_list<std::pair<const char*, const char*>>{{"notin", "DE"},
                                                                                        {"not_in", "@ue"},
                                                                                        {"not_in", "@"},
                                                                                        {"not_in", "@eu,"},
                                                                                        {"least_count", "0"},
                                                                                        {"least_basis", "proof"},
                                                                                        {"least_margin", "65536"},
                                                                                        {"all", "yes"}}) {
    EXPECT_THROW(filter_of({setting}), Invalid) << setting.first << setting.second;
  }
  const Filter twice = filter_of({{"least_margin", "5"}, {"least_margin", "1"}, {"not_in", "DE"}, {"not_in", "FR,DE"}});
  EXPECT_EQ(twice.least_margin, 5);
  EXPECT_EQ(twice.excluded, parse_countries("DE,FR"));
}

TEST_F(ChoiceTest, TheUnionHasOnlyItsOwnTerritories) {
  const std::vector<std::tuple<const char*, const char*, Position>> relays{
      {"copenhagen", "DK", {557, 126}},        {"nuuk", "GL", {642, -517}},
      {"danish nuuk", "DK", {642, -517}},      {"reunion", "RE", {-209, 555}},
      {"french reunion", "FR", {-209, 555}},   {"french noumea", "FR", {-223, 1665}},
      {"willemstad", "CW", {121, -689}},       {"oslo", "NO", {599, 107}},
      {"norwegian svalbard", "NO", {782, 156}}};
  for (const auto& [id, country, point] : relays) {
    add(id, country, kOtherPlaces, 250, country);
    verdict.relays.back().claim.position = point;
  }
  const auto within = [&](const char* list) { return ids(filter_of({{"country", list}})); };
  EXPECT_THAT(within("@eu"), ElementsAre("copenhagen", "reunion", "french reunion"));
  EXPECT_THAT(within("@eea"), ElementsAre("copenhagen", "reunion", "french reunion", "oslo"));
  EXPECT_THAT(within("DK,@eu"), ElementsAre("copenhagen", "nuuk", "danish nuuk", "reunion", "french reunion"));
  EXPECT_EQ(within("@nine-eyes").size(), relays.size());
}

TEST(Groups, AListsTextMeansTheSameAndHasOneSpelling) {
  const Groups groups;
  for (const auto& [list, text] : std::map<std::string, std::string>{{"us,PR,IS", "IS,US"},
                                                                     {"PR", "PR"},
                                                                     {"DE,@eu,RE", "@eu"},
                                                                     {"GL,@eu,NL,CH", "@eu,CH,NL,GL"},
                                                                     {"@eea,NO", "@eu,IS,LI,NO"},
                                                                     {"@eea,SJ,DK,FR,NL", "@eea,DK,FR,NL,SJ"}}) {
    EXPECT_EQ(groups.list_of(list).text(), text);
    EXPECT_EQ(groups.list_of(text).places(), groups.list_of(list).places()) << list;
  }
}

TEST(Groups, AreBuiltInOrTheUsersOwn) {
  Groups groups;
  for (const auto& [name, size] :
       {std::pair("@EU", 27), {"@eea", 30}, {"@five-eyes", 5}, {"@nine-eyes", 9}, {"@fourteen-eyes", 14}}) {
    const std::vector<Country> members = groups.countries_in(name);
    EXPECT_EQ(std::set(members.begin(), members.end()).size(), size) << name;
  }
  EXPECT_THAT([&] { groups.countries_in("EU"); }, ::testing::ThrowsMessage<Invalid>(HasSubstr("the group is @eu")));

  const std::filesystem::path file = std::filesystem::temp_directory_path() / fmt::format("groups-{}.csv", getpid());
  const auto read = [&](std::string_view rows) {
    write_file_atomically(file, fmt::format("group,countries\n{}", rows));
    groups = {};
    read_groups(file, groups);
  };
  read("Nordic,\"IS NO\u00a0SE, FI\"\n@avoid,@nordic @five-eyes\n");
  EXPECT_EQ(groups.countries_in("@nordic,CH"), parse_countries("IS,NO,SE,FI,CH"));
  EXPECT_EQ(groups.countries_in("@avoid").size(), 9U);
  for (const char* rows : {"eu,CH\n", "a,UK\n", "a,\n", "a,DE,FR\n", "a,@b\nb,DE\n", "a,DE\na,FR\n"}) {
    EXPECT_THAT([&] { read(rows); }, ::testing::ThrowsMessage<Error>(HasSubstr(", line "))) << rows;
  }
  write_file_atomically(file, "group,countries,note\nus,US PR,Mine\nb,DE,no\nc,DE, NL;US FR\n");
  EXPECT_THAT(
      [&] {
        Groups none;
        read_groups(file, none);
      },
      ::testing::ThrowsMessage<Error>(::testing::ContainsRegex("line 4: .*FR. is outside")));
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace filter_test
}  // namespace driftway::client
