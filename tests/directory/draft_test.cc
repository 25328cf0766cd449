#include "directory/draft.h"

#include <fmt/ranges.h>

#include "directory/directory_file.h"
#include "directory/onionoo.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace draft_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

std::string row(std::string_view id, std::string_view address) {
  return fmt::format("{},{},{}\n", id, std::string(64, 'a'), address);
}

std::string three_rows() {
  return "id,key,address\n" + row("a", "192.0.2.11") + row("b", "192.0.2.22 2001:db8::22") + row("c", "192.0.2.33");
}

TEST(DraftFromCsv, EveryCutIsRefusedOrDoubtedOrChangesNothing) {
  const std::string whole = three_rows();
  const DraftBasis basis{draft_from_csv(whole, "d.csv", {}, {}).relays};
  for (std::size_t size = whole.find('\n'); size <= whole.size(); ++size) {
    const Draft draft = draft_from_csv(whole.substr(0, size), "d.csv", basis, {});
    EXPECT_EQ(draft.doubts.empty(), edition_rows(draft.relays) == edition_rows(basis.last)) << size;
  }
}

TEST(DraftFromCsv, NamesBadRowsAndKeepsTheirRelaysAsTheyWere) {
  const DraftBasis basis{draft_from_csv(three_rows(), "d.csv", {}, {}).relays, {"c"}};
  const Draft draft =
      draft_from_csv("id,key,address\n" + row("a", "nowhere") + row("b", "::1") + row("b", "::2") +
                         row("d", "::1,more") + row("e", "192.0.2.5:443") + row("f\u00e9", "::1") + row("g", "0.0.0.0"),
                     "d.csv", basis, {});
  EXPECT_THAT(draft.skipped,
              ElementsAre(HasSubstr("line 2: address"), HasSubstr("line 4: id \"b\""), HasSubstr("line 5"),
                          HasSubstr("line 7: an id"), HasSubstr("line 8: 0.0.0.0")));
  ASSERT_THAT(draft.relays, ElementsAre(Key("a"), Key("b"), Key("e")));
  EXPECT_EQ(draft.relays.at("b").listing, basis.last.at("b").listing);
  EXPECT_THAT(draft.doubts, ElementsAre());
}

TEST(DraftFromCsv, DoubtsAnEditionThatIsOlderThanTheOneThatItLastCopied) {
  const auto at = [](int seconds) { return WallTime{Seconds{seconds}}; };
  const auto draft_of = [&](const std::string& rows, int published, const DraftBasis& basis) {
    return draft_from_csv(signed_directory_text(rows, {{}, at(published), at(99)}, SecretKey(KeySeed{1})), "d.csv",
                          basis, at(9));
  };
  const std::string after_ban = "id,key,address\n" + row("a", "192.0.2.11");
  const Draft last = draft_of(after_ban, 5, {});
  const DraftBasis basis{.last = last.relays, .last_copied_time = last.copied_time};
  EXPECT_THAT(draft_of(three_rows(), 4, basis).doubts, ElementsAre(HasSubstr("had a newer one")));
  EXPECT_THAT(draft_of(three_rows(), 6, basis).doubts, ElementsAre());
  EXPECT_THAT(draft_of(after_ban, 3, basis).doubts, ElementsAre());
  EXPECT_EQ(draft_of(after_ban, 3, basis).copied_time, at(5));
}

TEST(DraftFromCsv, TakesNoPlaceholderForAKey) {
  const DraftBasis basis{draft_from_csv(three_rows(), "d.csv", {}, {}).relays};
  std::string text = three_rows();
  text.replace(text.rfind(std::string(64, 'a')), 64, 64, '0');
  const Draft draft = draft_from_csv(text, "d.csv", basis, {});
  EXPECT_EQ(edition_rows(draft.relays), edition_rows(basis.last));
  EXPECT_THAT(draft.skipped, ElementsAre(HasSubstr("all zeros")));
}

TEST(DraftFromTor, TakesAPrivateNetworksWordForNoRelayOnTheInternet) {
  const auto refusal = [](bool is_unchecked, const char* listed_at) {
    const DraftBasis basis{draft_from_csv("id,key,address\n" + row("A", listed_at), "d.csv", {}, {}).relays};
    return draft_from_tor({.routers = {{"", "A", parse_addresses("10.0.0.9")}}, .is_unchecked = is_unchecked}, {},
                          basis, {})
        .refusal;
  };
  EXPECT_THAT(refusal(true, "11.0.0.1"), testing::Optional(HasSubstr("on the Internet")));
  EXPECT_THAT(refusal(true, "10.0.0.1 2a00::1"), testing::Optional(HasSubstr("on the Internet")));
  EXPECT_FALSE(refusal(true, "10.0.0.1"));
  EXPECT_FALSE(refusal(false, "11.0.0.1"));
}

TEST(DraftFromTor, FollowsTorsAddressesInTheFamiliesThatWereAskedFor) {
  const auto router = [](const char* id) { return TorRouter{"", id, parse_addresses("192.0.2.9 2001:db8::9")}; };
  const auto request = [](const char* id, const char* at) {
    return EndorsedRequest{id, {{{}, parse_addresses(at)}, WallTime{}}};
  };
  const std::array requests{request("A", "192.0.2.9"), request("B", "192.0.2.1 2001:db8::9"), request("D", "::1")};
  const Draft draft = draft_from_tor({.routers = {router("A"), router("B"), router("C")}}, requests, {}, {});
  ASSERT_THAT(draft.relays, ElementsAre(Key("A"), Key("B")));
  EXPECT_EQ(to_string(draft.relays.at("A").listing.addresses), "192.0.2.9");
  EXPECT_EQ(to_string(draft.relays.at("B").listing.addresses), "192.0.2.9 2001:db8::9");
  EXPECT_THAT(draft.notes, ElementsAre(HasSubstr("\"B\"")));
  EXPECT_THAT(draft.skipped, ElementsAre(HasSubstr("\"D\"")));
}

TEST(DraftFromTor, ColludersWhoStopTheirRoutersHoldUpOneEditionAndAFilteredListAll) {
  const auto is_doubted = [](int lost, int hours) {
    DraftBasis basis{.last_source_time = WallTime{}};
    TorConsensus source{.valid_after = WallTime{std::chrono::hours{hours}}};
    for (int relay = 0; relay < 100; ++relay) {
      basis.last[std::to_string(relay)] = {{{}, parse_addresses("192.0.2.9")}};
      if (relay >= lost) source.routers.push_back({"", std::to_string(relay), parse_addresses("192.0.2.9")});
    }
    return !draft_from_tor(source, {}, basis, source.valid_after).doubts.empty();
  };
  EXPECT_TRUE(is_doubted(15, 1));
  EXPECT_FALSE(is_doubted(15, 2));
  EXPECT_TRUE(is_doubted(21, 100));
}

TEST(DraftFromCsv, KeepsEveryRelayOfARowWithACellTooManyOrWithStrayQuotes) {
  const DraftBasis basis{draft_from_csv(three_rows(), "d.csv", {}, {}).relays};
  for (const std::string& text :
       {"id,key,address\n" + row("a", "192.0.2.11,::1") + row("b", "\"192.0.2.22") + row("c", "192.0.2.33\""),
        std::string("address,id,key\n::1,::2,a,k\n::1,::2,b,k\n::1,::2,c,k\n")}) {
    const Draft draft = draft_from_csv(text, "d.csv", basis, {});
    EXPECT_EQ(edition_rows(draft.relays), edition_rows(basis.last));
    EXPECT_THAT(draft.doubts, ElementsAre());
  }
}

TEST(Draft, BansAFingerprintInEachOfTorsSpellings) {
  const std::string id(40, 'E');
  const std::string groups = fmt::to_string(fmt::join(std::vector<std::string>(10, "EEEE"), " "));
  for (const std::string& ban : {std::string(40, 'e'), "$" + id, "$" + id + "~nick", "$" + id + "=nick", groups}) {
    const DraftBasis basis{{{id, {{{}, parse_addresses("192.0.2.9")}}}}, {ban}};
    for (const Draft& draft : {draft_from_tor({.routers = {{"", id, parse_addresses("192.0.2.9")}}}, {}, basis, {}),
                               draft_from_csv("id,key,address\n" + row(id, "192.0.2.9"), "d.csv", basis, {})}) {
      EXPECT_THAT(draft.relays, ElementsAre()) << ban;
      EXPECT_THAT(draft.doubts, ElementsAre()) << ban;
    }
  }
}

std::string details(std::string_view more = "") {
  return fmt::format(R"({{"relays_published":"2027-01-08 12:00:00","relays":[
      {{"fingerprint":"{0}","running":true,"or_addresses":["192.0.2.1:9001","[2001:db8::1]:443"],"flags":["Fast"]}},
      {{"fingerprint":"{0}","running":false,"or_addresses":["192.0.2.2:9001"]}},
      {{"fingerprint":"abc","running":true,"or_addresses":["192.0.2.3:9001"]}},
      7],{1}"bridges":[]}})",
                     std::string(40, 'e'), more);
}

TEST(Onionoo, GivesTheRunningRelaysAndNamesTheMalformed) {
  const TorConsensus read = parse_onionoo_details(details(), "d.json");
  ASSERT_EQ(read.routers.size(), 1);
  EXPECT_EQ(read.routers[0].fingerprint, std::string(40, 'E'));
  EXPECT_EQ(to_string(read.routers[0].addresses), "192.0.2.1 2001:db8::1");
  EXPECT_THAT(read.skipped, ElementsAre(HasSubstr("d.json, relay 3"), HasSubstr("d.json, relay 4")));
}

TEST(Onionoo, ThatLeavesOutOverATenthIsDoubtedHoweverOldTheLastEditionIs) {
  const auto is_doubted = [](int left_out, int stopped) {
    DraftBasis basis{.last_source_time = WallTime{}};
    std::vector<std::string> relays;
    for (int relay = 0; relay < 100; ++relay) {
      const std::string id = fmt::format("{:040X}", relay);
      basis.last[id] = {{{}, parse_addresses("192.0.2.9")}};
      if (relay < left_out) continue;
      relays.push_back(fmt::format(R"({{"fingerprint":"{}","running":{},"or_addresses":["192.0.2.9:9001"]}})", id,
                                   relay >= left_out + stopped));
    }
    const TorConsensus source = parse_onionoo_details(
        fmt::format(R"({{"relays_published":"2027-01-08 12:00:00","relays":[{}]}})", fmt::join(relays, ",")), "d.json");
    return !draft_from_tor(source, {}, basis, source.valid_after).doubts.empty();
  };
  EXPECT_TRUE(is_doubted(11, 0));
  EXPECT_FALSE(is_doubted(10, 0));
  EXPECT_FALSE(is_doubted(5, 15));
  EXPECT_TRUE(is_doubted(0, 21));
}

TEST(Onionoo, IsNotStoppedByHalfALetterInAnotherField) {
  EXPECT_EQ(parse_onionoo_details(details(R"("contact":"\ud83d \uDE00",)"), "d.json").routers.size(), 1);
}

TEST(Onionoo, RefusesEveryCutAndAPage) {
  const auto failure = [](const std::string& text) {
    return failure_of([&] { parse_onionoo_details(text, "d.json"); });
  };
  for (std::size_t size = 0; size < details().size(); ++size) {
    ASSERT_THAT(failure(details().substr(0, size)), HasSubstr("cut short")) << size;
  }
  EXPECT_THAT(failure(details(R"("relays_truncated":9,)")), HasSubstr("`limit`"));
  EXPECT_THAT(failure(details(R"("relays_skipped":9,)")), HasSubstr("`offset`"));
  EXPECT_THAT(failure("[]"), HasSubstr("no array named \"relays\""));
}

}  // namespace
}  // namespace draft_test
}  // namespace driftway::test
