#include <deque>
#include <thread>

#include "http/client/client.h"
#include "http/server/memory_file.h"
#include "http/server/recent_use.h"
#include "http/server/send_turns.h"
#include "http/server/server.h"
#include "net/acceptor.h"
#include "tests/support/fixtures.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr std::size_t kLargeBytes = 32 << 20;
constexpr std::size_t kMediumBytes = 256 << 10;
constexpr std::size_t kBlockBytes = RecentUse::kUsualBytes + kMediumBytes;

// Making one for each of many requests would hold the server's thread past its timeouts. Only responses keep it alive.
std::shared_ptr<MemoryFile> large_file() {
  thread_local std::weak_ptr<MemoryFile> last;
  std::shared_ptr<MemoryFile> file = last.lock();
  if (!file) last = file = std::make_shared<MemoryFile>(std::string(kLargeBytes, 'x') + ".");
  return file;
}

HttpResponse echo(const HttpRequest& request) {
  if (request.target == "/medium") return response_of(kBinaryType, std::string(kMediumBytes, 'x'));
  if (request.target == "/usual") return response_of(kBinaryType, std::string(RecentUse::kUsualBytes, 'x'));
  if (request.target == "/block") return response_of(kBinaryType, std::string(kBlockBytes, 'x'));
  if (request.target == "/large") {
    const std::shared_ptr<MemoryFile> file = large_file();
    HttpResponse response = response_of(kBinaryType, "");
    response.body = {file, &file->content()};
    response.body_file = file->descriptor();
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

TEST(HttpServerTest, AsksAgainForAnAnswerThatIsNotReadyAndServesOthersMeanwhile) {
  const Endpoint endpoint = unused_endpoint();
  std::atomic<int> tries = 0;
  const HttpServer server({endpoint}, [&, ready = false](const HttpRequest& request) mutable {
    ++tries;
    ready = ready || request.target == "/other";
    return ready ? std::optional(echo(request)) : std::nullopt;
  });
  const RawClient waiting(endpoint);
  waiting.send("POST /slow HTTP/1.0\r\nContent-Length: 2\r\n\r\nhi");
  ASSERT_TRUE(eventually([&] { return tries > 1; }));
  EXPECT_EQ(download(to_string(endpoint), "/other").body, "<GET /other >");
  EXPECT_THAT(waiting.read_until_closed(), EndsWith("<POST /slow hi>"));
}

TEST(HttpServerTest, SaysWhetherItKeepsTheConnection) {
  EXPECT_THAT(EchoServer().exchange("GET /a HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"
                                    "GET /b HTTP/1.1\r\nConnection: close\r\n\r\n"),
              testing::ContainsRegex("Connection: keep-alive.*<GET /a >.*Connection: close.*<GET /b >"));
}

TEST(SendTurnsTest, LongDownloadsCannotKeepUpdatesOut) {
  SendTurns turns(625'000);
  const SendTurns::Instant now = std::chrono::steady_clock::now();
  while (!turns.is_crowded(now, 300'000)) turns.book(now, turns.piece_bytes());
  EXPECT_FALSE(turns.is_crowded(now, 14'000));
  for (int update = 0; update < 10; ++update) turns.book(now, 14'000);
  EXPECT_TRUE(turns.is_crowded(now, 14'000));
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

TEST(HttpServerTest, SendsACrowdElsewhereButStillGivesShortAnswers) {
  const EchoServer echoing(limited_to(4'000));
  const RawClient first(echoing.endpoint);
  const RawClient second(echoing.endpoint);
  for (const RawClient* client : {&first, &second}) client->send("GET /large HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_bytes_sent") > 4'000; }));
  const RawClient brief(echoing.endpoint);
  brief.send("GET / HTTP/1.0\r\n\r\n");
  EXPECT_THAT(echoing.exchange("GET /large HTTP/1.0\r\n\r\n"), AllOf(HasSubstr(" 503 "), HasSubstr("Retry-After: 5")));
  EXPECT_THAT(brief.read_until_closed(), HasSubstr(" 200 "));
}

TEST(HttpServerTest, LetsAClientFinishItsRefreshInACrowdButNotStayForEver) {
  const EchoServer echoing(limited_to(8'000));  // Each piece makes it crowded for the next request.
  const std::string request = "POST / HTTP/1.1\r\nContent-Length: 8000\r\n\r\n" + std::string(8'000, 'x');
  const std::string replies =
      echoing.exchange(request + request + request + request + request + "GET / HTTP/1.0\r\n\r\n");
  EXPECT_THAT(replies, testing::ContainsRegex("^(HTTP/1.1 200 [^>]*>){4}HTTP/1.1 503 "));
}

TEST(HttpServerTest, TheConnectionsOfOneSourceDoNotMakeACrowd) {
  const EchoServer echoing(limited_to(100'000));
  std::deque<RawClient> clients;
  while (clients.size() < 10) clients.emplace_back(echoing.endpoint).send("GET /large HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_bytes_sent") > 50'000; }));
  EXPECT_THAT(echoing.exchange("POST / HTTP/1.0\r\nContent-Length: 5000\r\n\r\n" + std::string(5'000, 'x')),
              StartsWith("HTTP/1.0 200 "));
}

// Until each has had a mebibyte, they book as clients do.
TEST(SendTurns, LeaveRoomForAnUpdateBesideFortyNewAddresses) {
  SendTurns turns(5'000'000 / 8);
  const SendTurns::Instant now = std::chrono::steady_clock::now();
  ASSERT_FALSE(turns.is_crowded(now, 13'000));
  for (int source = 0; source < 40; ++source) turns.book(now, turns.piece_bytes());
  KNOWN_BUG("few-sources-crowd-a-mirror", !turns.is_crowded(now, 13'000));
}

Ipv4 loopback(int host) { return {{127, 0, 1, static_cast<std::uint8_t>(host)}}; }

// They read all that they are sent, for as long as this lives.
struct Downloaders {
  void add(const Endpoint& server, int host, std::string_view requests) {
    const RawClient& client = clients.emplace_back(server, loopback(host));
    client.send(requests);
    readers.emplace_back([&client] { client.read_until_closed(); });
  }
  ~Downloaders() {
    for (const RawClient& client : clients) client.hang_up();
  }

  std::deque<RawClient> clients;
  std::deque<std::jthread> readers;
};

const std::string kSmallFile = "POST / HTTP/1.1\r\nContent-Length: 5000\r\n\r\n" + std::string(5'000, 'x');

std::string requests_for(std::string_view target, int times) {
  return fmt::to_string(fmt::join(std::vector(times, fmt::format("GET {} HTTP/1.1\r\n\r\n", target)), ""));
}

// These many addresses, all at once, get under way with the requests. It returns when each has had over a mebibyte.
void start_heavy_downloads(const EchoServer& echoing, Downloaders& downloaders, int hosts,
                           std::string_view requests = "GET /large HTTP/1.0\r\n\r\n") {
  for (int host = 1; host <= hosts; ++host) {
    const std::uint64_t before = echoing.server.counters().at("http_requests");
    downloaders.add(echoing.endpoint, host, kSmallFile);
    ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") > before; }));
  }
  for (const RawClient& client : downloaders.clients) client.send(requests);
  for (std::uint64_t quarters = 1; std::cmp_less_equal(quarters, std::min(5 * hosts, 4 * 48)); ++quarters) {
    ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_bytes_sent") > quarters << 18; }));
  }
  ASSERT_EQ(echoing.server.counters().at("http_requests_deferred"), 0U);
}

TEST(HttpServerTest, ServesAnUpdateBesideFortyAddressesThatNeverStop) {
  const EchoServer echoing(limited_to(4'000'000));
  Downloaders forty;
  ASSERT_NO_FATAL_FAILURE(start_heavy_downloads(echoing, forty, 40, requests_for("/usual", 15)));
  EXPECT_THAT(echoing.exchange("POST / HTTP/1.0\r\nContent-Length: 13000\r\n\r\n" + std::string(13'000, 'x')),
              StartsWith("HTTP/1.0 200 "));
  const RawClient one_more(echoing.endpoint, loopback(41));
  one_more.send("GET /large HTTP/1.0\r\n\r\n");
  EXPECT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests_deferred") == 1; }));
}

TEST(HttpServerTest, ServesALargeFileToANewAddressBesideFourThatNeverStop) {
  const EchoServer echoing(limited_to(4'000'000));
  Downloaders four;
  ASSERT_NO_FATAL_FAILURE(start_heavy_downloads(echoing, four, 4));
  four.add(echoing.endpoint, 5, "GET /large HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 9; }));
  ASSERT_THAT(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200 "));  // So it has been answered.
  EXPECT_EQ(echoing.server.counters().at("http_requests_deferred"), 0U);
}

TEST(HttpServerTest, LetsAnExportFinishBesideFourAddressesThatNeverStop) {
  const EchoServer echoing(limited_to(4'000'000));
  Downloaders four;
  ASSERT_NO_FATAL_FAILURE(start_heavy_downloads(echoing, four, 4));
  std::string files;
  for (int file = 0; file < 8; ++file) files += "GET /medium HTTP/1.1\r\n\r\n";
  const RawClient auditor(echoing.endpoint, loopback(5));
  auditor.send(files + "GET / HTTP/1.0\r\n\r\n");
  EXPECT_GT(auditor.read_until_closed().size(), 8 * kMediumBytes);
}

TEST(HttpServerTest, LetsAnExportHaveItsBlockAndStateBesideFourAddressesThatNeverStop) {
  const EchoServer echoing(limited_to(8'000'000));
  Downloaders four;
  ASSERT_NO_FATAL_FAILURE(start_heavy_downloads(echoing, four, 4));
  const RawClient auditor(echoing.endpoint, loopback(5));
  auditor.send(kSmallFile + requests_for("/block", 2) + requests_for("/medium", 2) + "GET / HTTP/1.0\r\n\r\n");
  EXPECT_GT(auditor.read_until_closed().size(), 2 * kBlockBytes + 2 * kMediumBytes);
}

TEST(HttpServerTest, LetsALongExportGoOnBesideFiveAddressesThatNeverStopIfItWaitsAsTold) {
  const EchoServer echoing(limited_to(4'000'000));
  Downloaders all;
  ASSERT_NO_FATAL_FAILURE(start_heavy_downloads(echoing, all, 5));
  all.add(echoing.endpoint, 6, "");
  const auto is_admitted = [&] {
    const auto before = echoing.server.counters();
    all.clients.back().send(requests_for("/block", 1));
    EXPECT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") > before.at("http_requests"); }));
    EXPECT_THAT(echoing.exchange("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200 "));  // So it has been answered.
    return echoing.server.counters().at("http_requests_deferred") == before.at("http_requests_deferred");
  };
  for (int files = 0; is_admitted(); ++files) ASSERT_LT(files, 15);
  std::this_thread::sleep_for(Seconds{5});
  EXPECT_TRUE(is_admitted());
}

TEST(HttpServerTest, ServesALargeFileBesideTwelveKeptConnections) {
  const EchoServer echoing(limited_to(4'000'000));
  Downloaders twelve;
  ASSERT_NO_FATAL_FAILURE(start_heavy_downloads(echoing, twelve, 12, requests_for("/usual", 15)));
  twelve.add(echoing.endpoint, 13, "GET /large HTTP/1.0\r\n\r\n");
  const bool is_refused = eventually([&] { return echoing.server.counters().at("http_requests_deferred") > 0; });
  KNOWN_BUG("keep-alive-loops-fill-all-eight", !is_refused);
}

TEST(HttpServerTest, ServesALargeFileOnceTwelveKeptConnectionsHaveHadTwoEach) {
  const EchoServer echoing(limited_to(4'000'000));
  Downloaders twelve;
  for (int host = 1; host <= 12; ++host) twelve.add(echoing.endpoint, host, requests_for("/block", 40));
  for (std::uint64_t blocks = 1; blocks <= 24; ++blocks) {
    ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_bytes_sent") > blocks * kBlockBytes; }));
  }
  const RawClient auditor(echoing.endpoint, loopback(13));
  auditor.send(requests_for("/block", 2) + "GET / HTTP/1.0\r\n\r\n");
  EXPECT_GT(auditor.read_until_closed().size(), 2 * kBlockBytes);
}

TEST(HttpServerTest, RefusesSomeOfABurstOfLargeFilesAfterSmallOnes) {
  const EchoServer echoing(limited_to(100'000));
  Downloaders twenty;
  for (int host = 1; host <= 20; ++host) {
    twenty.add(echoing.endpoint, host, kSmallFile);
    ASSERT_TRUE(
        eventually([&] { return std::cmp_greater(echoing.server.counters().at("http_bytes_sent"), host * 5'000); }));
  }
  for (const RawClient& client : twenty.clients) client.send("GET /large HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 40; }));
  EXPECT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests_deferred") > 0; }));
}

TEST(HttpServerTest, ServesAnUpdateBesideABurstOfLargeFilesAfterSmallOnes) {
  const EchoServer echoing(limited_to(625'000));
  Downloaders sixty;
  for (int host = 1; host <= 60; ++host) {
    sixty.add(echoing.endpoint, host, kSmallFile);
    ASSERT_TRUE(
        eventually([&] { return std::cmp_greater(echoing.server.counters().at("http_bytes_sent"), host * 5'000); }));
  }
  for (const RawClient& client : sixty.clients) client.send("GET /large HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests") == 120; }));
  EXPECT_THAT(echoing.exchange("POST / HTTP/1.0\r\nContent-Length: 13000\r\n\r\n" + std::string(13'000, 'x')),
              StartsWith("HTTP/1.0 200 "));
}

TEST(HttpServerTest, ASmallFileFirstBuysALargeOneNoPlaceInAFullQueue) {
  const EchoServer echoing(limited_to(4'000'000));
  Downloaders ten;
  ASSERT_NO_FATAL_FAILURE(start_heavy_downloads(echoing, ten, 10, requests_for("/usual", 15)));
  ten.add(echoing.endpoint, 11, kSmallFile + "GET /large HTTP/1.0\r\n\r\n");
  EXPECT_TRUE(eventually([&] { return echoing.server.counters().at("http_requests_deferred") == 1; }));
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

TEST(RecentUse, ForgivesASourceInTimeAndRemembersFewOfMany) {
  constexpr std::uint64_t kRate = 625'000;
  RecentUse use(kRate);
  RecentUse::Instant now = std::chrono::steady_clock::now();
  use.add(now, loopback(1), 900'000);
  EXPECT_FALSE(use.is_heavy(now, loopback(1)));
  for (int piece = 0; piece < 10'000; ++piece) use.add(now, loopback(1), 15'000);
  EXPECT_TRUE(use.is_heavy(now + std::chrono::hours(1), loopback(1)));
  EXPECT_FALSE(use.is_heavy(now + std::chrono::hours(2), loopback(1)));
  for (std::uint32_t source = 0; source < 50'000; ++source) {
    use.add(now += std::chrono::microseconds(13'000 * std::micro::den / kRate), std::bit_cast<Ipv4>(source), 13'000);
    ASSERT_LT(use.remembered(), 3 * RecentUse::kShares);
  }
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
  EXPECT_THAT(failure_of([&] { download(base, "/x"); }), StartsWith("cannot get " + base + "/x"));
  const HttpServer server({endpoint}, [](const HttpRequest&) {
    return response_of(HttpError(HttpStatus::kUnavailable, "node", "resting\x1b[2J"));
  });
  EXPECT_THAT(failure_of([&] { download(base, "/x"); }), EndsWith("/x answered 503: \"resting\\x1b[2J\""));
}

TEST(Download, OutlastsItsPatienceWhileBytesKeepComing) {
  const Endpoint endpoint = unused_endpoint();
  const std::string body(48'000, 'x');
  const HttpServer crowded({endpoint}, [&](const HttpRequest&) { return response_of(kBinaryType, body); },
                           {.connections = {1, 1, false}, .bytes_per_second = 16'000});
  EXPECT_EQ(download(to_string(endpoint), "/x", Seconds{2}).body, body);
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
    EXPECT_THAT(failure_of([&] { download(to_string(endpoint), "/x", Seconds{1}); }),
                HasSubstr("stalled or is too slow"));
  }
}

}  // namespace
}  // namespace driftway::test
