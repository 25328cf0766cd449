#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <regex>

#include "api/log_tables.h"
#include "api/route.h"
#include "client/bundle.h"
#include "files/whole_file.h"
#include "http/json.h"
#include "tests/api/served_log.h"

namespace driftway::test {
namespace routes_test {
namespace {

using testing::HasSubstr;
using enum HttpStatus;

class RoutesTest : public testing::Test {
 protected:
  HttpResponse get(const std::string& target) { return local.answer({.target = target}); }
  Json json(const std::string& target) { return Json::parse(*get(target).body); }
  HttpResponse post(const Bytes& body) { return local.answer({"POST", "/v1/reports", "", std::string(text_of(body))}); }

  static std::pair<HttpStatus, std::string> error_of(const HttpResponse& response) {
    return {response.status, Json::parse(*response.body).at("error").at("field")};
  }
  static auto is(HttpStatus status, const std::string& field) { return std::pair(status, field); }

  ServedLog log{3};
  Api local{log.sources(), Audience::kLocal};
  Api open{log.sources(), Audience::kPublic};
};

TEST_F(RoutesTest, AnEpochPassesThroughItsStates) {
  for (const auto& [stage, name] :
       {std::pair(Stage::kOpen, "open"), {Stage::kClosed, "closed"}, {Stage::kDecided, "decided"}}) {
    log.view.stage = stage;
    EXPECT_EQ(json("/v1/epochs/0")["state"], name);
  }
  EXPECT_EQ(error_of(get("/v1/epochs/1")), is(kNotFound, "epoch"));
  log.seal();
  const Json sealed = json("/v1/epochs/0");
  EXPECT_EQ(sealed["state"], "complete");
  EXPECT_EQ(sealed["verdict"], to_hex(verdict_hash(bytes_of(*get("/v1/epochs/0/verdict").body))));
  EXPECT_EQ(sealed["sealed_at_ms"], 3000);
  EXPECT_EQ(json("/v1/epochs/1")["scheduled_by"], sealed["beacon"]);
}

TEST_F(RoutesTest, TheLatestStateIsDatedBeforeTheNextEpochOpens) {
  log.seal();
  log.view.epoch = {0};
  log.view.stage = Stage::kSealed;
  EXPECT_THAT(get("/v1/epochs/latest/state").headers.lines(), HasSubstr("Driftway-Epoch: 0"));
}

TEST_F(RoutesTest, TheNetworksSizeIsNeverOnlyTheRowsThatVersion4Counts) {
  log.seal();
  log.put(Table::kDecision, Epoch{0}, Decision{{.directory_size = 3}});
  log.view.directory = std::make_shared<const Directory>();
  EXPECT_EQ(json("/v1/status")["network_relays"], Json());
  log.view.directory = std::make_shared<const Directory>(Directory{.network_size = 80});
  EXPECT_EQ(json("/v1/status")["network_relays"], 80);
  log.put(Table::kDecision, Epoch{0}, Decision{{.directory_size = 90}});
  EXPECT_THAT(*get("/metrics").body, HasSubstr("\ndriftway_network_relays 90\n"));
}

TEST_F(RoutesTest, StatusNamesRulesThatThisProgramLacks) {
  log.view.rules = kNewestRules;
  EXPECT_EQ(json("/v1/status")["troubles"], Json::array());
  log.view.upgrade = {kNewestRules + 1, {9}};
  EXPECT_THAT(json("/v1/status")["troubles"].dump(), HasSubstr("from epoch 9"));
  log.view.rules = std::exchange(log.view.upgrade, {})->version;
  EXPECT_THAT(json("/v1/status")["troubles"].dump(), HasSubstr("upgrade it"));
  EXPECT_THAT(*get("/metrics").body, HasSubstr("\ndriftway_troubles 1\n"));
}

TEST_F(RoutesTest, WorkThatEndsInARefusalIsRationedToo) {
  log.clock.step = Seconds{1};
  HttpStatus status = kNotFound;
  for (int tries = 0; tries < 100 && status == kNotFound; ++tries)
    status = open.answer({.target = "/v1/epochs/7/block"}).status;
  EXPECT_EQ(status, kTooManyRequests);
}

TEST_F(RoutesTest, AnOverdueEpochIsIncompleteUntilItsVerdictComesAndIsThenLate) {
  log.clock.time.wall = log.view.closes_at + Seconds{599};
  EXPECT_EQ(json("/v1/epochs/0")["state"], "open");
  log.clock.time.wall += Seconds{1};
  EXPECT_EQ(json("/v1/epochs/0")["state"], "incomplete");
  EXPECT_EQ(json("/v1/epochs/0")["final"], false);
  EXPECT_TRUE(json("/v1/status")["troubles"].dump().contains("is not sealed here"));
  EXPECT_EQ(get("/v1/epochs/0").headers.get("Cache-Control"), "no-store");

  log.seal();
  EXPECT_EQ(json("/v1/epochs/0")["state"], "complete");
  EXPECT_EQ(json("/v1/epochs/0")["late"], nullptr);
  log.seal(true, true);
  EXPECT_EQ(json("/v1/epochs/0")["late"], true);
}

TEST_F(RoutesTest, TheEpochAfterASealIsOverdueBeforeTheNodeHasOpenedIt) {
  const WallTime next_close = log.view.closes_at + Seconds{3600};
  log.put(Table::kDecision, {0}, Decision{{.next_close = next_close}});
  log.view.stage = Stage::kSealed;
  log.clock.time.wall = next_close + Seconds{599};
  EXPECT_EQ(json("/v1/status")["troubles"], Json::array());
  log.clock.time.wall += Seconds{1};
  EXPECT_THAT(json("/v1/status")["troubles"].dump(), HasSubstr("epoch 1 was due 600 s ago"));
}

TEST_F(RoutesTest, LatestIsTheLastCompleteEpochWithItsTrueAge) {
  EXPECT_EQ(error_of(get("/v1/epochs/latest")), is(kNotFound, "epoch"));
  log.seal();
  log.seal(false);
  EXPECT_EQ(json("/v1/epochs/1")["state"], "incomplete");
  EXPECT_EQ(json("/v1/epochs/latest")["epoch"], 0);
  EXPECT_EQ(json("/v1/epochs/latest")["age_ms"], 3'605'000);

  log.view.caught_up = false;
  EXPECT_EQ(error_of(get("/v1/epochs/latest/verdict")), is(kUnavailable, "epoch"));
  EXPECT_EQ(get("/v1/epochs/0/verdict").status, kOk);
}

TEST_F(RoutesTest, NothingOfAnEpochIsServedBeforeItsSeal) {
  log.seal();
  log.archive.values.erase({Table::kSeal, {0}});
  log.view.epoch = {0};
  log.admission = Admission{Admission::Kind::kSealed};
  for (const char* name : {"verdict", "verdict.csv", "block", "decision"}) {
    EXPECT_EQ(get(std::string("/v1/epochs/0/") + name).status, kNotFound) << name;
  }
  EXPECT_EQ(post(ServedLog::report({0}, 0)).status, kNotFound);
}

TEST_F(RoutesTest, RenderingsAreSharedAndCacheable) {
  log.seal();
  HttpResponse numbered = get("/v1/epochs/0/verdict");
  HttpResponse latest = get("/v1/epochs/latest/verdict?");
  EXPECT_EQ(numbered.body.get(), latest.body.get());
  EXPECT_EQ(numbered.headers.get("Cache-Control"), "public, max-age=30");  // A new launch counts from 0 again.
  EXPECT_EQ(latest.headers.get("Cache-Control"), "public, max-age=30");
  EXPECT_EQ(latest.headers.get("Content-Location"), "/v1/epochs/0/verdict");

  const HttpRequest again{"HEAD", "/v1/epochs/latest/verdict",
                          "\"other\", W/" + std::string(latest.headers.get("ETag"))};
  EXPECT_EQ(local.answer(again).status, kNotModified);
  log.seal();
  EXPECT_EQ(local.answer(again).status, kOk);
}

TEST_F(RoutesTest, AnUpdateIsBasedOnTheLastCompleteVerdict) {
  for (const bool complete : {true, false, false, true}) log.seal(complete);
  const auto update_of = [&](int epoch) {
    return decode<client::Bundle>(bytes_of(*get(fmt::format("/v1/epochs/{}/update", epoch)).body));
  };
  EXPECT_EQ(update_of(0).base, std::nullopt);
  const Bytes held = update_of(0).unpack({});
  EXPECT_EQ(update_of(3).base, verdict_hash(held));
  EXPECT_EQ(decode<Verdict>(update_of(3).unpack(held)).epoch, Epoch{3});
}

TEST_F(RoutesTest, ARelaysTextStaysTextInEveryFormat) {
  const std::string id = "=cmd|\"x\",<b>";
  log.table.relays[0] = {id, parse_addresses("127.0.0.9 ::1"), {{'N', 'A'}, {-226, 171}}};
  log.table.findings[0] = {};
  log.table.findings[2].countries = {{'"', '\\'}};
  log.seal();
  EXPECT_THAT(*get("/v1/epochs/0/verdict.csv").body,
              HasSubstr("\n\"'=cmd|\"\"x\"\",<b>\",127.0.0.9 ::1,NA,-22.6,17.1,unverified,offline,0.00,,,,,,0,,\n"));
  const Json rows = json("/v1/epochs/0/verdict.json")["relays"];
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[0]["id"], id);
  EXPECT_EQ(rows[0]["lat"], nullptr);
  EXPECT_EQ(rows[1]["countries"], Json::array({"DE", "LU"}));
  EXPECT_EQ(rows[2]["countries"], Json::array({"\"\\"}));
  const Json feature = json("/v1/epochs/0/verdict.geojson")["features"][0];
  EXPECT_EQ(feature["geometry"]["coordinates"], Json::array({17.1, -22.6}));
  EXPECT_EQ(feature["properties"], rows[0]);
}

TEST_F(RoutesTest, OldEpochsAreRationedButNotTheLatestOrTheOperator) {
  for (int epoch = 0; epoch < 20; ++epoch) log.seal();
  log.clock.step = Milliseconds{200};
  const auto status_of = [&](int epoch) {
    return open.answer({.target = fmt::format("/v1/epochs/{}/verdict.json", epoch)}).status;
  };
  int epoch = 0;
  while (epoch < 19 && status_of(epoch) == kOk) ++epoch;
  EXPECT_THAT(epoch, testing::AllOf(testing::Gt(1), testing::Lt(8)));
  log.clock.step = {};
  EXPECT_EQ(status_of(18), kTooManyRequests);
  EXPECT_EQ(status_of(0), kOk);
  EXPECT_EQ(status_of(19), kOk);
  EXPECT_EQ(get("/v1/epochs/18/verdict.json").status, kOk);
  log.clock.time.steady += Seconds{2};
  EXPECT_EQ(status_of(18), kOk);
}

TEST_F(RoutesTest, IncompleteEpochsAreRationedTooAndNothingEvictsTheLatest) {
  log.partners = 1'500'000;
  log.seal();
  for (int epoch = 1; epoch <= 5; ++epoch) log.seal(false);
  const auto block = [&](int epoch) { return open.answer({.target = fmt::format("/v1/epochs/{}/block", epoch)}); };
  const std::weak_ptr latest = block(0).body;
  const std::weak_ptr old = block(1).body;
  for (int epoch = 2; epoch < 5; ++epoch) block(epoch);
  log.clock.step = Seconds{1};
  EXPECT_EQ(block(5).status, kOk);
  EXPECT_EQ(block(1).status, kTooManyRequests);
  EXPECT_TRUE(old.expired());
  EXPECT_EQ(block(0).body, latest.lock());
}

TEST_F(RoutesTest, HandoversComeInPages) {
  for (std::uint32_t epoch = 0; epoch < 2 * kHandoversAPage + 5; ++epoch) log.seal();
  const auto page_of = [](const HttpResponse& response) {
    return decode<std::vector<Handover>>(bytes_of(*response.body));
  };
  HttpResponse first = get("/v1/handovers?from=1");
  EXPECT_EQ(page_of(first).size(), kHandoversAPage);
  EXPECT_EQ(page_of(first).front().seal.statement.epoch, Epoch{1});
  EXPECT_EQ(first.headers.get("Link"), "</v1/handovers?from=64>; rel=\"next\"");

  const HttpResponse last = get("/v1/handovers?from=64");
  EXPECT_EQ(page_of(last).size(), 2);
  EXPECT_EQ(last.headers.get("Link"), "");
  EXPECT_TRUE(page_of(get("/v1/handovers?from=4294967295")).empty());
  log.seal();
  EXPECT_EQ(page_of(get("/v1/handovers?from=64")).size(), 3);
  EXPECT_EQ(*get("/v1/handovers").body, *get("/v1/handovers?from=6").body);

  EXPECT_TRUE(page_of(get("/v1/epochs/1/handover")).empty());
  for (const char* epoch : {"4", "5"}) {
    const std::vector<Handover> one = page_of(get(fmt::format("/v1/epochs/{}/handover", epoch)));
    ASSERT_EQ(one.size(), 1);
    EXPECT_EQ(one[0].seal.statement.epoch, Epoch{3});
  }

  log.archive.values.erase({Table::kSeal, {11}});
  EXPECT_EQ(get("/v1/epochs/12/handover").status, kNotFound);
  EXPECT_EQ(get("/v1/handovers?from=2").status, kNotFound);
}

TEST_F(RoutesTest, AReportIsPendingAndThenSavedOrRefusedWithAPath) {
  const Bytes included = ServedLog::report({0}, 1);
  const std::string asking = "/v1/epochs/0/reports/1?hash=" + to_hex(part_hash(included));
  log.admission = Admission{Admission::Kind::kPending};
  EXPECT_EQ(post(included).status, kAccepted);
  EXPECT_EQ(json(asking)["state"], "pending");

  log.seal();
  EXPECT_EQ(Json::parse(*post(included).body)["state"], "saved");  // Though the protocol has not heard of the sync.
  log.admission = Admission{Admission::Kind::kSealed};
  const Json saved = json(asking);
  EXPECT_EQ(saved["state"], "saved");
  EXPECT_EQ(Json::parse(*post(included).body), saved);
  const auto receipt = decode<Receipt>(from_hex(saved["receipt"].get<std::string>()));
  EXPECT_EQ(merkle_root(report_leaf(part_hash(included)), 1, 3, receipt.path), receipt.header.report_root);

  for (const Bytes& other : {ServedLog::report({0}, 2), ServedLog::report({0}, 1, 5)}) {
    EXPECT_EQ(Json::parse(*post(other).body)["state"], "refused");
  }
  EXPECT_EQ(error_of(post(ServedLog::report({0}, 3))), is(kBadRequest, "relay"));
}

// As after a skip.
TEST_F(RoutesTest, ALateReportIsToBeSentAgainWhileItsRecentBlockIsFetched) {
  log.seal();
  log.seal();
  log.archive.values.erase({Table::kBlock, {0}});
  log.admission = Admission{Admission::Kind::kSealed};
  const Bytes late = ServedLog::report({0}, 2);
  for (const auto& [recent_epochs, status] : {std::pair{2U, kUnavailable}, {1U, kNotFound}}) {
    log.view.recent_epochs = recent_epochs;
    EXPECT_EQ(error_of(post(late)), is(status, "epoch"));
    EXPECT_EQ(error_of(get("/v1/epochs/0/reports/2?hash=" + to_hex(part_hash(late)))), is(status, "epoch"));
  }
}

TEST_F(RoutesTest, ASubmissionThatIsNotTakenSaysWhy) {
  const Bytes report = ServedLog::report({0}, 0);
  EXPECT_EQ(error_of(post({1, 2, 3})), is(kBadRequest, "body"));
  EXPECT_EQ(error_of(post(report)), is(kUnavailable, "node"));
  log.admission = Admission{Admission::Kind::kNotYet};
  EXPECT_EQ(error_of(post(report)), is(kUnavailable, "epoch"));
  log.admission = Admission{Admission::Kind::kInvalid, "the signature is wrong"};
  EXPECT_THAT(*post(report).body, HasSubstr("the signature is wrong"));
}

TEST_F(RoutesTest, OnlyReadsOfTheLogArePublic) {
  for (const char* target : {"/v1/status", "/metrics", "/v1/epochs/0/reports/0?hash=00"}) {
    EXPECT_EQ(error_of(open.answer({.target = target})), is(kNotFound, "path")) << target;
  }
  EXPECT_EQ(error_of(open.answer({"POST", "/v1/reports"})), is(kNotFound, "path"));
  for (const Route& route : all_routes()) EXPECT_TRUE(route.method == "GET" || route.audience == Audience::kLocal);
}

// tests/operator checks each described route against a running node.
TEST(Routes, AreAllInTheOpenApiDescription) {
  const std::string description = read_file(OPENAPI_FILE);
  for (const Route& route : all_routes()) EXPECT_THAT(description, HasSubstr("\n  " + route.path + ":\n"));
}

TEST_F(RoutesTest, OtherOriginsMayReadThePublicRoutesAndTheirErrors) {
  log.seal();
  Api with_page(log.sources(), Audience::kPage);
  for (Api* api : {&open, &with_page, &local}) {
    for (const Route& route : all_routes()) {
      const bool is_public = route.audience <= (api == &with_page ? Audience::kPage : Audience::kPublic);
      // Its parameters are left as they are, so most of these answers are errors.
      for (const char* method : {"GET", "POST", "OPTIONS"}) {
        EXPECT_EQ(api->answer({method, route.path}).allows_other_origins, is_public) << method << " " << route.path;
      }
      EXPECT_EQ(api->answer({"OPTIONS", route.path}).headers.get("Access-Control-Allow-Headers"),
                is_public ? "*, Authorization" : "");
    }
    EXPECT_EQ(api->answer({.target = "/v2/unknown"}).allows_other_origins, api != &local);
  }
  const HttpResponse unchanged = open.answer({.target = "/v1/genesis", .if_none_match = "*"});
  EXPECT_EQ(unchanged.status, kNotModified);
  EXPECT_TRUE(unchanged.allows_other_origins);
}

TEST_F(RoutesTest, NoRouteIgnoresAQuery) {
  log.seal();
  for (const Route& route : all_routes()) {
    if (route.path == "/") continue;
    const std::string path = std::regex_replace(route.path, std::regex("\\{\\w+\\}"), "0");
    for (const char* query : {"?colour=red", "?epoch=0", "?&=", "?\xff"}) {
      EXPECT_EQ(error_of(local.answer({std::string(route.method), path + query})), is(kBadRequest, "query")) << path;
    }
  }
  EXPECT_THAT(*get("/v1/epochs/0/verdict.csv?Country=IS").body, HasSubstr("it takes country, status, basis"));
  EXPECT_THAT(*get("/v1/epochs/0/verdict.csv?country=IS&country=DE").body, HasSubstr("given twice"));
  EXPECT_EQ(error_of(get("/v1/epochs/0/verdict?country=IS")), is(kBadRequest, "query"));
}

TEST_F(RoutesTest, ThePageOpensFromALinkWithATrackersQuery) {
  EXPECT_EQ(local.answer({.target = "/?utm_source=mail&fbclid=1"}).status, kOk);
}

TEST_F(RoutesTest, AQueryNarrowsTheVerdictsText) {
  log.table.relays[1].claim.country = log.table.relays[2].claim.country = {{'I', 'S'}};
  log.table.findings[0].basis = Basis::kProven;
  log.table.findings[0].within_km = 500;
  log.table.findings[1].basis = Basis::kOwnTown;
  log.table.findings[2].status = Status::kRejected;
  log.seal();
  const Json all = json("/v1/epochs/latest/verdict.json")["relays"];
  const auto rows = [&](const std::string& query) { return json("/v1/epochs/latest/verdict.json?" + query)["relays"]; };
  EXPECT_EQ(rows("country=IS"), Json::array({all[1], all[2]}));
  EXPECT_EQ(rows("status=verified&country=is"), Json::array({all[1]}));
  EXPECT_EQ(rows("basis=own-town"), Json::array({all[1]}));
  EXPECT_EQ(all[0]["basis"], "proven");
  EXPECT_EQ(rows("basis=proven"), Json::array({all[0]}));
  EXPECT_EQ(rows("basis=other-places"), Json::array({all[0]}));
  EXPECT_EQ(rows("country=IS%2CDE&status=rejected,verified"), all);
  EXPECT_EQ(rows("country=SG"), Json::array());
  EXPECT_EQ(std::ranges::count(*get("/v1/epochs/0/verdict.csv?country=DE").body, '\n'), 2);
  EXPECT_EQ(json("/v1/epochs/0/verdict.geojson?country=DE")["features"].size(), 1);
  for (const std::string query : {"country=", "country=UK", "country=IS,", "status", "status=good", "basis=none"}) {
    EXPECT_EQ(error_of(get("/v1/epochs/0/verdict.csv?" + query)), is(kBadRequest, query.substr(0, query.find('='))));
  }
}

TEST_F(RoutesTest, AListOfCountriesMeansWhatItDoesToAClient) {
  log.table.relays[1].claim = {{{'G', 'L'}}, {642, -517}};
  log.table.relays[2].claim = {{{'R', 'E'}}, {-209, 555}};
  log.seal();
  const Json all = json("/v1/epochs/latest/verdict.json")["relays"];
  const auto rows = [&](const std::string& list) {
    return json("/v1/epochs/0/verdict.json?country=" + list)["relays"];
  };
  EXPECT_EQ(rows("DK,FR"), Json::array({all[1], all[2]}));
  EXPECT_EQ(rows("@eu"), Json::array({all[0], all[2]}));
}

TEST_F(RoutesTest, FiltersAreRationedAndSharedHoweverTheyAreSpelled) {
  log.seal();
  log.clock.step = Seconds{1};
  const auto ask = [&](const std::string& query) {
    return open.answer({.target = "/v1/epochs/latest/verdict.csv" + query});
  };
  EXPECT_EQ(ask("?country=is,de").headers.get("Content-Location"), "/v1/epochs/0/verdict.csv?country=DE,IS");
  EXPECT_EQ(ask("?country=FR").status, kTooManyRequests);
  EXPECT_EQ(ask("?country=DE,IS,DE").status, kOk);
  EXPECT_EQ(ask("").status, kOk);
}

TEST_F(RoutesTest, MalformedRequestsNameTheField) {
  for (const std::string epoch : {"x", "-1", "+1", "1.0", "4294967296", "", "%31", "\xff"}) {
    EXPECT_EQ(error_of(get("/v1/epochs/" + epoch + "/verdict")), is(kBadRequest, "epoch")) << epoch;
  }
  for (const char* target : {"", "//", "/v1/epochs/0/verdict/", "/v1/epochs/0/../../status", "//v1/status"}) {
    EXPECT_EQ(error_of(get(target)), is(kNotFound, "path")) << target;
  }
  EXPECT_EQ(error_of(get("/v1/handovers?from=")), is(kBadRequest, "from"));
  EXPECT_EQ(error_of(get("/v1/epochs/0/reports/0")), is(kBadRequest, "hash"));
  EXPECT_EQ(error_of(get("/v1/epochs/0/reports/0?hash=zz")), is(kBadRequest, "hash"));
  EXPECT_EQ(error_of(get("/v1/epochs/0/reports/me?hash=zz")), is(kBadRequest, "relay"));
  EXPECT_EQ(local.answer({"DELETE", "/v1/epochs/0"}).headers.get("Allow"), "GET, HEAD");
  EXPECT_EQ(error_of(get("/v1/reports")), is(kMethodNotAllowed, "method"));
}

RC_GTEST_PROP(Routes, NoTargetIsTheNodesFault, (const std::string& noise)) {
  ServedLog log(2);
  log.seal();
  const std::string prefix = *rc::gen::element<std::string>("", "/v1/epochs/", "/v1/epochs/0/", "/v1/handovers?",
                                                            "/v1/handovers?from=", "/v1/epochs/0/reports/0?hash=");
  RC_ASSERT(Api(log.sources(), Audience::kLocal).answer({.target = prefix + noise}).status != kInternalError);
}

TEST_F(RoutesTest, DamageIsAnErrorAndNeverAnAnswer) {
  log.seal();
  log.archive.values[{Table::kSeal, {0}}].pop_back();
  EXPECT_EQ(error_of(get("/v1/epochs/0/verdict")), is(kInternalError, "node"));
}

TEST_F(RoutesTest, StatusAndMetricsShowTheView) {
  log.seal();
  log.view.seats = {{4}, {9}};
  log.view.leader = {9};
  log.view.counters["invalid_messages"] = 7;
  const Json status = json("/v1/status");
  EXPECT_EQ(status["is_leader"], true);
  EXPECT_EQ(status["verdict_age_ms"], 5000);
  EXPECT_THAT(*get("/metrics").body,
              testing::AllOf(HasSubstr("\ndriftway_seats 2\n"), HasSubstr("\ndriftway_verdict_age_seconds 5\n"),
                             HasSubstr("\ndriftway_invalid_messages_total 7\n")));
}

}  // namespace
}  // namespace routes_test
}  // namespace driftway::test
