// From signed reports, through the newest rule and the index, to the routes.
#include <gmock/gmock.h>

#include "api/route.h"
#include "geo/places.h"
#include "history/indexing.h"
#include "http/json.h"
#include "tests/api/served_log.h"
#include "tests/history/made_up_log.h"
#include "tests/log/chain.h"

namespace driftway::test {
namespace {

// The movers and those who stay all claim Reykjavik. The rest are two to a town.
constexpr std::uint32_t kMovers = 12;
constexpr std::uint32_t kIslanders = 18;
constexpr std::uint32_t kRelays = 98;
constexpr Epoch kMove{4};

Genesis island_genesis() {
  Genesis genesis = testing::small_genesis(kRelays, 4);
  for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
    const Place town =
        relay < kIslanders ? Place{{{'I', 'S'}}, {641, -219}} : places(Spacing::k960Km)[(relay - kIslanders) / 2];
    genesis.founders[relay].entry.description.claim = {town.country, town.position};
  }
  return genesis;
}

class SealedLog : public ::testing::Test {
 protected:
  SealedLog() {
    for (; view.epoch <= kMove + 1; view.epoch = view.epoch + 1) {
      std::vector<Part> reports;
      for (std::uint32_t relay = 0; chain.context->takes_reports() && relay < kRelays; ++relay) {
        reports.push_back(report_of(relay));
      }
      Body body = chain.body([&](std::uint32_t /*seat*/, List& list) { list.reports = slots_of(reports); });
      body[Section::kReports] = reports;
      if (chain.close(body).statement.complete) view.last_complete = view.epoch;
    }
  }

  Position true_position(std::uint32_t relay) const {
    return relay < kMovers && view.epoch >= kMove ? Position{482, 164}
                                                  : chain.context->state.roster[relay].entry.description.claim.position;
  }

  Part report_of(std::uint32_t relay) const {
    std::vector<RoundTrip> trips;
    for (const RelayIndex partner : chain.context->schedule.partners_of({relay})) {
      const Kilometres away = distance(true_position(relay), true_position(partner.value));
      trips.push_back(RoundTrip::of(LatencyModel::built_in().at(away).typical));
    }
    return chain.sign(testing::key_of(relay), Purpose::kReport, relay, Report{view.epoch, {relay}, {1}, trips});
  }

  // As a node would answer that has just made its history.
  Json answer(const std::string& target) {
    ApiSources sources{chain.network, chain.archive, clock, [this] { return std::make_shared<const NodeView>(view); }};
    const auto index = std::make_shared<history::Index>();
    update_index(*index, chain.network, chain.archive, view.epoch);
    sources.history = index;
    return Json::parse(*Api(sources, Audience::kPublic).answer({.target = target}).body);
  }

  static std::vector<Json> ids(std::uint32_t first, std::uint32_t end) {
    std::vector<Json> all;
    while (first < end) all.emplace_back(testing::description_of(first++).id);
    return all;
  }

  testing::Chain chain{island_genesis()};
  SetClock clock;
  NodeView view{.caught_up = true};
};

TEST_F(SealedLog, AMoveIsOneAlarmThatListsTheMoversAndNotTheirNeighbours) {
  EXPECT_EQ(answer("/v1/history/alarms.json").at("rows").size(), 1);
  std::vector<Json> listed;
  for (const Json alarm = answer("/v1/epochs/4/alarms.json"); const Json& row : alarm.at("rows"))
    listed.push_back(row["id"]);
  EXPECT_EQ(listed, ids(0, kMovers));
}

TEST(History, ThatAnEarlierVersionExaminedGetsThisOnesAlarmsThoughItsEpochsAreGone) {
  MadeUpLog::Letters letters;
  for (int relay = 0; relay < 8; ++relay) letters[std::to_string(relay)] = relay < 4 ? "vvuuuu" : "vvvuuu";
  auto store = std::make_unique<MemoryArchive>();
  auto& values = store->values;
  history::Index index(std::move(store));
  MadeUpLog(letters).update(index);
  const auto before = values;
  history::Alarm timed{{{'D', 'E'}}, {{"7", {501, 87}}}};
  timed.relays[0].signs.add(history::Sign::kShifted);
  for (std::uint32_t epoch = 1; epoch <= 6; ++epoch) index.add_alarms({epoch}, std::vector(epoch == 2 ? 1 : 0, timed));
  std::erase_if(values, [&](const auto& each) { return each.first.epoch == Epoch{0} && !before.contains(each.first); });

  MadeUpLog(MadeUpLog::Letters{{"0", "??????"}}).update(index);
  EXPECT_EQ(index.alarms({2}), std::vector{timed});
  ASSERT_EQ(index.alarms({5}).size(), 1);
  EXPECT_EQ(index.alarms({5})[0].signs().text(), "went-dark");
  EXPECT_FALSE(index.alarms_since_start().contains({5}));
  const std::uint64_t revision = index.revision();
  MadeUpLog(letters).update(index);
  EXPECT_EQ(index.revision(), revision);
}

TEST_F(SealedLog, ANodeThatLacksAnEpochDoesNotGuessAtTheAlarmsThatDependOnIt) {
  chain.archive.values.erase({Table::kVerdict, {2}});
  const Json alarms = answer("/v1/history/alarms.json");
  EXPECT_EQ(alarms.at("epochs_missing"), 4);
  EXPECT_EQ(alarms.at("rows"), Json::array());
}

TEST_F(SealedLog, TheMoversAreOneRefusedGroupWhichThoseWhoStayedDispute) {
  std::map<std::string, std::vector<Json>> by_role;
  for (const Json groups = answer("/v1/epochs/4/groups.json?country=IS"); const Json& row : groups.at("rows")) {
    if (row["outcome"] != "refused" || row["size"] != kMovers) continue;
    by_role[row["role"]].push_back(row["id"]);
    EXPECT_TRUE(row["charges"].is_string());
  }
  EXPECT_EQ(by_role["member"], ids(0, kMovers));
  EXPECT_EQ(by_role["dissenter"], ids(kMovers, kIslanders));
}

TEST_F(SealedLog, TheGroupsThatACutOffNodeHoldsSayThatTheyAreBehind) {
  clock.time.wall = view.closes_at + std::chrono::days{1};
  EXPECT_EQ(answer("/v1/epochs/held/groups.json").at("behind"), false);
  view.caught_up = false;
  EXPECT_EQ(answer("/v1/epochs/held/groups.json").at("behind"), true);
  EXPECT_EQ(answer("/v1/epochs/held/round-trips.json").at("behind"), true);
  EXPECT_EQ(answer("/v1/epochs/4/groups.json").at("behind"), false);
}

TEST_F(SealedLog, ANewPortDoesNotMakeAVerifiedRelayANewcomer) {
  State state = chain.context->state;
  state.roster[0].last_change = state.roster[1].last_change = Epoch{4};
  state.roster[0].standing.verified_since = Epoch{1};
  state.roster[1].standing.verified_since = Epoch{5};
  const history::Timings timings = history::timings_of(Context(chain.network, state), {});
  EXPECT_EQ(timings.entered[0], Epoch{1});
  EXPECT_EQ(timings.entered[1], Epoch{4});
}

TEST_F(SealedLog, NoEpochThatAnEarlierReleaseCouldExamineHasTurnover) {
  State state = chain.context->state;
  state.rules = RuleVersion{3};
  EXPECT_TRUE(history::timings_of(Context(chain.network, state), {}).entered.empty());
}

TEST_F(SealedLog, ALogThatCannotBeReadIsNotBlamedOnTheHistory) {
  struct Failing final : Archive {
    std::optional<Bytes> get(const Key& /*key*/) const override { throw Error("the disk has failed"); }
  };
  history::Index index;
  EXPECT_THROW(update_index(index, chain.network, Failing(), view.epoch), history::LogUnreadable);
}

TEST_F(SealedLog, GroupsThatAreTooManyForOneAnswerComeInPages) {
  const std::string route = "/v1/epochs/4/groups.json";
  const Json all = answer(route).at("rows");
  const std::string halves = fmt::format("{}?per_page={}", route, all.size() / 2 + 1);
  EXPECT_EQ(answer(halves).at("error").at("field"), "page");
  Json joined = Json::array();
  for (const char* query : {"&page=1", "&page=2"}) {
    const Json page = answer(halves + query);
    EXPECT_EQ(page.at("pages"), 2);
    joined.insert(joined.end(), page.at("rows").begin(), page.at("rows").end());
  }
  EXPECT_EQ(joined, all);
  EXPECT_EQ(answer(fmt::format("{}?page=2&per_page={}", route, all.size())).at("error").at("cause"),
            "the pages are 1 to 1");
}

// A route's work begins with a whole epoch or with the history. Its bytes are the server's to bound, whatever the
// route.
TEST_F(SealedLog, NoPublicRouteWorksForStrangersOnceTheRationIsUsedUp) {
  struct Counted final : Archive {
    std::optional<Bytes> get(const Key& key) const override {
      large_reads += std::ranges::count(std::array{Table::kState, Table::kBlock, Table::kVerdict}, key.table);
      return all->get(key);
    }
    const Archive* all = nullptr;
    mutable std::atomic<std::ptrdiff_t> large_reads = 0;
  } archive;
  archive.all = &chain.archive;
  ApiSources sources{chain.network, archive, clock, [this] { return std::make_shared<const NodeView>(view); }};
  sources.cpu_time = clock.cpu_time();
  Api api(sources, Audience::kPage);
  clock.step = Seconds{3600};
  api.answer({.target = "/v1/epochs/1/verdict"});
  clock.step = {};

  const std::map<std::string_view, std::string> queries{
      {"relay", "?relay=a"}, {"country", "?country=IS"}, {"lat", "?lat=50&lon=8"}, {"from", "?from=0"}};
  for (const Route& route : all_routes()) {
    if (route.audience > Audience::kPage) continue;
    for (const char* epoch : {"4", "held"}) {
      const std::string target =
          fmt::format(fmt::runtime(route.path), fmt::arg("epoch", epoch), fmt::arg("step", "all"), fmt::arg("first", 6),
                      fmt::arg("file", "index.html")) +
          (route.query.empty() ? "" : queries.at(route.query.front()));
      api.answer({.target = target});  // The latest epoch's files are made once.
      archive.large_reads = 0;
      const HttpStatus status = api.answer({.target = target}).status;
      EXPECT_EQ(archive.large_reads, 0) << target;
      EXPECT_TRUE(route.query.empty() || route.path == "/v1/handovers" || status == HttpStatus::kTooManyRequests)
          << target;
    }
  }
}

}  // namespace
}  // namespace driftway::test
