#include <gtest/gtest.h>

#include <future>

#include "lab/wire/wire.h"
#include "net/tcp_links.h"
#include "tests/net/loopback.h"

namespace driftway {
namespace wired_links_test {
namespace {

constexpr Milliseconds kLinkRoundTrip{200};

struct WiredPeer : LinkHandler {
  WiredPeer(std::uint32_t host, std::uint64_t bits_per_second, std::size_t expected_messages = 0)
      : expected(expected_messages),
        links(Wire({.line = {bits_per_second}, .link_round_trip = [](const Endpoint&) { return kLinkRoundTrip; }})
                  .wrap(make_tcp_links({.listen = {loopback(host)}}))) {
    links->start(*this);
  }

  void opened(LinkId link, const Endpoint&, bool) override { open.set_value(link); }
  void dial_failed(const Endpoint&) override { ended.set_value(); }
  void closed(LinkId) override { ended.set_value(); }
  void received(LinkId link, Bytes message) override {
    firsts.push_back(message.at(0));
    links->consumed(link);
    if (firsts.size() == expected) complete.set_value(fine_time());
  }

  std::size_t expected;
  Bytes firsts;
  std::promise<LinkId> open;
  std::promise<FineTime> complete;
  std::promise<void> ended;
  std::unique_ptr<Links> links;
};

class WiredLinksAtRates : public testing::TestWithParam<std::pair<std::uint64_t, std::uint64_t>> {};

TEST_P(WiredLinksAtRates, DeliverInOrderNoSoonerThanTheSlowerLineAndTheDelayAllow) {
  WiredPeer sender(1, GetParam().first);
  WiredPeer receiver(2, GetParam().second, 20);
  const FineTime dialled = fine_time();
  sender.links->dial(loopback(2));
  const LinkId link = sender.open.get_future().get();
  const FineTime sent = fine_time();
  EXPECT_GE(sent - dialled, kLinkRoundTrip);

  Bytes order;
  for (std::uint8_t message = 0; message < 20; ++message) {
    sender.links->send(link, std::make_shared<Bytes>(message % 2 == 0 ? 50'000 : 1, order.emplace_back(message)));
  }
  EXPECT_GE(receiver.complete.get_future().get() - sent, Milliseconds{400} + kLinkRoundTrip / 2);
  EXPECT_EQ(receiver.firsts, order);

  sender.links->close(link);
  sender.ended.get_future().wait();
  receiver.ended.get_future().wait();
}

INSTANTIATE_TEST_SUITE_P(, WiredLinksAtRates,
                         testing::Values(std::pair(10'000'000, 1'000'000'000), std::pair(1'000'000'000, 10'000'000)));

TEST(WiredLinks, ReportAFailedDial) {
  WiredPeer peer(1, 10'000'000);
  peer.links->dial(loopback(2));
  EXPECT_EQ(peer.ended.get_future().wait_for(Seconds{20}), std::future_status::ready);
}

TEST(WiredLinks, CloseALinkWhoseBacklogTheRealOneWouldRefuse) {
  WiredPeer sender(1, 1'000'000);
  WiredPeer receiver(2, 1'000'000);
  sender.links->dial(loopback(2));
  const LinkId link = sender.open.get_future().get();
  const auto message = std::make_shared<Bytes>(kLargestMessageBytes);
  for (int copy = 0; copy < 20; ++copy) sender.links->send(link, message);
  EXPECT_EQ(sender.ended.get_future().wait_for(Seconds{20}), std::future_status::ready);
}

}  // namespace
}  // namespace wired_links_test
}  // namespace driftway
