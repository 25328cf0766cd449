#include <gmock/gmock.h>

#include <ranges>

#include "http/json.h"
#include "tests/api/served_log.h"
#include "tests/history/made_up_log.h"

namespace driftway::test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class HistoryRoutes : public ::testing::Test {
 protected:
  void serve(const MadeUpLog::Letters& letters) {
    const MadeUpLog log(letters);
    log.update(*index);
    node.view.epoch = log.end();
    node.view.last_complete = log.end() - 1;
    node.put(Table::kSeal, log.end() - 1, Seal{{.complete = true}});
    node.put(Table::kState, log.end(), State{.roster = node.network->genesis.founders});
  }

  ApiSources sources() {
    ApiSources all = node.sources();
    all.history = index;
    return all;
  }
  std::string text(const std::string& target) { return std::string(*api.answer({.target = "/v1/" + target}).body); }
  Json json(const std::string& target) { return Json::parse(text(target)); }
  std::vector<Json> column(const std::string& target, const char* name) {
    std::vector<Json> cells;
    for (const Json answer = json(target); const Json& row : answer.at("rows")) cells.push_back(row.at(name));
    return cells;
  }
  std::string refusal(const std::string& target) {
    const HttpResponse response = api.answer({.target = "/v1/" + target});
    const Json error = Json::parse(*response.body).at("error");
    return fmt::format("{} {}: {}", std::to_underlying(response.status), error.at("field").get<std::string>(),
                       error.at("cause").get<std::string>());
  }

  ServedLog node{1};
  std::shared_ptr<history::Index> index = std::make_shared<history::Index>();
  Api api{sources(), Audience::kPublic};
};

TEST_F(HistoryRoutes, ARelaysRowsCoverThePeriodAndSayWhyAnyHasNoFinding) {
  serve({{"ada", "-vvti??um"}});
  EXPECT_EQ(text("history/relay.csv?relay=ada"),
            "first_epoch,last_epoch,first_closed_at,last_closed_at,claimed_country,claimed_lat,claimed_lon,status,"
            "reason,basis\n"
            "1,1,2027-03-01T01:00:00Z,2027-03-01T01:00:00Z,,,,not-enrolled,,\n"
            "2,3,2027-03-01T02:00:00Z,2027-03-01T03:00:00Z,DE,50.1,8.7,verified,supported,other-places\n"
            "4,4,2027-03-01T04:00:00Z,2027-03-01T04:00:00Z,DE,50.1,8.7,verified,supported,own-town\n"
            "5,5,2027-03-01T05:00:00Z,2027-03-01T05:00:00Z,,,,incomplete,,\n"
            "6,7,,,,,,not-kept,,\n"
            "8,8,2027-03-01T08:00:00Z,2027-03-01T08:00:00Z,DE,50.1,8.7,unverified,offline,\n"
            "9,9,2027-03-01T09:00:00Z,2027-03-01T09:00:00Z,IS,64.1,-21.9,verified,supported,other-places\n");
  EXPECT_EQ(json("history/relay.json?relay=ada")["epochs_missing"], 2);
  EXPECT_THAT(column("history/relay.json?relay=ada&from=3&to=4", "first_epoch"), ElementsAre(3, 4));
}

TEST_F(HistoryRoutes, ARelayIsFoundByItsAddressAndAMistypedOneIsRefused) {
  serve({{"founder", "vu"}});
  EXPECT_EQ(text("history/relay.json?relay=127.0.0.1"), text("history/relay.json?relay=founder"));
  EXPECT_THAT(refusal("history/relay.json?relay=flounder"), StartsWith("404 relay"));
}

TEST_F(HistoryRoutes, ADateIsItsWholeDayAndAPrintedTimeTakesInItsEpoch) {
  serve({{"ada", std::string(800, 'v')}});
  const auto ends = [&](const std::string& query) {
    const std::vector<Json> epochs = column("history/epochs.json?" + query, "epoch");
    return epochs.empty() ? "none" : epochs.front().dump() + " " + epochs.back().dump();
  };
  EXPECT_EQ(ends(""), "81 800");
  EXPECT_EQ(ends("from=2027-03-02&to=2027-03-02"), "24 47");
  EXPECT_EQ(ends("from=2027-03-01T05:00:00Z&to=2027-03-01T07:00:00Z"), "5 7");
  EXPECT_EQ(ends("from=2020-01-01&to=4294967295"), "1 800");
  EXPECT_EQ(ends("from=799&to=2030-01-01"), "799 800");
  for (const char* outside : {"to=2020-01-01", "from=2030-01-01", "to=0", "from=4294967295"}) {
    EXPECT_EQ(ends(outside), "none") << outside;
  }
  for (const char* wrong :
       {"from=9&to=8", "from=01/03/2027", "from=", "from=-1", "from=99999999999", "from=2027-02-30"}) {
    EXPECT_THAT(refusal(std::string("history/epochs.json?") + wrong), StartsWith("400 from")) << wrong;
  }
}

TEST_F(HistoryRoutes, ADateAloneGivesTheChangesOfThatWholeDay) {
  serve({{"ada", std::string(30, 'v') + std::string(30, 'u')}});
  EXPECT_THAT(column("history/changes.json?to=2027-03-02", "change"), ElementsAre("lost"));
  EXPECT_EQ(text("history/changes.json?to=2027-03-02"), text("history/changes.json?from=2027-03-02&to=2027-03-02"));
  EXPECT_EQ(json("history/changes.json?to=2027-03-02T23%3A59")["first_epoch"], 46);
}

TEST_F(HistoryRoutes, ATimeWithoutSecondsIsItsWholeMinute) {
  const MadeUpLog log(MadeUpLog::Letters{{"ada", "vvv"}});
  std::optional<Verdict> late = log.verdict({2});
  late->closed_at += Seconds{30};
  index->add({}, [&] { return std::exchange(late, {}); });
  serve(log.letters);
  EXPECT_EQ(json("history/epochs.json?to=2027-03-01T02:00")["last_epoch"], 2);
  EXPECT_EQ(json("history/epochs.json?to=2027-03-01T02:00:00")["last_epoch"], 1);
}

TEST_F(HistoryRoutes, EpochsThatWrongClocksHaveDatedHideNoOthers) {
  const MadeUpLog log(MadeUpLog::Letters{{"ada", "vvvivvvivv"}});
  index->add({}, [&, epoch = Epoch{}]() mutable -> std::optional<Verdict> {
    epoch = epoch + 1;
    if (epoch == log.end()) return std::nullopt;
    Verdict verdict = log.verdict(epoch);
    if (!verdict.complete || epoch == Epoch{5}) verdict.closed_at += std::chrono::days{epoch < Epoch{6} ? -1 : 1};
    return verdict;
  });
  serve(log.letters);
  EXPECT_EQ(json("history/epochs.json?from=2027-03-01T02:00:00Z")["first_epoch"], 2);
  EXPECT_THAT(column("history/epochs.json?from=2027-03-01&to=2027-03-01T02:00:00Z", "epoch"), ElementsAre(1, 2));
  EXPECT_EQ(json("history/changes.json?to=2027-03-01T02:00:00Z")["last_epoch"], 2);
  EXPECT_EQ(json("history/epochs.json?from=2027-03-01T10:00:00Z")["first_epoch"], 10);
  EXPECT_EQ(json("history/epochs.json?to=2027-03-01T09:00:00Z")["last_epoch"], 9);
}

TEST_F(HistoryRoutes, AMisdatedEpochGoesByItsNeighboursIfItIsIncompleteAndElseByItsOwnDate) {
  const MadeUpLog log(MadeUpLog::Letters{{"ada", "vvvivvvivv"}});
  index->add({}, [&, epoch = Epoch{}]() mutable -> std::optional<Verdict> {
    epoch = epoch + 1;
    if (epoch == log.end()) return std::nullopt;
    Verdict verdict = log.verdict(epoch);
    if (!verdict.complete || epoch == Epoch{6}) verdict.closed_at += std::chrono::days{epoch < Epoch{7} ? -1 : 1};
    return verdict;
  });
  serve(log.letters);
  EXPECT_THAT(column("history/epochs.json?from=2027-03-01&to=2027-03-01", "epoch"),
              ElementsAre(1, 2, 3, 4, 5, 7, 8, 9, 10));
  const history::Alarm alarm{{{'I', 'S'}}, {{"ada", {641, -219}}}};
  for (const Epoch epoch : {Epoch{2}, Epoch{3}, Epoch{6}}) index->add_alarms(epoch, {alarm});
  EXPECT_THAT(column("history/alarms.json?from=2027-03-01&to=2027-03-01T02:00:00Z", "epoch"), ElementsAre(2));
}

TEST_F(HistoryRoutes, ADateFromBeforeTheHistoryShowsWhatIsMissing) {
  serve({{"ada", "????vv"}});
  EXPECT_EQ(json("history/epochs.json?from=2027-03-01T02:00:00Z")["epochs_missing"], 4);
  EXPECT_THAT(refusal("history/changes.json?from=2027-03-01T02:00:00Z"), StartsWith("404 from"));
}

TEST_F(HistoryRoutes, ACountrysCountsAreOfItsClaimsAndBlankWithoutAVerdict) {
  serve({{"ada", "vim"}, {"ben", "ttu"}, {"cy", "rrr"}});
  EXPECT_EQ(text("history/epochs.csv?country=de"),
            "epoch,closed_at,state,relays,verified,by_other_places,unverified,rejected,alarms\n"
            "1,2027-03-01T01:00:00Z,complete,3,2,1,0,1,\n"
            "2,2027-03-01T02:00:00Z,incomplete,,,,,,0\n"
            "3,2027-03-01T03:00:00Z,complete,2,0,0,1,1,\n");
  EXPECT_THAT(column("history/epochs.json?country=IS", "relays"), ElementsAre(0, nullptr, 1));
  EXPECT_THAT(column("history/epochs.json", "relays"), ElementsAre(3, nullptr, 3));
  EXPECT_EQ(text("history/epochs.csv?country=IS,DE"), text("history/epochs.csv"));
  EXPECT_THAT(refusal("history/epochs.json?country=XX"), StartsWith("400 country"));
}

TEST_F(HistoryRoutes, ChangesAreBetweenTheLastTwoVerdictsUnlessOthersAreNamed) {
  serve({{"=cmd()", "vviu"},
         {"b", "v--v"},
         {"c", "vvv-"},
         {"d", "vvvm"},
         {"e", "vuuv"},
         {"f", "vuur"},
         {"g", "vvvt"},
         {"h", "vvvv"}});
  EXPECT_THAT(column("history/changes.json", "change"),
              ElementsAre("joined", "left", "new-claim", "lost", "gained", "new-reason", "new-basis"));
  EXPECT_THAT(column("history/changes.json", "id"), ElementsAre("b", "c", "d", "=cmd()", "e", "f", "g"));
  EXPECT_THAT(
      text("history/changes.csv"),
      HasSubstr("\nlost,'=cmd(),DE,50.1,8.7,verified,supported,other-places,DE,50.1,8.7,unverified,offline,\n"));
  EXPECT_THAT(column("history/changes.json?country=IS", "id"), ElementsAre("d"));
  EXPECT_THAT(column("history/changes.json?to=2027-03-01T03:30:00Z", "id"), ElementsAre("b", "e", "f"));
  EXPECT_EQ(text("history/changes.csv?from=2027-02-01"), text("history/changes.csv?from=1"));
  EXPECT_THAT(refusal("history/changes.json?from=2027-02-01&to=2027-02-28"), HasSubstr("no verdict that early"));
  EXPECT_THAT(column("history/changes.json?country=NO,%20IS", "id"), ElementsAre("d"));
  EXPECT_THAT(refusal("history/changes.json?from=3"), HasSubstr("epoch 3 was incomplete"));
  EXPECT_THAT(refusal("history/changes.json?to=1"), HasSubstr("no verdict that early"));
  EXPECT_THAT(refusal("history/changes.json?to=5"), StartsWith("404 to"));
}

TEST_F(HistoryRoutes, AnEpochThatWasNotExaminedIsNeverTakenForAQuietOne) {
  serve({{"ada", "vvm"}});
  EXPECT_EQ(json("history/alarms.json")["epochs_missing"], 3);
  EXPECT_THAT(refusal("epochs/latest/alarms.json"), HasSubstr("has not examined epoch 3"));
  const auto metrics = [&] {
    return std::string(*Api(sources(), Audience::kLocal).answer({.target = "/metrics"}).body);
  };
  EXPECT_FALSE(metrics().contains("driftway_alarms"));

  history::Alarm alarm{{{'I', 'S'}}, {{"ada", {641, -219}}}};
  for (const auto sign : {history::Sign::kMassJoin, history::Sign::kBeatsLight}) alarm.relays[0].signs.add(sign);
  index->add_alarms({3}, {alarm});
  EXPECT_EQ(json("history/alarms.json")["epochs_missing"], 2);
  EXPECT_THAT(text("history/alarms.csv"), HasSubstr("\n3,2027-03-01T03:00:00Z,IS,beats-light mass-join,1\n"));
  EXPECT_THAT(text("epochs/latest/alarms.csv"), HasSubstr("\n3,ada,IS,64.1,-21.9,beats-light mass-join\n"));
  EXPECT_THAT(column("history/alarms.json?country=DE", "epoch"), ElementsAre());
  EXPECT_THAT(column("epochs/3/alarms.json?country=DE", "id"), ElementsAre());
  EXPECT_THAT(metrics(), HasSubstr("\ndriftway_alarm_relays{country=\"IS\",signs=\"beats-light mass-join\"} 1\n"));
}

TEST_F(HistoryRoutes, ANodeThatIsCutOffCountsTheEpochsThatWereDueAsMissing) {
  serve({{"ada", "vvv"}});
  node.view.caught_up = false;
  node.view.closes_at = parse_utc("2027-03-01T04:00:00Z");
  node.clock.time.wall = node.view.closes_at - Seconds{1};
  EXPECT_EQ(json("history/epochs.json")["behind"], false);

  node.clock.time.wall = parse_utc("2027-03-01T11:30:00Z");
  for (const auto& [query, missing] :
       {std::pair("", 8), {"to=9", 6}, {"to=3", 0}, {"to=2027-03-01T05:00:00Z", 2}, {"from=2027-03-01T09:00:00Z", 8}}) {
    const Json sheet = json(std::string("history/epochs.json?") + query);
    EXPECT_EQ(sheet["epochs_missing"], missing) << query;
    EXPECT_EQ(sheet["behind"], missing != 0) << query;
  }
  for (const char* list : {"epochs", "alarms", "changes"}) {
    EXPECT_EQ(json(fmt::format("history/{}.json", list))["behind"], true) << list;
  }
  const Json until_today = json("history/changes.json?to=2027-03-01");
  EXPECT_EQ(until_today.at("last_epoch"), 3);
  EXPECT_EQ(until_today.at("behind"), true);
  EXPECT_THAT(column("history/relay.json?relay=ada", "status"), ElementsAre("verified", "not-kept"));
  EXPECT_EQ(api.answer({.target = "/v1/history/alarms.csv"}).headers.get("Driftway-Behind"), "true");
}

TEST_F(HistoryRoutes, NeitherAnIncompleteEpochNorAnOldOnePassesForTheLatestAlarms) {
  serve({{"ada", "viv"}});
  EXPECT_THAT(refusal("epochs/latest/alarms.json"), HasSubstr("has not examined epoch 3"));
  index->add_alarms({3}, {});
  node.view.caught_up = false;
  node.view.closes_at = node.clock.time.wall - Seconds{1};
  EXPECT_EQ(json("epochs/held/alarms.json")["behind"], true);
}

TEST_F(HistoryRoutes, AlarmsAreBehindWhileTheNewestEpochsAreUnexaminedAndNameWhatIsMissing) {
  serve({{"ada", "v??vvv"}});
  index->add_alarms({1}, {});
  EXPECT_EQ(json("history/epochs.json")["behind"], false);
  EXPECT_EQ(json("history/epochs.json")["missing"], Json::parse("[[2, 3]]"));
  EXPECT_EQ(json("history/alarms.json")["missing"], Json::parse("[[2, 6]]"));
  for (const auto& [query, is_behind] : {std::pair("", true), {"from=4", true}, {"to=4", true}, {"to=1", false}})
    EXPECT_EQ(json(std::string("history/alarms.json?") + query)["behind"], is_behind) << query;
  index->add_alarms({5}, {});
  EXPECT_EQ(json("history/alarms.json")["behind"], false) << "the newest is examined in a moment";
}

TEST_F(HistoryRoutes, NoCacheCanGoOnSayingThatTheNodeIsLevel) {
  serve({{"ada", "vvv"}});
  const HttpResponse level = api.answer({.target = "/v1/history/alarms.csv"});
  EXPECT_THAT(std::string(level.headers.get("Cache-Control")), StartsWith("no-cache"));
  node.view.caught_up = false;
  node.view.closes_at = node.clock.time.wall - Seconds{1};
  const HttpResponse behind = api.answer({.target = "/v1/history/alarms.csv"});
  EXPECT_EQ(*behind.body, *level.body);
  EXPECT_NE(behind.headers.get("ETag"), level.headers.get("ETag"));
}

TEST_F(HistoryRoutes, ANodeThatHasHeardOfALaterEpochIsBehindThoughNoneIsDueByItsClock) {
  serve({{"ada", "vvv"}});
  node.view.caught_up = false;
  node.view.closes_at = node.clock.time.wall + Seconds{1};
  node.view.newest_heard = node.view.epoch + 1;
  EXPECT_EQ(json("history/alarms.json")["behind"], true);
}

TEST_F(HistoryRoutes, AnAlarmWhoseRelaysWereLostIsNotAnEmptyList) {
  auto store = std::make_unique<MemoryArchive>();
  MemoryArchive& kept = *store;
  index = std::make_shared<history::Index>(std::move(store));
  serve({{"ada", "vvv"}});
  index->add_alarms({3}, {history::Alarm{{{'I', 'S'}}, {{"ada", {641, -219}}}}});
  const auto ask = [&] { return Api(sources(), Audience::kPublic).answer({.target = "/v1/epochs/3/alarms.json"}); };
  EXPECT_EQ(ask().status, HttpStatus::kOk);
  std::erase_if(kept.values, [](const auto& entry) { return entry.first.epoch == Epoch{3}; });
  EXPECT_THAT(*ask().body, HasSubstr("does not keep the alarms' relays"));
}

TEST_F(HistoryRoutes, AnAlarmOfTheUnionLeavesOutThoseWhoClaimAStateInATerritory) {
  serve({{"ada", "vvv"}});
  const history::Alarm::Listed nuuk{"nuuk", {642, -517}};
  index->add_alarms({2}, {history::Alarm{{{'D', 'K'}}, {nuuk}}});
  index->add_alarms({3}, {history::Alarm{{{'D', 'K'}}, {{"copenhagen", {557, 126}}, nuuk}}});
  EXPECT_THAT(column("history/alarms.json?country=DK", "relays"), ElementsAre(1, 2));
  EXPECT_THAT(column("history/alarms.json?country=@eu", "relays"), ElementsAre(1));
  EXPECT_THAT(column("history/epochs.json?country=@eu&from=2", "alarms"), ElementsAre(0, 1));
  EXPECT_THAT(column("epochs/3/alarms.json?country=@eu", "id"), ElementsAre("copenhagen"));
}

TEST_F(HistoryRoutes, AHistoryThatIsStuckIsBehindAndATrouble) {
  serve({{"ada", "vvv"}});
  node.view.epoch = {5};
  EXPECT_EQ(json("history/epochs.json")["epochs_missing"], 1);
  EXPECT_EQ(json("history/epochs.json")["behind"], false);
  node.view.epoch = {6};
  EXPECT_EQ(json("history/epochs.json")["behind"], true);
  EXPECT_EQ(json("history/epochs.json?to=4")["behind"], true) << "that one was sealed an epoch ago";
  index->set_problem("the disk is full");
  EXPECT_THAT(*Api(sources(), Audience::kLocal).answer({.target = "/v1/status"}).body,
              HasSubstr("raises no alarms: the disk is full"));
}

TEST_F(HistoryRoutes, ADateWithoutDashesOrAUnixTimeIsNotTakenForAnEpoch) {
  serve({{"ada", "vvv"}});
  EXPECT_THAT(refusal("history/alarms.json?from=20270301"), StartsWith("400 from"));
  EXPECT_THAT(refusal("history/alarms.json?to=1803859200"), StartsWith("400 to"));
}

TEST_F(HistoryRoutes, AnAlarmThatIsFoundLateIsInTheMetricsForAnEpochFromTheFirstScrape) {
  serve({{"ada", "vvvvvv"}});
  history::Alarm alarm{{{'I', 'S'}}, {{"ada", {641, -219}}}};
  alarm.relays[0].signs.add(history::Sign::kWentDark);
  index->add_alarms({6}, {});
  for (const Epoch epoch : {Epoch{3}, Epoch{2}}) index->add_alarms(epoch, {alarm});
  Api scraped(sources(), Audience::kMonitor);
  const auto series_after = [&](Seconds time) {
    node.clock.time.steady += time;
    const std::string metrics(*scraped.answer({.target = "/metrics"}).body);
    return std::ranges::distance(std::views::split(metrics, std::string_view("signs=\"went-dark\"} 1"))) - 1;
  };
  EXPECT_EQ(series_after(Seconds{9000}), 1);
  EXPECT_EQ(series_after(Seconds{3599}), 1);
  EXPECT_EQ(series_after(Seconds{1}), 0);
}

TEST_F(HistoryRoutes, OnlyTheOperatorGetsAVeryLongList) {
  serve({{"ada", std::string(40'001, 'v')}});
  EXPECT_THAT(refusal("history/epochs.csv?from=1"), HasSubstr("over 40000 rows"));
  EXPECT_EQ(Api(sources(), Audience::kLocal).answer({.target = "/v1/history/epochs.csv?from=1"}).status,
            HttpStatus::kOk);
}

TEST_F(HistoryRoutes, AreRationed) {
  serve({{"ada", std::string(100, 'v')}});
  node.clock.step = Milliseconds{200};
  int refused = 0;
  for (int from = 1; from < 30; ++from) {
    const HttpResponse response = api.answer({.target = fmt::format("/v1/history/changes.csv?from={}", from)});
    if (response.status == HttpStatus::kTooManyRequests) ++refused;
  }
  EXPECT_GT(refused, 10);
}

}  // namespace
}  // namespace driftway::test
