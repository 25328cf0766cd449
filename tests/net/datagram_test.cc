#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "net/datagram_stamps.h"
#include "tests/net/loopback.h"

namespace driftway {
namespace datagram_test {
namespace {

TEST(Datagrams, ReachTheirOwnSocketInBothFamilies) {
  const std::vector<Endpoint> endpoints{loopback(1), loopback(2), {parse_ip("::1"), own_port(0)}};
  const auto sockets = open_datagram_sockets(endpoints);
  for (const auto& [from, to] : {std::pair(0U, 1U), {1, 0}, {2, 2}}) {
    ASSERT_TRUE(sockets->send(Datagram::of(from, endpoints[from].ip, endpoints[to], bytes_of("hello"))));
    const Datagram datagram = await(*sockets, 1).at(0).datagram;
    EXPECT_EQ(datagram.socket, to);
    EXPECT_EQ(datagram.local, endpoints[to].ip);
    EXPECT_EQ(datagram.remote, endpoints[from]);
    EXPECT_EQ(text_of(datagram.payload()), "hello");
  }
}

// As under gVisor, which takes the option and stamps nothing.
TEST(Datagrams, WithoutAStampGetTheTimeAtWhichTheyAreRead) {
  const auto sockets = open_datagram_sockets({loopback(1)});
  const int off = 0;
  for (int descriptor = 0; descriptor < 100; ++descriptor)
    setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &off, sizeof(off));
  sockets->send(Datagram::of(0, loopback(1).ip, loopback(1), {}));
  const FineTime read = fine_time();
  const Arrival arrival = await(*sockets, 1).at(0);
  EXPECT_TRUE(arrival.is_unstamped);
  EXPECT_GE(arrival.at, read);
  EXPECT_LE(arrival.at, fine_time());
}

TEST(Datagrams, AreStampedWhenTheyComeAndNotWhenTheyAreRead) {
  const auto sockets = open_datagram_sockets({loopback(1)});
  FineTime sent;
  FineTime read;
  Arrival arrival;
  for (int packet = 0; packet < 2; ++packet) {  // The kernel takes a moment to start stamping.
    sent = fine_time();
    sockets->send(Datagram::of(0, loopback(1).ip, loopback(1), {}));
    std::this_thread::sleep_for(Milliseconds{300});
    read = fine_time();
    arrival = await(*sockets, 1).at(0);
  }
  EXPECT_GE(arrival.at, sent);
  EXPECT_LT(arrival.at, read);
  EXPECT_FALSE(arrival.is_unstamped);
}

TEST(Datagrams, AFloodedSocketCountsItsLossesAndStarvesNoOther) {
  constexpr std::size_t kFlood = 20'000;
  const auto sockets = open_datagram_sockets({loopback(1), loopback(2)});
  const auto send_to = [&](std::uint32_t host) { sockets->send(Datagram::of(1, loopback(2).ip, loopback(host), {})); };
  for (std::size_t packet = 0; packet < kFlood; ++packet) send_to(1);
  send_to(2);
  const std::vector<Arrival> first = await(*sockets, 32);
  EXPECT_EQ(std::ranges::count(first, 1, [](const Arrival& arrival) { return arrival.datagram.socket; }), 1);

  const std::size_t kept = first.size() - 1 + await(*sockets, kFlood, Milliseconds{500}).size();
  send_to(1);
  EXPECT_EQ(await(*sockets, 1).at(0).dropped_before, kFlood - kept);
}

TEST(Datagrams, WakeEndsAWaitEachTime) {
  const auto sockets = open_datagram_sockets({});
  Arrivals arrivals;
  for (int round = 0; round < 3; ++round) {
    const std::jthread waker([&] { sockets->wake(); });
    sockets->receive(FineTime::max(), arrivals);
    EXPECT_FALSE(arrivals.clock_stepped);
  }
}

TEST(Datagrams, AnEndpointInUseIsNamed) {
  const auto sockets = open_datagram_sockets({loopback(1)});
  EXPECT_THAT([] { open_datagram_sockets({loopback(2), loopback(1)}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(to_string(loopback(1)) + ": Address already in use")));
}

struct Stamps : testing::Test {
  // Reads the clocks at `steady`, taking `slowness` over it.
  bool observe(Microseconds steady, Microseconds slowness = Microseconds{1}) {
    return converter.observe(FineTime{steady}, steady + slowness / 2 + lead, FineTime{steady + slowness});
  }

  StampConverter converter;
  Nanoseconds lead = Seconds{1'800'000'000};
};

TEST_F(Stamps, AStepEitherWayIsNoticedOnce) {
  EXPECT_FALSE(observe(Seconds{1}));
  for (const Microseconds step : {Microseconds{5}, Microseconds{-5}, Microseconds{Seconds{-300}}}) {
    lead += step;
    EXPECT_TRUE(observe(Seconds{2}));
    EXPECT_FALSE(observe(Seconds{3}));
  }
}

TEST_F(Stamps, AStepThatHidesInASlowReadingShortensNothing) {
  observe(Seconds{1});
  const Nanoseconds stamp = Seconds{2} + lead;
  lead += Milliseconds{2};
  EXPECT_FALSE(observe(Seconds{3}, Milliseconds{10}));
  EXPECT_GE(converter.steady(stamp), FineTime{Seconds{2}});
  EXPECT_TRUE(observe(Seconds{4}));
}

TEST_F(Stamps, NothingArrivesInTheFuture) {
  observe(Seconds{1});
  EXPECT_LE(converter.steady(Seconds{50} + lead), FineTime{Seconds{1} + Microseconds{1}});
}

}  // namespace
}  // namespace datagram_test
}  // namespace driftway
