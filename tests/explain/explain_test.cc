#include <gmock/gmock.h>

#include <list>

#include "api/explanation_json.h"
#include "api/memory_limit.h"
#include "explain/epoch_accounts.h"
#include "explain/words.h"
#include "history/indexing.h"
#include "http/client/url_text.h"
#include "http/json.h"
#include "log/judging.h"
#include "tests/api/served_log.h"
#include "tests/log/chain.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace explain_test {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;
using enum HttpStatus;

constexpr Position kFrankfurt{501, 87};
constexpr const char* kHostileId = "z/../<b>&=?#%20+\"";

// Relays in Frankfurt, and some special ones, which sort last.
enum Special : std::uint8_t { kLiar = 30, kMisplaced, kOffline, kMute, kLonely, kHostile, kRelays };

Genesis made_up_genesis(RuleVersion rules) {
  Genesis genesis = testing::small_genesis(kRelays, 4, rules);
  const auto described = [&](Special relay) -> Description& { return genesis.founders[relay].entry.description; };
  described(kMisplaced).claim.country = {{'I', 'S'}};
  described(kLonely).claim = {{{'N', 'Z'}}, {-368, 1748}};
  genesis.founders[kLonely].standing = {};
  described(kHostile).id = kHostileId;
  described(kOffline).addresses = parse_addresses("192.0.2.7 2001:db8::7");
  described(kLiar).addresses = described(kMute).addresses = parse_addresses("192.0.2.8");
  described(kLiar).probe_port = 4444;
  return genesis;
}

class ExplainTest : public ::testing::Test {
 protected:
  explicit ExplainTest(RuleVersion rules = kNewestRules) : chain(made_up_genesis(rules)) {
    view.caught_up = true;
    close();
    close();
  }

  Position true_position(std::uint32_t relay) const {
    return relay == kLiar ? Position{407, -740} : chain.context->state.roster[relay].entry.description.claim.position;
  }

  Part report_of(std::uint32_t relay) const {
    std::vector<RoundTrip> trips;
    for (const RelayIndex partner : chain.context->schedule.partners_of({relay})) {
      const Kilometres away = distance(true_position(relay), true_position(partner.value));
      trips.push_back(partner.value == kOffline ? RoundTrip{RoundTrip::kNoAnswer}
                                                : RoundTrip::of(LatencyModel::built_in().at(away).typical));
      if (partner.value == passed_over) trips.back() = {};
    }
    return chain.sign(testing::key_of(relay), Purpose::kReport, relay,
                      Report{chain.context->epoch(), {relay}, {1}, trips});
  }

  void close() {
    std::vector<Part> reports;
    for (std::uint32_t relay = 0; chain.context->takes_reports() && relay < kRelays; ++relay) {
      if (relay != kMute) reports.push_back(report_of(relay));
    }
    Body body = chain.body([&](std::uint32_t /*seat*/, List& list) { list.reports = slots_of(reports); });
    body[Section::kReports] = reports;
    if (chain.close(body).statement.complete) view.last_complete = view.epoch;
    view.epoch = view.epoch + 1;
  }

  static std::string path(const std::string& id, const std::string& epoch = "latest") {
    return fmt::format("/v1/epochs/{}/explanation?relay={}", epoch, url_escaped(id));
  }
  Json explain(const std::string& id, const std::string& epoch = "latest") {
    return Json::parse(*local.answer({.target = path(id, epoch)}).body);
  }
  Json explain(Special relay) { return explain(testing::description_of(relay).id); }

  testing::Chain chain;
  std::uint32_t passed_over = kRelays;  // Nobody asks it.
  SetClock clock;
  NodeView view;
  std::shared_ptr<history::Index> index = std::make_shared<history::Index>();
  ApiSources sources{.network = chain.network,
                     .archive = chain.archive,
                     .clock = clock,
                     .view = [this] { return std::make_shared<const NodeView>(view); },
                     .history = index};
  Api local{sources, Audience::kLocal};
};

class ExplainFourthTest : public ExplainTest {
 protected:
  ExplainFourthTest() : ExplainTest({4}) {}
};

class ExplainBothTest : public ExplainTest, public ::testing::WithParamInterface<std::uint16_t> {
 protected:
  ExplainBothTest() : ExplainTest({GetParam()}) {}
};
INSTANTIATE_TEST_SUITE_P(Rules, ExplainBothTest, ::testing::Values(4, kNewestRules.value));

TEST_P(ExplainBothTest, EveryAccountAddsUpToTheSealedFinding) {
  const Json verdict = Json::parse(*local.answer({.target = "/v1/epochs/latest/verdict.json"}).body);
  ASSERT_EQ(verdict["relays"].size(), kRelays);
  for (const Json& row : verdict["relays"]) {
    const Json explanation = explain(row["id"].get<std::string>());
    EXPECT_EQ(explanation["finding"], row);
    if (explanation["rivals"].empty()) continue;
    EXPECT_EQ(explanation["rivals"][0]["score"], row["score"]) << row;
  }
}

TEST_F(ExplainTest, ARelayThatNoWitnessIsNearIsShownNowhere) {
  const Verdict sealed = chain.archive.load<Verdict>(Table::kVerdict, {1}).value();
  ASSERT_GT(sealed.findings[kLonely].estimate.value().radius_km, 10'000);
  const auto file = [&](const char* name) {
    return *local.answer({.target = fmt::format("/v1/epochs/1/{}", name)}).body;
  };
  for (const Json& row : {explain(kLonely)["finding"], Json::parse(file("verdict.json"))["relays"][kLonely],
                          Json::parse(file("verdict.geojson"))["features"][kLonely]["properties"]}) {
    EXPECT_EQ(Json::array({row["claimed_country"], row["lat"], row["lon"], row["radius_km"]}).dump(),
              R"(["NZ",null,null,null])");
  }
  EXPECT_THAT(file("verdict.csv"), ::testing::ContainsRegex(",174\\.8,[a-z]+,[a-z-]+,[0-9.]+,,,,"));
}

// The verdict alone would offer both: it is the table that remembers the doubt about Poland.
TEST(Offers, AreThoseOfTheTableThatClientsDownload) {
  constexpr Country kGermany{{'D', 'E'}};
  const Finding in_germany{Status::kVerified, Reason::kSupported, 0, {}, {kGermany}, {}, 1, 500, Basis::kOtherPlaces};
  const Audited relay{.claim = {kGermany, kFrankfurt}};
  const Verdict verdict{.complete = true, .relays = {relay, relay}, .findings = {in_germany, in_germany}};
  State state = first_state(testing::small_genesis(2, 2));
  EXPECT_TRUE(Offers(verdict, state).of(1).is_made);
  state.roster[1].stated = RecentFindings{.countries = {{{{'P', 'L'}}, 0b11}}};
  const Offer offer = Offers(verdict, state).of(1);
  EXPECT_EQ(std::tuple(offer.is_made, offer.relays), std::tuple(false, 1U));
  EXPECT_THAT(words_for({.relay = relay, .finding = in_germany, .offer = offer}).summary.at(1),
              HasSubstr("across a border"));
}

TEST_P(ExplainBothTest, AVerifiedRelayHasItsWitnessesAndNothingToDo) {
  const Json explanation = explain(kHostileId);
  EXPECT_EQ(explanation["id"], kHostileId);
  EXPECT_THAT(explanation["summary"][0].dump(), HasSubstr("Verified"));
  EXPECT_EQ(explanation["advice"], Json::array({"Nothing needs doing."}));
  const Json& nearest = explanation["witnesses"][0];
  EXPECT_EQ(nearest["distance_km"], 0);
  EXPECT_EQ(nearest["vote"], "for");
  EXPECT_NEAR(nearest["rtt_ms"].get<double>(), nearest["typical_ms"].get<double>(), 0.02);
  for (const Json& witness : explanation["witnesses"]) {
    if (witness["id"] == testing::description_of(kLiar).id) {
      EXPECT_EQ(witness["vote"], "not believed");
    }
    if (witness["id"] == testing::description_of(kMute).id) {
      EXPECT_EQ(witness["vote"], "no report");
    }
  }
}

TEST_P(ExplainBothTest, PartnersThatReportedWithoutAskingAreNamedAsTheCause) {
  for (int tries = 0; !entry_of(chain.context->schedule, {kHostile}, {kMute}); ++tries) {
    ASSERT_LT(tries, 20) << "the relay without a report is never its partner";
    close();
  }
  passed_over = kHostile;
  close();
  const Json explanation = explain(kHostileId);
  EXPECT_EQ(explanation["finding"]["status"], "unverified");
  EXPECT_THAT(explanation["summary"][0].dump(), ::testing::ContainsRegex("ran out of time.* 1 filed no report"));
  EXPECT_EQ(explanation["witnesses"][0]["vote"], "not asked");
}

TEST_F(ExplainTest, ALiarIsToldWhoFoundItTooSlow) {
  const Json explanation = explain(kLiar);
  EXPECT_EQ(explanation["proving"]["step"], "too-slow");
  EXPECT_THAT(explanation["summary"].dump(), ::testing::ContainsRegex("too slow: ..relay-[0-9]+.. at 0 km got 10"));
  EXPECT_EQ(explanation["witnesses"][0]["vote"], "against");
}

TEST_F(ExplainFourthTest, ALiarIsToldWhoContradictsItAndWhichPlacesRemain) {
  const Json explanation = explain(kLiar);
  EXPECT_EQ(explanation["finding"]["reason"], "inconclusive");
  EXPECT_THAT(explanation["summary"].dump(), HasSubstr("The weightiest witness against it"));
  EXPECT_EQ(explanation["witnesses"][0]["vote"], "against");
  std::vector<std::string> open;
  for (const Json& rival : explanation["rivals"]) {
    if (rival["ruled_out"] == false) open.push_back(rival["place"]);
  }
  EXPECT_THAT(open, Contains("1000 km south-south-east (Italy)"));
  EXPECT_THAT(open, Contains("1800 km west (no town near)"));
}

TEST_P(ExplainBothTest, EachTroubleGetsItsOwnAdvice) {
  EXPECT_THAT(explain(kMisplaced)["summary"][0].dump(),
              HasSubstr("not in Iceland or at its border. The nearest town is in Germany"));
  EXPECT_THAT(explain(kOffline)["advice"].dump(), HasSubstr("UDP"));
  EXPECT_THAT(explain(kLonely)["advice"].dump(), HasSubstr("verified relays nearer"));
  const Json mute = explain(kMute);
  EXPECT_EQ(mute["finding"]["status"], "verified");
  EXPECT_EQ(mute["reported"], false);
  EXPECT_THAT(mute["advice"].dump(), HasSubstr("did not arrive"));
  EXPECT_THAT(explain("nobody")["summary"][0].dump(), HasSubstr("Not enrolled"));
  EXPECT_THAT(explain(kHostileId, "0")["summary"][0].dump(), HasSubstr("too few measurements"));
}

TEST(AccountWords, EveryReasonHasItsOwnAnswerEvenWithNoPartners) {
  std::vector<std::string> answers;
  for (std::uint8_t reason = 0; reason <= std::to_underlying(Reason::kLast); ++reason) {
    const Words words = words_for(
        {.relay = {.claim = {{{'D', 'E'}}, kFrankfurt}}, .finding = {.reason = Reason{reason}}, .reported = true});
    EXPECT_THAT(answers, Not(Contains(words.summary.at(0))));
    EXPECT_EQ(words.advice.at(0) == "Nothing needs doing.", Reason{reason} == Reason::kSupported);
    answers.push_back(words.summary.at(0));
  }
}

Account unverified_in_frankfurt(Reason reason) {
  return {.relay = {.claim = {{{'D', 'E'}}, kFrankfurt}},
          .finding = {.reason = reason},
          .reported = true,
          .testimonies = {{.heard = RoundTrip::of(Milliseconds{40}), .believed = true}}};
}

TEST(AccountWords, AClaimThatIsPlacedFarOffIsToBeChecked) {
  for (const Reason reason : {Reason::kTooFewWitnesses, Reason::kContested, Reason::kContradicted}) {
    Account account = unverified_in_frankfurt(reason);
    account.finding.estimate = {{641, -219}, 300};
    const Words words = words_for(account);
    EXPECT_THAT(words.summary, Contains(HasSubstr("The claim is outside that")));
    EXPECT_THAT(words.advice.at(0), HasSubstr("Check `lat` and `lon`"));
  }
}

TEST(AccountWords, NameAnObstacleThatTheTimesDoNotShow) {
  Account account = unverified_in_frankfurt(Reason::kTooFewWitnesses);
  account.testimonies = {{.heard = RoundTrip::of(Milliseconds{1}), .believed = true, .weight = 1, .supports = true}};
  account.obstacle = Explanation::Obstacle::kRareFamily;
  EXPECT_THAT(words_for(account).summary.at(0), HasSubstr("address family"));
  EXPECT_THAT(words_for(account).advice, Not(Contains(HasSubstr("`lat`"))));
  account.finding.reason = Reason::kInconclusive;
  account.obstacle = Explanation::Obstacle::kRationed;
  EXPECT_THAT(words_for(account).summary.at(0), HasSubstr("only a few such relays"));
}

TEST(AccountWords, ALoneFounderIsNotSaidToBeProved) {
  Account account = unverified_in_frankfurt(Reason::kSupported);
  account.finding = {.status = Status::kVerified,
                     .reason = Reason::kSupported,
                     .margin = 1,
                     .within_km = 1000,
                     .basis = Basis::kOwnTown};
  account.group = {.members = 1, .members_in_town = 1};
  account.rivals.emplace_back();
  const Words words = words_for(account);
  EXPECT_THAT(words.summary.at(0), HasSubstr("do not firmly prove its claim"));
  EXPECT_FALSE(has_proof(account));
  EXPECT_THAT(words.summary, Not(Contains(::testing::ContainsRegex("too fast|within 1000|would have to be lying"))));
}

TEST(AccountWords, ABackerAloneIsNoProof) {
  Account account = unverified_in_frankfurt(Reason::kSupported);
  account.finding = {.status = Status::kVerified, .reason = Reason::kSupported, .within_km = kFarthest.value};
  account.testimonies = {{.heard = RoundTrip::of(Milliseconds{1}), .believed = true, .weight = 1, .supports = true}};
  EXPECT_FALSE(has_proof(account));
  account.finding.basis = Basis::kOwnTown;
  EXPECT_TRUE(has_proof(account));
}

TEST(AccountWords, APairIsQuotedAtBothItsReportsAndAVastEstimateNotAtAll) {
  Account account = unverified_in_frankfurt(Reason::kContradicted);
  account.rivals.emplace_back();
  account.finding.estimate = {{641, -219}, 19'117};
  account.testimonies = {{.distance = {2400},
                          .heard = RoundTrip::of(Microseconds{1500}),
                          .told = RoundTrip::of(Milliseconds{95}),
                          .believed = true,
                          .weight = 1}};
  const Words words = words_for(account);
  EXPECT_THAT(words.summary, Contains(HasSubstr("1.5 ms, and the relay itself 95.0 ms")));
  EXPECT_THAT(words.summary, Not(Contains(::testing::ContainsRegex("than light|19117|agree"))));
}

TEST(AccountWords, ARelayThatBeatsLightIsNotCalledSlow) {
  for (const Reason reason : {Reason::kContradicted, Reason::kInconclusive}) {
    Account account = unverified_in_frankfurt(reason);
    account.rivals.emplace_back();
    account.testimonies = {{.partner = {.claim = {{{'I', 'S'}}, {641, -219}}},
                            .distance = {2400},
                            .heard = RoundTrip::of(Microseconds{100}),
                            .believed = true,
                            .weight = 1}};
    const Words fast = words_for(account);
    EXPECT_THAT(fast.summary.at(0), HasSubstr("1 of its witnesses faster than light"));
    EXPECT_THAT(fast.summary, Contains(HasSubstr("too fast for its claim: 1 in Iceland")));
    EXPECT_THAT(fast.summary, Contains(HasSubstr("0.1 ms, which is faster than light")));
    EXPECT_THAT(fast.summary, Not(Contains(HasSubstr("slow"))));
    EXPECT_THAT(fast.advice.at(0), HasSubstr("Check `lat` and `lon`"));
    EXPECT_THAT(fast.advice, Not(Contains(HasSubstr("delays"))));

    account.testimonies[0].weight = 0;
    EXPECT_EQ(words_for(account).summary.at(0), fast.summary.at(0));

    account.testimonies[0].weight = 1;
    account.testimonies[0].heard = RoundTrip::of(Milliseconds{200});
    const Words slow = words_for(account);
    EXPECT_THAT(slow.summary, Contains(HasSubstr("too slow for its claim: 1 in Iceland")));
    EXPECT_THAT(slow.advice, Contains(HasSubstr("delays")));
  }
}

TEST(AccountWords, AWideEstimateIsNotSaidToBeNearTheClaim) {
  Account account = unverified_in_frankfurt(Reason::kContradicted);
  account.finding.estimate = {{524, 49}, 2762};
  account.finding.countries = {{{'A', 'R'}}, {{'B', 'E'}}, {{'N', 'L'}}};
  const Words words = words_for(account);
  EXPECT_THAT(words.summary, Contains(::testing::EndsWith("within 2762 km of 52.4, 4.9 (Netherlands).")));
  EXPECT_THAT(words.summary, Contains(HasSubstr("Netherlands, Belgium and Argentina")));
  account.finding.estimate->radius_km = 9762;
  EXPECT_THAT(words_for(account).summary, Not(Contains(HasSubstr("Netherlands"))));
}

TEST(AccountWords, AnAddressThatIsNotVouchedForIsNamed) {
  const Words words = words_for({.relay = {.claim = {{{'D', 'E'}}, kFrankfurt}},
                                 .finding = {Status::kVerified, Reason::kSupported},
                                 .withheld = parse_addresses("2001:db8::7"),
                                 .reported = true});
  EXPECT_THAT(words.summary, Contains(HasSubstr("2001:db8::7 is not offered to clients")));
  EXPECT_THAT(words.advice.at(0), HasSubstr("open at 2001:db8::7"));
}

TEST(AccountWords, ADisputeNamesBothSides) {
  Account account = unverified_in_frankfurt(Reason::kContested);
  account.group = {.members = 40, .members_in_town = 31, .refused = true};
  account.dissenters = {"ada", "ben"};
  const Words words = words_for(account);
  EXPECT_THAT(words.summary, Contains(HasSubstr("31 in its town. The group is refused")));
  EXPECT_THAT(words.summary, Contains(HasSubstr(R"(both to be there: "ada" and "ben")")));
}

TEST(AccountWords, ARefusalWithNoDissenterSaysWhatCountsAgainstTheGroup) {
  Account account = unverified_in_frankfurt(Reason::kContested);
  account.group = {.members = 2, .members_in_town = 1, .refused = true};
  EXPECT_THAT(words_for(account).summary, Contains(HasSubstr("refused on its round trips with other towns")));
  account.group->disputed = true;
  EXPECT_THAT(words_for(account).summary, Contains(HasSubstr("disputed in another of its towns")));
  account.absent = {"ada", "ben"};
  EXPECT_THAT(words_for(account).summary, Contains(HasSubstr(R"(absent now: "ada" and "ben")")));
  EXPECT_THAT(words_for(account).summary, Not(Contains(HasSubstr("disputed in another"))));
}

TEST(AccountWords, ARelayThatFewPartnersAskedIsNotCalledSlow) {
  for (const Reason reason : {Reason::kInconclusive, Reason::kTooFewWitnesses}) {
    Account account = unverified_in_frankfurt(reason);
    account.testimonies.resize(3, {.reported = true, .believed = true});
    account.testimonies.emplace_back();
    const Words words = words_for(account);
    EXPECT_THAT(words.summary.at(0), ::testing::ContainsRegex("its 4 partners.* 2 say that they ran out.* 1 filed no"));
    EXPECT_THAT(words.advice, ::testing::ElementsAre(HasSubstr("Keep it running")));
  }
}

TEST(AccountWords, ARelayThatIsSlowerThanItIsPassedOverIsCalledSlow) {
  Account account = unverified_in_frankfurt(Reason::kInconclusive);
  account.testimonies.front().weight = 0.6;
  account.testimonies.push_back({.reported = true, .believed = true, .weight = 0.4});
  EXPECT_THAT(words_for(account).summary.at(0), HasSubstr("not fast enough"));
}

TEST(AccountWords, ARelayWithNoPartnersIsToldWhy) {
  Account account = unverified_in_frankfurt(Reason::kTooFewWitnesses);
  account.testimonies.clear();
  EXPECT_THAT(words_for(account).summary.at(0), HasSubstr("no witness shares an address family"));
  account.shares_family = true;
  EXPECT_THAT(words_for(account).summary.at(0), HasSubstr("had no room"));
}

TEST(AccountWords, ARelayThatAnswersButHearsNothingIsNotCalledSilentOrSlow) {
  Account account = unverified_in_frankfurt(Reason::kOffline);
  account.testimonies.front().told = {RoundTrip::kNoAnswer};
  account.testimonies.front().weight = 1;
  const Words words = words_for(account);
  EXPECT_THAT(words.summary.at(0), HasSubstr("1 got an answer, and it reports no answer from 1"));
  EXPECT_THAT(words.summary, Not(Contains(HasSubstr("too slow"))));
  EXPECT_THAT(words.advice.at(0), HasSubstr("outage"));
}

TEST(AccountWords, AVetoedRelayIsNotSaidToFallWithItsGroup) {
  Account account = unverified_in_frankfurt(Reason::kContested);
  account.group = {.members = 40, .members_in_town = 31};
  const Words words = words_for(account);
  EXPECT_THAT(words.summary.at(0), HasSubstr("Its group stands, but many of it in its town"));
  EXPECT_THAT(words.summary, Contains(HasSubstr("does not speak for this relay")));
}

TEST(AccountWords, APartnerThatIsNotBelievedOrDidNotReportIsNotQuoted) {
  Account account = unverified_in_frankfurt(Reason::kContested);
  account.rivals.emplace_back();
  account.testimonies = {{.heard = RoundTrip::of(Milliseconds{1}), .weight = 0.5}, {.believed = true, .weight = 0.5}};
  const Words words = words_for(account);
  EXPECT_THAT(words.summary, Not(Contains(HasSubstr("find it too slow"))));
  EXPECT_THAT(words.summary, Not(Contains(HasSubstr("weightiest"))));
  EXPECT_THAT(words.summary, Contains(HasSubstr("whatever they measured: 2.")));
}

TEST(AccountWords, NothingIsSaidThatTheEpochDidNotShow) {
  Account account = unverified_in_frankfurt(Reason::kOffline);
  EXPECT_THAT(words_for(account).summary.at(0), Not(HasSubstr("answered none")));
  account.finding = {.status = Status::kVerified, .reason = Reason::kCarriedOver, .margin = 1, .within_km = 1000};
  EXPECT_THAT(words_for(account).summary, Not(Contains(HasSubstr("1000 km"))));
}

TEST_F(ExplainFourthTest, AnAnchorGroupHasNoPercentages) {
  const Json group = explain(kHostileId)["group"];
  EXPECT_EQ(group["anchor"], true);
  EXPECT_TRUE(group["late"].is_null() && group["proof"].is_null());
}

TEST_F(ExplainTest, AnEpochIsExplainedByItsOwnRules) {
  RuleBook book = RuleBook::released();
  book.versions.back().explain = [explain = book.versions.back().explain](const auto&... epoch) -> Explainer {
    return [released = explain(epoch...)](RelayIndex relay) {
      Explanation seen = released(relay);
      seen.group = {.members = 77, .dissenters = {{kHostile}}};
      seen.proving.reset();
      return seen;
    };
  };
  const auto ask = [&] {
    const ApiSources other{std::make_shared<const Network>(chain.network->genesis, book), chain.archive, clock,
                           [this] { return std::make_shared<const NodeView>(view); }};
    return Api(other, Audience::kLocal).answer({.target = path(kHostileId)});
  };
  const Json group = Json::parse(*ask().body)["group"];
  EXPECT_EQ(group["members"], 77);
  EXPECT_EQ(group["dissenters"], Json::array({kHostileId}));
  book.versions.back().explain = nullptr;
  EXPECT_THAT(*ask().body, HasSubstr("cannot explain version"));
}

TEST_F(ExplainTest, ANewcomerIsToldToWait) {
  const SecretKey key = testing::key_of(kRelays);
  const Change join{Enrolment::of(key, testing::description_of(kRelays))};
  chain.close(chain.body_with({chain.change(key, join)}));
  EXPECT_THAT(explain(testing::description_of(kRelays).id, "2")["summary"][0].dump(), HasSubstr("Not audited yet"));
}

TEST_F(ExplainTest, TheHistoryHasTheKeptEpochsUpToTheOneAskedFor) {
  close();
  close();
  chain.archive.values.erase({Table::kVerdict, {2}});
  update_index(*index, chain.network, chain.archive, view.epoch);
  const auto epochs = [&](const std::string& epoch) {
    std::vector<int> found;
    for (const Json explanation = explain(kHostileId, epoch); const Json& past : explanation["history"])
      found.push_back(past["epoch"]);
    return found;
  };
  EXPECT_EQ(epochs("latest"), (std::vector{1, 3}));
  EXPECT_EQ(epochs("1"), std::vector{1});
}

TEST_F(ExplainTest, SinceWhenReachesBeyondTheHistory) {
  while (view.epoch <= Epoch{kExplainedEpochs + 4}) close();
  const std::string target = path(explain(kMisplaced)["id"]);
  const auto with_a_new_history = [&] {
    index = std::make_shared<history::Index>();
    update_index(*index, chain.network, chain.archive, view.epoch);
    sources.history = index;
    return Api(sources, Audience::kLocal).answer({.target = target});
  };
  const Json explanation = Json::parse(*with_a_new_history().body);
  EXPECT_EQ(explanation["history_from"], 5);
  EXPECT_EQ(explanation["spell"], (Json{{"since", 1}, {"before", "no-verdict"}}));
  EXPECT_THAT(explanation["summary"].dump(), HasSubstr("rejected since epoch 1,"));

  chain.archive.values.erase({Table::kVerdict, {2}});
  const HttpResponse partial = with_a_new_history();
  EXPECT_THAT(*partial.body, HasSubstr("rejected since epoch 3 or earlier: this node does not keep"));
}

TEST_F(ExplainTest, AnExplanationReadsNoVerdictButItsOwn) {
  while (view.epoch <= Epoch{kExplainedEpochs + 4}) close();
  update_index(*index, chain.network, chain.archive, view.epoch);
  for (Epoch old{1}; old < view.last_complete; old = old + 1) chain.archive.values[{Table::kVerdict, old}] = {};
  EXPECT_EQ(explain(kMisplaced)["history"].size(), kExplainedEpochs);
}

TEST_F(ExplainTest, ARelayIsFoundByItsAddress) {
  for (const char* address :
       {"192.0.2.7", "192.0.2.7:9001", "2001:db8::7", "2001:DB8:0::7", "[2001:db8::7]", "[2001:db8::7]:9001"}) {
    EXPECT_EQ(explain(address), explain(kOffline)) << address;
  }
  for (const char* address : {"192.0.2.77", "192.0.2", "192.0.2.7:x", "[2001:db8::7", ":"}) {
    EXPECT_THAT(explain(address)["summary"][0].dump(), HasSubstr("Not enrolled")) << address;
  }
}

TEST_F(ExplainTest, ARelayIsFoundByItsAddressAsADualStackServerLogsIt) {
  for (const char* address : {"::ffff:192.0.2.7", "[::FFFF:c000:207]:9001"}) {
    EXPECT_EQ(explain(address)["id"], explain(kOffline)["id"]) << address;
  }
}

TEST_F(ExplainTest, RelaysThatShareAnAddressAreListedUnlessAPortTellsThemApart) {
  const Json shared = explain("192.0.2.8");
  EXPECT_THAT(shared["summary"][0].dump(), HasSubstr("2 relays have this address"));
  EXPECT_EQ(shared["at_address"], Json::array({explain(kLiar)["finding"], explain(kMute)["finding"]}));
  EXPECT_EQ(explain("192.0.2.8:9001")["at_address"], shared["at_address"]);
  EXPECT_EQ(explain("192.0.2.8:4444"), explain(kLiar));
}

TEST(AccountWords, ObjectorsInManyCountriesAddUp) {
  Account account = unverified_in_frankfurt(Reason::kContradicted);
  account.testimonies.clear();
  for (const std::string_view code : {"AT", "BE", "CH", "CZ", "DK", "ES", "FR", "IT"}) {
    const Testimony objector{.partner = {.claim = {{{code[0], code[1]}}}},
                             .heard = RoundTrip::of(Milliseconds{200}),
                             .believed = true,
                             .weight = 1};
    account.testimonies.insert(account.testimonies.end(), 2, objector);
  }
  EXPECT_THAT(words_for(account).summary, Contains(HasSubstr("2 in Denmark and 6 in 3 other countries.")));
}

TEST_F(ExplainTest, AnEpochIsJudgedOnceAndStrangersAreRationed) {
  explain(kLiar);
  chain.archive.values.erase({Table::kBlock, {1}});
  EXPECT_EQ(explain(kOffline)["finding"]["reason"], "offline");
  EXPECT_EQ(Api(sources, Audience::kPublic).answer({.target = path("x")}).status, kOk);
  sources.accounts = std::make_shared<AccountsShelf>();
  EXPECT_EQ(Api(sources, Audience::kLocal).answer({.target = path("x")}).status, kNotFound);

  close();
  sources.cpu_time = clock.cpu_time();
  Api opened(sources, Audience::kPage);
  clock.step = Seconds{1};
  EXPECT_EQ(opened.answer({.target = path("first")}).status, kOk);
  EXPECT_EQ(opened.answer({.target = path("second")}).status, kTooManyRequests);
  EXPECT_EQ(opened.answer({.target = path("first")}).status, kOk);
}

TEST_F(ExplainTest, EachJudgingIsChargedToTheListenerThatOrderedItEvenOfTheLatestEpoch) {
  close();
  sources.cpu_time = [listener = std::this_thread::get_id(), used = clock.cpu_time()] {
    return std::this_thread::get_id() == listener ? WorkRation::Duration{} : used();
  };
  clock.step = Seconds{10};
  Api opened(sources, Audience::kPublic);
  EXPECT_EQ(Api(sources, Audience::kLocal).answer({.target = path("a", "1")}).status, kOk);
  for (const char* id : {"a", "b"}) EXPECT_EQ(opened.answer({.target = path(id, "1")}).status, kOk);
  EXPECT_EQ(opened.answer({.target = path("a")}).status, kOk);
  EXPECT_EQ(opened.answer({.target = path("b")}).headers.get("Retry-After"), "48");
}

TEST_F(ExplainTest, ParallelQuestionsCostOneJudgingAnEpochAndNoneIfTheirSendersHaveGone) {
  for (int epoch = 2; epoch <= 4; ++epoch) close();
  std::promise<void> release;
  std::atomic<int> judgings = 0;
  RuleBook book = RuleBook::released();
  book.versions.back().explain = [&, explain = book.versions.back().explain,
                                  released = release.get_future().share()](auto&&... arguments) {
    released.wait_for(Seconds{30});
    ++judgings;
    return explain(arguments...);
  };
  sources.network = std::make_shared<const Network>(chain.network->genesis, book);
  sources.accounts = std::make_shared<AccountsShelf>(kRelays);
  Api api(sources, Audience::kLocal);
  std::list<HttpRequest> requests;
  for (const char* id : {"a", "b", "c"}) {
    for (const char* epoch : {"1", "2", "3", "4"}) {
      EXPECT_FALSE(api.try_answer(requests.emplace_back(HttpRequest{.target = path(id, epoch)})));
    }
  }
  requests.remove_if([](const HttpRequest& each) { return each.target.contains("/2/"); });
  release.set_value();
  for (const HttpRequest& each : requests) EXPECT_EQ(api.answer(each).status, kOk);
  EXPECT_EQ(judgings, 3);
}

TEST_F(ExplainTest, APreviewAndAnOldScheduleShareTheShelfWithTheAccounts) {
  sources.accounts = std::make_shared<AccountsShelf>(kRelays);
  Api api(sources, Audience::kLocal);
  for (const std::string& other : {std::string("preview?lat=50&lon=8"), "partners?relay=" + url_escaped(kHostileId)}) {
    EXPECT_EQ(api.answer({.target = path(other.substr(0, 2))}).status, kOk);
    EXPECT_TRUE(sources.accounts->find<EpochAccounts>({1}));
    EXPECT_EQ(api.answer({.target = "/v1/epochs/1/" + other}).status, kOk);
    EXPECT_FALSE(sources.accounts->find<EpochAccounts>({1}));
  }
}

TEST_F(ExplainTest, ARequestThatWaitsKeepsItsEpochThoughAnotherCloses) {
  const Epoch asked = view.last_complete.value();
  const HttpRequest waiting{.target = path(kHostileId)};
  Api api(ApiSources{chain.network, chain.archive, clock,
                     [this, is_first = std::make_shared<std::atomic<bool>>(true)] {
                       NodeView seen = view;
                       if (is_first->exchange(false)) seen.last_complete = *view.last_complete - 1;
                       return std::make_shared<const NodeView>(seen);
                     }},
          Audience::kLocal);
  close();
  ASSERT_FALSE(api.try_answer(waiting));
  EXPECT_EQ(Json::parse(*api.answer(waiting).body).at("epoch"), asked.value);
}

TEST_F(ExplainTest, APreviewThatFailedIsNotKeptAsAnAnswer) {
  const HttpRequest preview{.target = "/v1/epochs/1/preview?lat=50&lon=8"};
  auto block = chain.archive.values.extract({Table::kBlock, {1}});
  EXPECT_EQ(local.answer(preview).status, kNotFound);
  chain.archive.values.insert(std::move(block));
  EXPECT_EQ(local.answer(preview).status, kOk);
}

TEST_F(ExplainTest, AccountsThatNobodyUsesAreFreed) {
  const auto sweep_at = [&](int rests) {
    return sources.accounts->drop_idle(SteadyTime{} + rests * AccountsShelf::kLongestIdle);
  };
  EXPECT_EQ(local.answer({.target = path("is first")}).status, kOk);
  EXPECT_FALSE(sweep_at(0));
  EXPECT_TRUE(local.try_answer({.target = path("is in time")}));
  EXPECT_FALSE(sweep_at(1));
  EXPECT_TRUE(sweep_at(2));
  EXPECT_FALSE(local.try_answer({.target = path("is late")}));
  EXPECT_EQ(local.answer({.target = path("is late")}).status, kOk);
}

TEST_F(ExplainTest, ASecondEpochIsHeldOnlyIfThereIsRoom) {
  close();
  for (const int room : {2 * kRelays, 2 * kRelays - 1}) {
    sources.accounts = std::make_shared<AccountsShelf>(room);
    Api api(sources, Audience::kLocal);
    EXPECT_EQ(api.answer({.target = path("x")}).status, kOk);
    EXPECT_EQ(api.answer({.target = path("x", "1")}).status, kOk);
    const HttpRequest again{.target = path("y")};
    EXPECT_EQ(api.try_answer(again).has_value(), room == 2 * kRelays);
    EXPECT_EQ(api.answer(again).status, kOk);
  }
}

TEST_F(ExplainTest, StrangersCannotFillASmallMachine) {
  sources.accounts = std::make_shared<AccountsShelf>(kRelays - 1);
  for (const std::string& target : {path("x"), std::string("/v1/epochs/1/preview?lat=50&lon=8")}) {
    EXPECT_THAT(*Api(sources, Audience::kPage).answer({.target = target}).body, HasSubstr("too little memory"));
  }
  EXPECT_EQ(Api(sources, Audience::kLocal).answer({.target = path("x")}).status, kOk);
}

TEST_F(ExplainTest, AVeryLargeEpochIsNotJudgedAgainAroundTheClose) {
  view.roster_size = 100'000;
  for (const auto& [to_close, status] : {std::pair(200, kOk), {100, kUnavailable}, {-30, kUnavailable}, {-90, kOk}}) {
    sources.accounts = std::make_shared<AccountsShelf>();
    view.closes_at = clock.now().wall + Seconds{to_close};
    EXPECT_EQ(Api(sources, Audience::kLocal).answer({.target = path("x")}).status, status) << to_close;
  }
}

TEST_F(ExplainTest, TheEpochThatTheNodeHasJudgedIsExplainedFromItsNotesEvenAroundTheClose) {
  const Context judged(chain.network, chain.archive.load<State>(Table::kState, {1}).value());
  const Body body = chain.archive.load<Block>(Table::kBlock, {1}).value().body;
  std::vector<Json> expected;
  for (const Relay& relay : judged.state.roster) expected.push_back(explain(relay.id()));

  view.explain_again = {Epoch{1}, judgement_of(judged, measurements_of(judged, body)).judgement.explain_again};
  view.roster_size = 100'000;
  view.closes_at = clock.now().wall;
  sources.accounts = std::make_shared<AccountsShelf>();
  Api api(sources, Audience::kLocal);
  for (auto each = expected.begin(); const Relay& relay : judged.state.roster) {
    EXPECT_EQ(Json::parse(*api.answer({.target = path(relay.id())}).body), *each++);
  }
  close();
  EXPECT_EQ(api.answer({.target = path("x", "2")}).status, kUnavailable);
}

struct Sample {
  static std::size_t sample_size() { return 7000; }
};

TEST(Shelf, KeepsASampleBesideALargeEpochAndOnlyThatWhileTheNodeJudges) {
  AccountsShelf shelf(SIZE_MAX);
  shelf.find_or_make<Sample>({2}, 100'000, [] { return std::make_shared<Sample>(); });
  shelf.find_or_make<int>({1}, 100'000, [] { return std::make_shared<int>(); });
  EXPECT_TRUE(shelf.find<Sample>({2}) && shelf.find<int>({1}));
  shelf.make_room(0);
  EXPECT_TRUE(shelf.find<Sample>({2}) && !shelf.find<int>({1}));
}

TEST(MemoryLimit, IsTheLeastOfTheGroupsAboveTheProcess) {
  const Scratch root;
  const std::size_t machine = memory_limit_bytes(root / "");
  EXPECT_GT(machine, 100 << 20);
  std::filesystem::create_directories(root / "proc/self");
  std::filesystem::create_directories(root / "sys/fs/cgroup/system.slice/node.service");
  root.write("proc/self/cgroup", "0::/system.slice/node.service\n");
  root.write("sys/fs/cgroup/system.slice/node.service/memory.max", "max\n");
  EXPECT_EQ(memory_limit_bytes(root / ""), machine);
  root.write("sys/fs/cgroup/system.slice/memory.max", "5000000\n");
  EXPECT_EQ(memory_limit_bytes(root / ""), 5'000'000);
  root.write("proc/self/cgroup", "0::/\n");  // As in a container.
  root.write("sys/fs/cgroup/memory.max", "7000000\n");
  EXPECT_EQ(memory_limit_bytes(root / ""), 7'000'000);
  std::filesystem::create_directories(root / "sys/fs/cgroup/memory/node");
  root.write("proc/self/cgroup", "5:pids:/\n4:memory:/node\n");
  root.write("sys/fs/cgroup/memory/node/memory.limit_in_bytes", "6000000\n");
  EXPECT_EQ(memory_limit_bytes(root / ""), 6'000'000);
}

TEST_F(ExplainTest, AFailureThatPassesIsNotRemembered) {
  RuleBook book = RuleBook::released();
  book.versions.back().explain = [sound = book.versions.back().explain,
                                  calls = std::make_shared<int>()](auto&&... arguments) {
    if (++*calls == 1) throw Error("a read failed");
    return sound(arguments...);
  };
  Api api({std::make_shared<const Network>(chain.network->genesis, book), chain.archive, clock, sources.view},
          Audience::kLocal);
  EXPECT_NE(api.answer({.target = path(kHostileId)}).status, kOk);
  EXPECT_EQ(api.answer({.target = path(kHostileId)}).status, kOk);
}

TEST_F(ExplainTest, OtherRoutesAreAnsweredWhileAnEpochIsJudgedAgain) {
  std::promise<void> release;
  RuleBook book = RuleBook::released();
  book.versions.back().explain = [explain = book.versions.back().explain,
                                  released = release.get_future().share()](auto&&... arguments) {
    released.wait_for(Seconds{30});
    return explain(arguments...);
  };
  Api api({std::make_shared<const Network>(chain.network->genesis, book), chain.archive, clock, sources.view},
          Audience::kPage);
  const HttpRequest waiting{.target = path(kHostileId)};
  EXPECT_FALSE(api.try_answer(waiting));
  EXPECT_EQ(api.try_answer({.target = "/v1/epochs/latest/bundle"}).value().status, kOk);
  EXPECT_FALSE(api.try_answer(waiting));
  release.set_value();
  EXPECT_EQ(api.answer(waiting).status, kOk);
}

TEST_F(ExplainTest, TheOpenEpochsStateIsServedBeforeItsSeal) {
  EXPECT_EQ(*local.answer({.target = "/v1/epochs/2/state"}).body, text_of(encode(chain.context->state)));
  EXPECT_EQ(local.answer({.target = "/v1/epochs/2/block"}).status, kNotFound);
  EXPECT_EQ(local.answer({.target = "/v1/epochs/3/state"}).status, kNotFound);
}

TEST_F(ExplainTest, BadIdsAreRefused) {
  for (const std::string& id : {std::string(), std::string(kLongestId + 1, 'x')}) {
    EXPECT_EQ(explain(id)["error"]["field"], "relay");
  }
  EXPECT_TRUE(explain(std::string("\xff\0\n", 3))["finding"].is_null());
}

TEST_F(ExplainTest, ThePageIsPublicOnlyWhereItIsOpened) {
  Api closed(sources, Audience::kPublic);
  Api opened(sources, Audience::kPage);
  for (const std::string& target :
       std::vector<std::string>{"/", "/page/page.js", "/v1/progress", "/v1/epochs/1/overview", path("x")}) {
    EXPECT_EQ(closed.answer({.target = target}).status, target == path("x") ? kOk : kNotFound) << target;
    EXPECT_EQ(opened.answer({.target = target}).status, kOk) << target;
  }
  EXPECT_EQ(opened.answer({.target = "/v1/status"}).status, kNotFound);
  EXPECT_EQ(opened.answer({.target = "/page/.."}).status, kNotFound);
  EXPECT_THAT(opened.answer({.target = "/"}).headers.get("Content-Security-Policy"), HasSubstr("default-src 'none'"));
}

}  // namespace
}  // namespace explain_test
}  // namespace driftway::test
