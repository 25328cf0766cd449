#include "api/remote_archive.h"
#include "http/server/server.h"
#include "log/replay.h"
#include "tests/api/served_log.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace over_http_test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST(RemoteArchiveTest, ReadsAnotherNodesLog) {
  ServedLog log(2);
  for (int epoch = 0; epoch < 71; ++epoch) log.seal();
  Api api(log.sources(), Audience::kPublic);
  const Endpoint endpoint = unused_endpoint();
  const HttpServer server({endpoint}, [&](const HttpRequest& request) { return api.answer(request); });

  const RemoteArchive remote(Egress::of_environment(), "http://" + to_string(endpoint) + "/", 2);
  EXPECT_EQ(remote.last_complete(), Epoch{70});
  EXPECT_EQ(remote.get({Table::kBlock, {3}}), log.archive.get({Table::kBlock, {3}}));
  EXPECT_EQ(remote.get({Table::kBlock, {71}}), std::nullopt);
  EXPECT_EQ(encode(load_handovers(log.network->genesis, remote, {0}, {70})),
            encode(load_handovers(log.network->genesis, log.archive, {0}, {70})));
  EXPECT_LT(server.counters().at("http_requests"), 10);
}

TEST(RemoteArchiveTest, WaitsForABusyNodeWhereAClientMovesOn) {
  const Endpoint endpoint = unused_endpoint();
  const HttpServer server({endpoint}, [requests = 0](const HttpRequest&) mutable {
    if (++requests > 2) return response_of(kBinaryType, "x");
    HttpResponse busy = response_of(HttpError(HttpStatus::kUnavailable, "node", "busy"));
    busy.headers.set("Retry-After", "1");
    return busy;
  });
  EXPECT_THAT(failure_of([&] { download(Egress::of_environment(), to_string(endpoint), "/x"); }),
              HasSubstr("answered 503"));
  EXPECT_EQ(RemoteArchive(Egress::of_environment(), to_string(endpoint), 2).get({Table::kBlock, {0}}), Bytes{'x'});
}

// At a node's own pause of 5 s, that many refusals take two minutes.
TEST(RemoteArchiveTest, OutwaitsAFullQueueOfOtherExports) {
  const Endpoint endpoint = unused_endpoint();
  const HttpServer server({endpoint}, [requests = 0](const HttpRequest&) mutable {
    if (++requests > 24) return response_of(kBinaryType, "x");
    HttpResponse busy = response_of(HttpError(HttpStatus::kUnavailable, "node", "busy"));
    busy.headers.set("Retry-After", "1");
    return busy;
  });
  EXPECT_EQ(RemoteArchive(Egress::of_environment(), to_string(endpoint), 2).get({Table::kBlock, {0}}), Bytes{'x'});
}

TEST(RemoteArchiveTest, OutwaitsARationThatOtherExportsUseUpForOverAMinute) {
  const Endpoint endpoint = unused_endpoint();
  const HttpServer server({endpoint}, [requests = 0](const HttpRequest&) mutable {
    if (++requests > 60) return response_of(kBinaryType, "x");
    return response_of(HttpError(HttpStatus::kTooManyRequests, "epoch", "busy"));
  });
  EXPECT_EQ(RemoteArchive(Egress::of_environment(), to_string(endpoint), 2).get({Table::kBlock, {0}}), Bytes{'x'});
}

TEST(HttpServerTest, TheLocalRoutesRefuseANameThatAWebPageCouldPointAtThem) {
  ServedLog log(2);
  const auto reply = [&](Audience audience, std::string_view host) {
    Api api(log.sources(), audience);
    const Endpoint endpoint = unused_endpoint();
    const HttpServer server({endpoint}, [&](const HttpRequest& request) { return api.answer(request); });
    const RawClient client(endpoint);
    client.send(fmt::format("GET /v1/genesis HTTP/1.0\r\nHost: {}\r\n\r\n", host));
    return client.read_until_closed();
  };
  for (const char* host : {"evil.example:7402", "127.0.0.1.evil.example", "localhost.evil.example:7402"}) {
    EXPECT_THAT(reply(Audience::kLocal, host), StartsWith("HTTP/1.0 421")) << host;
    EXPECT_THAT(reply(Audience::kPage, host), StartsWith("HTTP/1.0 200")) << host;
  }
  for (const char* host : {"localhost:9000", "LocalHost", "127.0.0.1:7402", "[::1]:7402"}) {
    EXPECT_THAT(reply(Audience::kLocal, host), StartsWith("HTTP/1.0 200")) << host;
  }
}

TEST(HttpServerTest, TheMonitorAddressTakesNoReportAndAllowsNoOtherOrigin) {
  ServedLog log(2);
  Api api(log.sources(), Audience::kMonitor);
  for (const char* target : {"/metrics", "/v1/status", "/v1/relays"}) {
    HttpRequest request{.target = target};
    request.host = "fra-3.example:7403";
    EXPECT_EQ(api.answer(request).status, HttpStatus::kOk) << target;
    EXPECT_FALSE(api.answer(request).allows_other_origins) << target;
  }
  EXPECT_EQ(api.answer({"POST", "/v1/reports"}).status, HttpStatus::kNotFound);
}

TEST(RemoteArchiveTest, NamesAMalformedSeal) {
  const Endpoint endpoint = unused_endpoint();
  const HttpServer server({endpoint}, [](const HttpRequest&) { return response_of(kBinaryType, "garbage"); });
  EXPECT_THAT(failure_of([&] { RemoteArchive(Egress::of_environment(), to_string(endpoint), 2).last_complete(); }),
              HasSubstr("sent a malformed seal"));
}

}  // namespace
}  // namespace over_http_test
}  // namespace driftway::test
