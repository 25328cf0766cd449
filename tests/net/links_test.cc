#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <list>
#include <mutex>
#include <ranges>
#include <thread>

#include "net/acceptor.h"
#include "net/framing.h"
#include "net/reach.h"
#include "net/tcp_links.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace links_test {
namespace {

struct Seen {
  std::vector<LinkId> opened;
  std::vector<LinkId> closed;
  std::vector<Endpoint> failed;
  std::vector<std::pair<LinkId, Bytes>> messages;
};

class End final : LinkHandler {
 public:
  explicit End(TcpOptions options = {}, bool consumes = true) : consumes_(consumes) {
    if (options.listen.empty()) options.listen = {unused_endpoint()};
    endpoint = options.listen.front();
    links = make_tcp_links(std::move(options));
    links->start(*this);
  }
  ~End() override { links->stop(); }

  template <typename Item>
  std::vector<Item> await(std::vector<Item> Seen::* list, std::size_t count) const {
    EXPECT_TRUE(eventually([&] {
      const std::lock_guard lock(mutex_);
      return (seen_.*list).size() >= count;
    }));
    const std::lock_guard lock(mutex_);
    return seen_.*list;
  }
  LinkId connect(const End& other) const {
    const std::size_t before = await(&Seen::opened, 0).size();
    links->dial(other.endpoint);
    return await(&Seen::opened, before + 1).at(before);
  }
  void send(LinkId link, Bytes message) const { links->send(link, std::make_shared<const Bytes>(std::move(message))); }
  std::uint64_t counter(const std::string& name) const { return links->counters().at(name); }

  Endpoint endpoint;
  std::unique_ptr<Links> links;

 private:
  template <typename Item>
  void note(std::vector<Item>& list, Item item) {
    const std::lock_guard lock(mutex_);
    list.push_back(std::move(item));
  }
  void opened(LinkId link, const Endpoint& /*remote*/, bool /*dialled*/) override { note(seen_.opened, link); }
  void dial_failed(const Endpoint& remote) override { note(seen_.failed, remote); }
  void closed(LinkId link) override { note(seen_.closed, link); }
  void received(LinkId link, Bytes message) override {
    note(seen_.messages, {link, std::move(message)});
    if (consumes_) links->consumed(link);
  }

  bool consumes_;
  mutable std::mutex mutex_;
  Seen seen_;
};

std::string framed(std::size_t claimed, std::size_t sent) {
  return std::string(text_of(frame_header(claimed))) + std::string(sent, 'x');
}

RC_GTEST_PROP(Framing, GivesBackTheMessagesHoweverTheStreamIsCut, (const std::vector<Bytes>& messages)) {
  Writer writer;
  for (const Bytes& message : messages) {
    writer.raw(frame_header(message.size()));
    writer.raw(message);
  }
  const Bytes stream = writer.take();
  FrameReader reader;
  std::vector<Bytes> read;
  for (ByteView rest = stream; !rest.empty();) {
    const auto size = *rc::gen::inRange<std::size_t>(1, rest.size() + 1);
    reader.append(rest.first(size));
    rest = rest.subspan(size);
    while (auto message = reader.next()) read.push_back(*message);
  }
  RC_ASSERT(read == messages);
  RC_ASSERT(reader.held_bytes() == 0U);
}

TEST(Links, CarryMessagesOfEverySizeInOrderBothWays) {
  const End server;
  const End client;
  const LinkId link = client.connect(server);
  std::vector<Bytes> sent{Bytes{}, Bytes(kLargestMessageBytes, 9)};
  for (std::uint32_t count = 0; count < 2000; ++count) sent.push_back(encode(count));
  for (const Bytes& message : sent) client.send(link, message);
  const auto arrived = server.await(&Seen::messages, sent.size());
  EXPECT_TRUE(std::ranges::equal(arrived | std::views::values, sent));

  server.send(arrived.front().first, {1, 2});
  EXPECT_EQ(client.await(&Seen::messages, 1).at(0), std::pair(link, Bytes{1, 2}));
  client.links->close(link);
  EXPECT_EQ(client.await(&Seen::closed, 1).at(0), link);
  server.await(&Seen::closed, 1);
  client.send(link, {3});
  EXPECT_NE(client.connect(server), link);
}

TEST(Links, WorkOverIpv6) {
  const Endpoint endpoint{parse_ip("::1"), static_cast<std::uint16_t>(20'000 + getpid() % 10'000)};
  if (failure_of([&] { End({.listen = {endpoint}}); }) != "(no error)") GTEST_SKIP() << "no IPv6 loopback";
  const End server({.listen = {endpoint}});
  const End client;
  client.send(client.connect(server), {6});
  EXPECT_EQ(server.await(&Seen::messages, 1).at(0).second, Bytes{6});
}

TEST(Links, ReportFailedDialsAndPortsInUse) {
  const End server;
  const Endpoint nobody = unused_endpoint();
  EXPECT_THAT(reachable({server.endpoint, nobody}), testing::ElementsAre(server.endpoint));
  EXPECT_THAT(failure_of([&] { End({.listen = {server.endpoint}}); }), testing::HasSubstr(to_string(server.endpoint)));
}

TEST(Links, GiveUpADialThatIsNeverAnswered) {
  asio::io_context context;
  const Endpoint endpoint = unused_endpoint();
  asio::ip::tcp::acceptor deaf(context, to_asio(endpoint));
  deaf.listen(0);
  const RawClient fills_the_backlog(endpoint);
  const End client({.dial_timeout = Milliseconds{50}});
  client.links->dial(endpoint);
  EXPECT_THAT(client.await(&Seen::failed, 1), testing::ElementsAre(endpoint));
}

TEST(Links, BoundDialledAndAcceptedLinksApart) {
  const End server;
  const End node({.accepted = {.most = 1, .most_per_source = 9}, .accepted_counts_for = {}, .most_dialled = 1});
  std::optional<RawClient> stranger(node.endpoint);
  node.await(&Seen::opened, 1);
  RawClient(node.endpoint).read_until_closed();
  EXPECT_EQ(node.counter("links_refused"), 1);

  const LinkId link = node.connect(server);
  node.links->dial(server.endpoint);
  node.await(&Seen::failed, 1);

  stranger.reset();
  node.links->close(link);
  node.await(&Seen::closed, 2);
  node.connect(server);
  EXPECT_TRUE(eventually([&] {
    server.connect(node);
    return node.await(&Seen::opened, 0).size() >= 4;
  }));
}

TEST(Links, BoundHowFastStrangersComeAndGo) {
  const End node({.accepted = {.most = 3, .most_per_source = 9}, .accepted_counts_for = Seconds{600}});
  for (std::size_t visit = 1; visit <= 3; ++visit) {
    RawClient(node.endpoint).send(framed(0, 0));
    node.await(&Seen::closed, visit);
  }
  RawClient(node.endpoint).read_until_closed();
  EXPECT_EQ(node.counter("links_refused"), 1);
}

TEST(Links, BoundEachSourceButNotLoopbackUnlessAsked) {
  const End strict({.accepted = {.most = 9, .most_per_source = 1, .exempts_loopback = false}});
  const End lenient({.accepted = {.most = 9, .most_per_source = 1}});
  const End first({.dial_from = unused_endpoint().ip});
  const End second({.dial_from = unused_endpoint().ip});
  for (const End* client : {&first, &first, &second}) {
    client->connect(strict);
    client->connect(lenient);
  }
  lenient.await(&Seen::opened, 3);
  first.await(&Seen::closed, 1);
  EXPECT_EQ(strict.await(&Seen::opened, 2).size(), 2);
}

TEST(Links, AFloodFromManySourcesLeavesRoomForAnother) {
  for (const char* pattern : {"10.{}.0.{}", "2001:db8:{}:{}::1"}) {
    ConnectionCensus census(TcpOptions{}.accepted);
    std::vector<std::optional<ConnectionCensus::Ticket>> held;
    for (int round = 0; round < 16; ++round) {
      for (int source = 0; source < 200; ++source) {
        const int subnet = std::string_view(pattern).contains(':') ? round : 1;
        held.push_back(census.admit(parse_ip(fmt::format(fmt::runtime(pattern), source, subnet))));
      }
    }
    EXPECT_TRUE(census.admit(parse_ip("192.0.2.1"))) << pattern;
  }
}

TEST(Links, CloseOnAnOversizedMessage) {
  const End server;
  const RawClient client(server.endpoint);
  client.send(framed(kLargestMessageBytes + 1, 0));
  client.read_until_closed();
  EXPECT_EQ(server.counter("link_messages_oversized"), 1);
}

TEST(Links, CloseAPeerThatDawdlesButNotOneThatIsIdle) {
  const End server({.stall_timeout = Milliseconds{100}});
  const RawClient idle(server.endpoint);
  const RawClient dawdler(server.endpoint);
  dawdler.send(framed(100, 99));
  dawdler.read_until_closed();
  idle.send(framed(1, 1));
  server.await(&Seen::messages, 1);
  EXPECT_EQ(server.counter("links_stalled"), 1);
}

TEST(Links, AFloodWaitsForTheReceiverAndDoesNotHoldUpOthers) {
  const End server({.read_ahead_messages = 4}, false);
  const End client;
  const LinkId flood = client.connect(server);
  for (int count = 0; count < 5'000; ++count) client.send(flood, Bytes(100));
  const LinkId flooded = server.await(&Seen::messages, 4).front().first;
  client.send(client.connect(server), {1});
  EXPECT_EQ(server.await(&Seen::messages, 5).back().second, Bytes{1});
  EXPECT_LT(server.counter("link_bytes_received"), 40'000);

  server.links->consumed(flooded);
  EXPECT_EQ(server.await(&Seen::messages, 6).size(), 6);
}

TEST(Links, ReadingResumesWhenAClosedLinksMessagesAreConsumed) {
  const End server({.all_read_ahead_bytes = 100}, false);
  const End client;
  client.send(client.connect(server), Bytes(100));
  const LinkId hog = server.await(&Seen::messages, 1).front().first;
  server.links->close(hog);
  client.send(client.connect(server), {1});
  server.await(&Seen::opened, 2);
  EXPECT_EQ(server.await(&Seen::messages, 1).size(), 1);
  server.links->consumed(hog);
  server.await(&Seen::messages, 2);
}

TEST(Links, UnfinishedMessagesAreBoundedAndTheOldestGoes) {
  const End server({.all_unfinished_bytes = 15'000});
  const RawClient oldest(server.endpoint);
  oldest.send(framed(20'000, 9'000));
  ASSERT_TRUE(eventually([&] { return server.counter("link_bytes_received") == 9'004; }));
  const RawClient honest(server.endpoint);
  honest.send(framed(10'000, 10'000));
  oldest.read_until_closed();
  EXPECT_EQ(server.await(&Seen::messages, 1).at(0).second.size(), 10'000);
}

TEST(Links, CloseALinkWhoseQueueOverflows) {
  for (const TcpOptions& options : {TcpOptions{.link_queue_bytes = 4 << 20}, TcpOptions{.all_queues_bytes = 4 << 20}}) {
    const End server(options);
    const RawClient never_reads(server.endpoint);
    const LinkId slow = server.await(&Seen::opened, 1).front();
    const End client;
    const LinkId quick = server.connect(client);
    for (int count = 0; count < 40; ++count) server.send(slow, Bytes(kLargestMessageBytes));
    server.send(quick, {1});
    client.await(&Seen::messages, 1);
    EXPECT_THAT(server.await(&Seen::closed, 1), testing::ElementsAre(slow));
    EXPECT_EQ(server.counter("links_overflowed"), 1);
  }
}

TEST(Links, ACrowdThatReadsNothingCannotGetALongerQueueClosed) {
  constexpr std::size_t kCrowd = 4;
  const End server({.link_queue_bytes = 64 << 20, .all_queues_bytes = 36 << 20});
  std::list<RawClient> crowd;
  while (crowd.size() < kCrowd) crowd.emplace_back(server.endpoint);
  const auto shared = std::make_shared<const Bytes>(kLargestMessageBytes);  // To fill the kernel's buffers.
  const std::vector<LinkId> stuck = server.await(&Seen::opened, kCrowd);
  for (const LinkId link : stuck) {
    for (int count = 0; count < 8; ++count) server.links->send(link, shared);
    for (int count = 0; count < 8; ++count) server.send(link, Bytes(kLargestMessageBytes));
  }
  std::this_thread::sleep_for(Milliseconds{500});
  const RawClient later(server.endpoint);
  const LinkId longest = server.await(&Seen::opened, kCrowd + 1).back();
  for (int count = 0; count < 20; ++count) server.links->send(longest, shared);
  for (int count = 0; count < 4; ++count) server.send(longest, Bytes(kLargestMessageBytes));
  EXPECT_THAT(stuck, testing::Contains(server.await(&Seen::closed, 1).at(0)));
}

TEST(Links, ABroadcastCountsOnceAgainstAllQueues) {
  const End server({.all_queues_bytes = 2 * kLargestMessageBytes});
  const End client;
  for (int count = 0; count < 8; ++count) server.connect(client);
  const auto message = std::make_shared<const Bytes>(kLargestMessageBytes);
  for (const LinkId link : server.await(&Seen::opened, 8)) server.links->send(link, message);
  client.await(&Seen::messages, 8);
  EXPECT_EQ(server.counter("links_overflowed"), 0);
}

}  // namespace
}  // namespace links_test
}  // namespace driftway::test
