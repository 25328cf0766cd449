#include <gmock/gmock.h>

#include "http/json.h"
#include "preview/preview.h"
#include "tests/api/served_log.h"
#include "tests/log/chain.h"

namespace driftway::test {
namespace route_test {
namespace {

using enum HttpStatus;

// Thirty relays in Frankfurt.
class PreviewRoute : public ::testing::Test {
 protected:
  PreviewRoute() {
    view.caught_up = true;
    close();
    close();
  }

  void close() {
    std::vector<Part> reports;
    for (std::uint32_t relay = 0; chain.context->takes_reports() && relay < 30; ++relay) {
      const std::vector trips(chain.context->draw.schedule.partners_of({relay}).size(), RoundTrip::of(Milliseconds{1}));
      reports.push_back(chain.sign(testing::key_of(relay), Purpose::kReport, relay,
                                   Report{chain.context->epoch(), {relay}, {1}, trips}));
    }
    Body body = chain.body([&](std::uint32_t /*seat*/, List& list) { list.reports = slots_of(reports); });
    body[Section::kReports] = reports;
    if (chain.close(body).statement.complete) view.last_complete = view.epoch;
    view.epoch = view.epoch + 1;
  }

  static HttpRequest request(const std::string& query) { return {.target = "/v1/epochs/latest/preview?" + query}; }
  Json ask(const std::string& query) {
    clock.time.steady += Seconds{3600};
    return Json::parse(*api.answer(request(query)).body);
  }

  testing::Chain chain{testing::small_genesis(30, 4)};
  SetClock clock;
  NodeView view;
  Api api{{chain.context->network, chain.archive, clock, [this] { return std::make_shared<const NodeView>(view); }},
          Audience::kPublic};
};

TEST_F(PreviewRoute, TheAnswerFollowsThePlaceAndTheLine) {
  const Json hosted = ask("lat=50.1&lon=8.7");
  EXPECT_EQ(hosted["claimed_country"], "DE");
  EXPECT_EQ(hosted["status"], "verified");
  EXPECT_THAT(hosted["summary"].dump(), ::testing::HasSubstr("cannot show how your provider routes"));
  EXPECT_EQ(hosted["offered"], true);  // Though a few of the thirty are proven.
  EXPECT_EQ(hosted["witnesses_within"][0]["witnesses"], 30);
  EXPECT_GT(hosted["spare_ms"], ask("lat=50.1&lon=8.7&line=10")["spare_ms"]);

  const Json slow = ask("lat=50.1&lon=8.7&line=40");
  EXPECT_EQ(slow["reason"], "inconclusive");
  EXPECT_EQ(slow["offered"], false);
  EXPECT_NEAR(slow["witnesses"][0]["likely_ms"].get<double>(), 41, 1);
  const std::string address = hosted["witnesses"][0]["address"];
  const Json pinged = ask("lat=50.1&lon=8.7&ping=" + address + "%3D41");
  EXPECT_EQ(pinged["reason"], "inconclusive");
  EXPECT_EQ(pinged["witnesses"][0]["likely_ms"], 41);
  EXPECT_TRUE(ask("lat=50.1&lon=8.7&ping=nowhere%3D41").contains("error"));

  const Json remote = ask("lat=64.1&lon=-21.9");
  EXPECT_EQ(remote["claimed_country"], "IS");
  EXPECT_EQ(remote["reason"], "too-few-witnesses");
}

TEST_F(PreviewRoute, TakesTheLeastPingToAnAddressHoweverThatIsSpelled) {
  const std::string address = ask("lat=50.1&lon=8.7")["witnesses"][0]["address"];
  const Json pinged = ask(fmt::format("lat=50.1&lon=8.7&ping={0}%3D41,::ffff:{0}%3D7,{0}%3D9", address));
  EXPECT_EQ(pinged.at("witnesses")[0]["likely_ms"], 7);
}

TEST_F(PreviewRoute, RefusesWhatIsNoPlaceOrLine) {
  for (const char* query :
       {"lat=50", "lat=50,1&lon=8", "lat=nan&lon=8", "lat=120&lon=8", "lat=30&lon=-40", "lat=50&lon=8&country=IS",
        "lat=50&lon=8&line=-1", "lat=50&lon=8&line=nan", "lat=50&lon=8&ping=-1"}) {
    EXPECT_EQ(api.answer(request(query)).status, kBadRequest) << query;
  }
  EXPECT_EQ(api.answer({.target = "/v1/epochs/0/preview?lat=50&lon=8"}).status, kNotFound);
}

TEST_F(PreviewRoute, NewQuestionsWaitForTheRationAndAnsweredOnesDoNot) {
  const Json first = ask("lat=50.1&lon=8.7");
  int asked = 0;  // The clock stands still, so the node never rests.
  while (api.answer(request(fmt::format("lat=50&lon=8&line={}", asked))).status == kOk) ++asked;
  EXPECT_EQ(api.answer(request("lat=51&lon=9")).status, kTooManyRequests);
  EXPECT_EQ(Json::parse(*api.answer(request("lat=50.12&lon=8.68&country=de")).body), first);
  EXPECT_TRUE(ask("lat=51&lon=9").contains("status"));
}

TEST_F(PreviewRoute, ALargeNetworksCloseEndsBeforeACommandStopsAsking) {
  constexpr int kAttemptsOfACommand = 60;
  view.roster_size = 100'000;
  view.closes_at = WallTime{Seconds{3600}};
  for (const std::string file : {"explanation?relay=a", "groups.csv", "round-trips.csv", "preview?lat=50&lon=8"}) {
    Api fresh({chain.network, chain.archive, clock, [this] { return std::make_shared<const NodeView>(view); }},
              Audience::kPublic);
    clock.time.wall = view.closes_at - Seconds{159};
    const HttpRequest asked{.target = "/v1/epochs/latest/" + file};
    HttpResponse response = fresh.answer(asked);
    EXPECT_EQ(response.status, kUnavailable) << file;
    for (int attempt = 1; attempt < kAttemptsOfACommand && response.status == kUnavailable; ++attempt) {
      clock.time.wall += Seconds{std::stoi(std::string(response.headers.get("Retry-After")))};
      response = fresh.answer(asked);
    }
    EXPECT_EQ(response.status, kOk) << file;
  }
}

TEST(Preview, OffersARelayOnlyIfNoCompatriotIsStronger) {
  const Claim claim{{{'D', 'E'}}, {501, 87}};
  const auto with = [](Basis basis) { return Finding{.status = Status::kVerified, .within_km = 250, .basis = basis}; };
  const Verdict verdict{.relays = {{.claim = claim}}, .findings = {with(Basis::kOtherPlaces)}};
  EXPECT_TRUE(would_be_offered(verdict, claim, with(Basis::kOtherPlaces)));
  EXPECT_FALSE(would_be_offered(verdict, claim, with(Basis::kOwnTown)));
  EXPECT_TRUE(would_be_offered(verdict, {{{'I', 'S'}}, {641, -219}}, with(Basis::kOwnTown)));
}

}  // namespace
}  // namespace route_test
}  // namespace driftway::test
