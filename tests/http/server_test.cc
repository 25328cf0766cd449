#include <deque>
#include <future>
#include <thread>

#include "http/client/client.h"
#include "http/server/client_address.h"
#include "http/server/memory_file.h"
#include "http/server/server.h"
#include "net/acceptor.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace server_test {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr std::size_t kLargeBytes = 32 << 20;
constexpr const char* kOtherOrigins = "\r\nAccess-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: *\r\n";

// Making one for each of many requests would hold the server's thread past its timeouts. Only responses keep it alive.
std::shared_ptr<MemoryFile> large_file() {
  thread_local std::weak_ptr<MemoryFile> last;
  std::shared_ptr<MemoryFile> file = last.lock();
  if (!file) last = file = std::make_shared<MemoryFile>(std::string(kLargeBytes, 'x') + ".");
  return file;
}

HttpResponse echo(const HttpRequest& request) {
  if (request.target == "/large") {
    const std::shared_ptr<MemoryFile> file = large_file();
    HttpResponse response = response_of(kBinaryType, "");
    response.body = {file, &file->content()};
    response.body_file = file->descriptor();
    response.allows_other_origins = true;
    return response;
  }
  return response_of("text/plain", fmt::format("<{} {} {}>", request.method, request.target, request.body),
                     request.if_none_match.empty() ? HttpStatus::kOk : HttpStatus::kNotModified);
}

struct EchoServer {
  explicit EchoServer(const HttpLimits& limits = {}) : server({endpoint}, echo, limits) {}

  std::string exchange(std::string_view bytes) const {
    const RawClient client(endpoint);
    client.send(bytes);
    return client.read_until_closed();
  }

  Endpoint endpoint = unused_endpoint();
  HttpServer server;
};

TEST(HttpServerTest, AnswersPipelinedRequestsInOrder) {
  const std::string replies = EchoServer().exchange(
      "GET /a HTTP/1.1\r\n\r\nPOST /b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n"
      "GET /c HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(replies, AllOf(HasSubstr("<GET /a >HTTP/1.1 200"), HasSubstr("<POST /b hi>HTTP"), EndsWith("<GET /c >")));
}

TEST(HttpServerTest, SendsALargeBodyWholeAndOutlivesAClientThatLeaves) {
  const EchoServer echoing;
  RawClient(echoing.endpoint).send("GET /large HTTP/1.1\r\n\r\n");
  const std::string replies = echoing.exchange("GET /large HTTP/1.1\r\n\r\nHEAD /large HTTP/1.0\r\n\r\n");
  const std::size_t body = replies.find("\r\n\r\n") + 4;
  EXPECT_EQ(replies.find_first_not_of('x', body), body + kLargeBytes);
  EXPECT_THAT(replies.substr(body + kLargeBytes), AllOf(StartsWith(".HTTP/1.0 200"), EndsWith("\r\n\r\n")));
}

TEST(HttpServerTest, SendsNoBodyForHeadOrNotModified) {
  const EchoServer echoing;
  EXPECT_THAT(echoing.exchange("HEAD /a HTTP/1.0\r\n\r\n"),
              AllOf(HasSubstr("Content-Length: 10\r\n"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(echoing.exchange("GET /a HTTP/1.0\r\nIf-None-Match: *\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.0 304"), EndsWith("\r\n\r\n"), Not(HasSubstr("Content-Length"))));
}

TEST(HttpServerTest, RefusesWhatIsMalformedOrTooLargeAndCarriesOn) {
  const EchoServer echoing;
  EXPECT_THAT(echoing.exchange("\x16\x03\x01 hello\r\n\r\n"),
              AllOf(HasSubstr(" 400 "), HasSubstr("\"field\":\"request\"")));
  EXPECT_THAT(echoing.exchange("POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n"), HasSubstr(" 400 "));
  EXPECT_THAT(echoing.exchange("GET / HTTP/1.1\r\nX: " + std::string(50'000, 'x') + "\r\n\r\n"), HasSubstr(" 431 "));
  EXPECT_THAT(echoing.exchange("POST / HTTP/1.1\r\nContent-Length: 50000\r\n\r\n" + std::string(50'000, 'x')),
              HasSubstr(" 413 "));
  EXPECT_THAT(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), HasSubstr(" 200 "));
  EXPECT_EQ(echoing.server.counters().at("http_requests_malformed"), 4);
}

TEST(HttpServerTest, DropsClientsThatDawdle) {
  EXPECT_EQ(EchoServer({.request_timeout = Milliseconds{50}}).exchange("GET /never-finished HTT"), "");
  EXPECT_EQ(EchoServer({.request_timeout = Milliseconds{50}}).exchange(""), "");

  const EchoServer echoing({.connections = {.most = 1}, .response_timeout = Milliseconds{50}});
  const RawClient never_reads(echoing.endpoint);
  never_reads.send("GET /large HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_bytes_sent") > 0; }));
  ASSERT_TRUE(eventually([&] { return echoing.exchange("GET / HTTP/1.0\r\n\r\n").contains(" 200 "); }));
  EXPECT_LT(never_reads.read_until_closed().size(), kLargeBytes);
}

TEST(HttpServerTest, KeepsAClientOnASlowLineForAsLongAsItReads) {
  const EchoServer echoing({.response_timeout = Milliseconds{4'000}});
  const RawClient client(echoing.endpoint);
  client.send("GET /large HTTP/1.0\r\n\r\n");
  std::size_t received = 0;
  for (int step = 0; step < 40; ++step) {
    received += client.skip(48 << 10);
    std::this_thread::sleep_for(Milliseconds{250});
  }
  EXPECT_GT(received + client.read_until_closed().size(), kLargeBytes);
}

TEST(HttpServerTest, AsksAgainWhenAnAnswerIsReadyAndServesOthersMeanwhile) {
  const Endpoint endpoint = unused_endpoint();
  std::promise<std::function<void()>> wake;
  std::atomic<int> tries = 0;
  const HttpServer server({endpoint}, [&](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (request.target != "/slow" || ++tries > 1) return echo(request);
    wake.set_value(request.wake);
    return std::nullopt;
  });
  const RawClient waiting(endpoint);
  waiting.send("POST /slow HTTP/1.0\r\nContent-Length: 2\r\n\r\nhi");
  const std::function<void()> ready = wake.get_future().get();
  EXPECT_EQ(download(Egress::of_environment(), to_string(endpoint), "/other").body, "<GET /other >");
  EXPECT_EQ(tries, 1);
  ready();
  EXPECT_THAT(waiting.read_until_closed(), EndsWith("<POST /slow hi>"));
}

TEST(HttpServerTest, LetsGoOfAWaitingRequestWhenItsClientHangsUp) {
  const Endpoint endpoint = unused_endpoint();
  const auto job = std::make_shared<int>();
  const HttpServer server({endpoint}, [&](const HttpRequest& request) {
    request.pending = job;
    return std::nullopt;
  });
  std::optional<RawClient> client(endpoint);
  client->send("GET / HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return job.use_count() == 2; }));
  client.reset();
  EXPECT_TRUE(eventually([&] { return job.use_count() == 1; }));
}

TEST(HttpServerTest, AnswersAWaitingClientThatHasOnlyEndedItsOwnSide) {
  const Endpoint endpoint = unused_endpoint();
  std::promise<std::function<void()>> wake;
  std::atomic<bool> is_ready = false;
  const HttpServer server({endpoint}, [&](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (is_ready) return echo(request);
    if (!std::exchange(request.pending, 1).has_value()) wake.set_value(request.wake);
    return std::nullopt;
  });
  asio::io_context context;
  asio::ip::tcp::socket client(context);
  client.connect(to_asio(endpoint));
  client.send(asio::buffer(std::string_view("GET /slow HTTP/1.1\r\n\r\n")));
  client.shutdown(asio::socket_base::shutdown_send);
  std::string reply;
  const std::function<void()> ready = wake.get_future().get();
  for (ErrorCode failure; !failure; is_ready = true, ready()) {
    std::array<char, 1000> bytes{};
    reply.append(bytes.data(), client.receive(asio::buffer(bytes), 0, failure));
  }
  EXPECT_THAT(reply, AllOf(StartsWith("HTTP/1.1 200 "), EndsWith("<GET /slow >")));
}

TEST(HttpServerTest, GivesUpOnAnAnswerThatIsNeverReady) {
  const Endpoint endpoint = unused_endpoint();
  const HttpServer server({endpoint}, [](const HttpRequest&) { return std::nullopt; },
                          {.answer_timeout = Milliseconds{50}});
  const RawClient client(endpoint);
  client.send("GET / HTTP/1.0\r\n\r\n");
  EXPECT_THAT(client.read_until_closed(), StartsWith("HTTP/1.0 503"));
}

TEST(HttpServerTest, SaysWhetherItKeepsTheConnection) {
  EXPECT_THAT(EchoServer().exchange("GET /a HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"
                                    "GET /b HTTP/1.1\r\nConnection: close\r\n\r\n"),
              testing::ContainsRegex("Connection: keep-alive.*<GET /a >.*Connection: close.*<GET /b >"));
}

TEST(HttpServerTest, LetsOtherOriginsReadOnlyWhatAllowsIt) {
  const EchoServer echoing;
  EXPECT_THAT(echoing.exchange("HEAD /large HTTP/1.0\r\n\r\n"), HasSubstr(kOtherOrigins));
  EXPECT_THAT(echoing.exchange("HEAD / HTTP/1.0\r\n\r\n"), Not(HasSubstr("Access-Control")));
}

TEST(HttpServerTest, BoundsItsConnections) {
  const EchoServer echoing({.connections = {.most = 1}});
  std::optional<RawClient> first(echoing.endpoint);
  first->send("GET / HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 1; }));
  EXPECT_EQ(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), "");
  first.reset();
  EXPECT_TRUE(eventually([&] { return echoing.exchange("GET / HTTP/1.0\r\n\r\n").contains(" 200 "); }));
}

// The rest of this file's clients are exempt, being on loopback.
HttpLimits limited_to(std::uint64_t bytes_per_second) {
  return {.connections = {.most = 64, .most_per_source = 64, .exempts_loopback = false},
          .bytes_per_second = bytes_per_second};
}

TEST(HttpServerTest, SharesItsRateAmongClients) {
  const EchoServer echoing(limited_to(100'000));
  const std::string body(15'000, 'x');
  const auto began = std::chrono::steady_clock::now();
  std::deque<RawClient> clients;
  while (clients.size() < 3) {
    const RawClient& client = clients.emplace_back(echoing.endpoint);
    for (int request = 0; request < 3; ++request) {
      client.send(
          fmt::format("POST / HTTP/1.{}\r\nContent-Length: {}\r\n\r\n{}", request < 2 ? 1 : 0, body.size(), body));
    }
  }
  for (const RawClient& client : clients)
    EXPECT_EQ(std::ranges::count(client.read_until_closed(), 'x'), 3 * (body.size() + 1));
  EXPECT_GT(std::chrono::steady_clock::now() - began, Milliseconds{1'300});
}

// shared_line_test.cc tests who is admitted. At these rates the downloads outlast the tests, whatever their timing.
Ipv4 loopback(int host) { return {{127, 0, 1, static_cast<std::uint8_t>(host)}}; }

TEST(HttpServerTest, SendsACrowdElsewhereButStillGivesShortAnswers) {
  const EchoServer echoing(limited_to(8'000));
  const RawClient first(echoing.endpoint, loopback(1));
  first.send("GET /large HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 1; }));
  const std::string refusal = echoing.exchange("GET /large HTTP/1.1\r\n\r\n");
  EXPECT_THAT(refusal, AllOf(StartsWith("HTTP/1.1 503 "), HasSubstr("Retry-After: 5"), EndsWith("\"busy\"}}")));
  EXPECT_LT(refusal.size(), 100U);
  EXPECT_THAT(echoing.exchange("GET /large HTTP/1.1\r\nOrigin: https://example.org\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 503 "), HasSubstr(kOtherOrigins)));
  EXPECT_THAT(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200 "));
}

TEST(HttpServerTest, RefusesSmallFilesToo) {
  const EchoServer echoing(limited_to(1'000));
  std::deque<RawClient> clients;
  for (int host = 1; host <= 40; ++host) {
    clients.emplace_back(echoing.endpoint, loopback(host))
        .send("POST / HTTP/1.0\r\nContent-Length: 3000\r\n\r\n" + std::string(3'000, 'x'));
  }
  EXPECT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests_deferred") > 0; }));
}

TEST(HttpServerTest, MakesRoomWhenAFewAddressesHoldEveryConnection) {
  const EchoServer echoing(limited_to(100'000));
  std::deque<RawClient> holders;
  for (int connection = 0; connection < 64; ++connection) {
    holders.emplace_back(echoing.endpoint, loopback(1 + connection % 2)).send("GET /large HTTP/1.0\r\n\r\n");
  }
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 64; }));
  for (int host = 3; host < 64; ++host) {
    holders.emplace_back(echoing.endpoint, loopback(host)).send("GET /large HTTP/1.1\r\n\r\n");
  }
  EXPECT_THAT(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200 "));
  EXPECT_EQ(echoing.server.counters().at("http_connections_refused"), 0U);
}

TEST(HttpServerTest, ANewcomerDisplacesTheStillestWhenEachClientHasOneConnection) {
  const EchoServer echoing({.connections = {.most = 8, .most_per_source = 8, .exempts_loopback = false},
                            .request_timeout = std::chrono::hours{1}});
  std::deque<RawClient> holders;
  for (int host = 1; host <= 8; ++host) {
    holders.emplace_back(echoing.endpoint, loopback(host)).send("GET /idle HTTP/1.1\r\n\r\n");
    ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == holders.size(); }));
  }
  ASSERT_THAT(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200 "));
  holders.pop_front();
  for (const RawClient& holder : holders) {
    holder.send("GET /again HTTP/1.0\r\n\r\n");
    EXPECT_THAT(holder.read_until_closed(), EndsWith("<GET /again >"));
  }
}

TEST(HttpServerTest, AClientAtItsBoundDisplacesAnIdleConnectionOfItsOwn) {
  const EchoServer echoing({.connections = {.most = 8, .most_per_source = 1, .exempts_loopback = false}});
  const RawClient idle(echoing.endpoint);
  idle.send("GET /idle HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 1; }));
  EXPECT_THAT(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200 "));
}

TEST(HttpServerTest, AClientAtItsBoundNeverDisplacesADownloadOfItsOwn) {
  const EchoServer echoing({.connections = {.most = 8, .most_per_source = 1, .exempts_loopback = false}});
  const RawClient busy(echoing.endpoint);
  busy.send("GET /first HTTP/1.1\r\n\r\nGET /large HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 2; }));
  EXPECT_EQ(RawClient(echoing.endpoint).read_until_closed(), "");
  EXPECT_GT(busy.read_until_closed().size(), kLargeBytes);
}

TEST(HttpServerTest, TellsTheHandlerWhoAsksAndTakesAnIpv6SiteForOneClient) {
  EXPECT_EQ(client_of(parse_ip("2001:db8:1:ffff::1")), client_of(parse_ip("2001:db8:1::2")));
  EXPECT_NE(client_of(parse_ip("2001:db8:1::")), client_of(parse_ip("2001:db8:2::")));
  EXPECT_TRUE(is_loopback(client_of(parse_ip("::1"))));
  const Endpoint endpoint = unused_endpoint();
  const auto name = [](const HttpRequest& request) {
    return response_of("text/plain", to_string(request.client.value()));
  };
  const HttpServer server({endpoint}, name, limited_to(0));
  const RawClient client(endpoint, loopback(7));
  client.send("GET / HTTP/1.0\r\n\r\n");
  EXPECT_THAT(client.read_until_closed(), EndsWith("127.0.1.7"));
}

TEST(HttpServerTest, AsksForABodyThatIsHeldBack) {
  const EchoServer echoing;
  asio::io_context context;
  asio::ip::tcp::socket client(context);
  client.connect(to_asio(echoing.endpoint));
  client.send(asio::buffer(std::string_view("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")));
  std::string reply(1000, '\0');
  ErrorCode failure;
  client.receive(asio::buffer(reply), 0, failure);
  EXPECT_THAT(reply, StartsWith("HTTP/1.1 100 Continue\r\n\r\n"));
  client.send(asio::buffer("hi", 2), 0, failure);
  client.receive(asio::buffer(reply), 0, failure);
  EXPECT_THAT(reply, AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("<POST / hi>")));
}

TEST(HttpServerTest, DoesNotLimitAClientOnLoopback) {
  EXPECT_GT(EchoServer({.bytes_per_second = 1}).exchange("GET /large HTTP/1.0\r\n\r\n").size(), kLargeBytes);
}

TEST(Download, NamesTheUrlAndTheCause) {
  const Endpoint endpoint = unused_endpoint();
  const std::string base = to_string(endpoint);
  EXPECT_THAT(failure_of([&] { download(Egress::of_environment(), base, "/x"); }),
              StartsWith("cannot get " + base + "/x"));
  const HttpServer server({endpoint}, [](const HttpRequest&) {
    return response_of(HttpError(HttpStatus::kUnavailable, "node", "resting\x1b[2J"));
  });
  EXPECT_THAT(failure_of([&] { download(Egress::of_environment(), base, "/x"); }),
              EndsWith("/x answered 503: \"resting\\x1b[2J\""));
}

TEST(Download, OutlastsItsPatienceWhileBytesKeepComing) {
  const Endpoint endpoint = unused_endpoint();
  const std::string body(48'000, 'x');
  const HttpServer crowded({endpoint}, [&](const HttpRequest&) { return response_of(kBinaryType, body); },
                           {.connections = {1, 1, false}, .bytes_per_second = 16'000});
  EXPECT_EQ(download(Egress::of_environment(), to_string(endpoint), "/x", Seconds{2}).body, body);
}

TEST(Download, GivesUpOnAServerThatDripsOrStalls) {
  for (const Milliseconds gap : {Milliseconds{50}, Milliseconds{std::chrono::hours{1}}}) {
    const Endpoint endpoint = unused_endpoint();
    asio::io_context context;
    asio::ip::tcp::acceptor listener(context, to_asio(endpoint));
    const std::jthread server([&](const std::stop_token& stop) {
      auto socket = listener.accept();
      ErrorCode ignored;
      socket.send(asio::buffer(std::string_view("HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n")), 0, ignored);
      for (Milliseconds waited{}; !stop.stop_requested(); waited += Milliseconds{50}) {
        if (waited % gap == Milliseconds{}) socket.send(asio::buffer("x", 1), 0, ignored);
        std::this_thread::sleep_for(Milliseconds{50});
      }
    });
    EXPECT_THAT(failure_of([&] { download(Egress::of_environment(), to_string(endpoint), "/x", Seconds{1}); }),
                HasSubstr("stalled or is too slow"));
  }
}

}  // namespace
}  // namespace server_test
}  // namespace driftway::test
