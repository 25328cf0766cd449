#include "protocol/peers.h"

#include <gtest/gtest.h>

#include "tests/roster/founders.h"

namespace driftway::testing {
namespace {

constexpr std::uint32_t kRelays = 1'500;
constexpr std::uint32_t kHosted = 45;

NodeSettings a_large_node() {
  NodeSettings settings;
  for (std::uint32_t relay = 0; relay < kHosted; ++relay)
    settings.relays.push_back({key_of(relay), description_of(relay)});
  return settings;
}

class PeersTest : public ::testing::Test {
 protected:
  PeersTest() { outbox.begin({{}, SteadyTime{std::chrono::hours{1}}}); }

  void dial_in(LinkId link, const std::optional<SecretKey>& key) {
    peers.on_opened({link});
    peers.on_message(link, Hello{.network = context->network->id});
    if (key) {
      const LinkProof proof{peers.all().at(link).challenge, description_of(0).peer_endpoint(kIpv4).value()};
      peers.on_message(
          link, Identify{key->public_key(), {}, Signed<LinkProof>::by(*key, context->scope(Purpose::kLink), proof)});
    }
    peers.on_message(link, Progress{});
  }

  std::shared_ptr<const Network> network = std::make_shared<const Network>(small_genesis(kRelays, 4));
  std::shared_ptr<const Context> context = std::make_shared<const Context>(network, first_state(network->genesis));
  NodeSettings settings = a_large_node();
  Outbox outbox{Pace(Seconds{3600}), {}};
  Peers peers{outbox, settings, context};
};

TEST_F(PeersTest, RelaysThatUseAllTheirDrawsNeitherFillTheListenerNorPushOutANeighbour) {
  std::vector<LinkId> neighbours;
  for (std::uint32_t relay = kHosted; relay < kRelays; ++relay) {
    dial_in({relay}, key_of(relay));
    if (peers.overlay().place_here(key_of(relay).public_key()).value_or(SIZE_MAX) <= 8) neighbours.push_back({relay});
  }
  EXPECT_LE(peers.all().size(), 1024 - 256);  // What the listener takes, less the handshakes.
  EXPECT_GT(neighbours.size(), 200);
  for (const LinkId link : neighbours) EXPECT_TRUE(peers.all().contains(link));
}

TEST_F(PeersTest, ACrowdOfGuestsIsServedNoMoreThanTwoLinksWouldBe) {
  constexpr std::size_t kPage = 20'000;
  constexpr std::size_t kSeconds = 300;
  for (std::uint64_t guest = 0; guest < 128; ++guest) dial_in({guest}, {});
  std::size_t served = 0;
  for (std::size_t tenth = 0; tenth < 10 * kSeconds; ++tenth) {
    outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
    for (const auto& [link, peer] : peers.all()) {
      for (; peers.may_serve(link); served += kPage) peers.charge(link, kPage);
    }
  }
  EXPECT_LT(served / kSeconds, 9'000'000);
}

TEST_F(PeersTest, IdleGuestsTakeNothingFromOneThatIsCatchingUp) {
  constexpr std::size_t kPage = 20'000;
  constexpr std::size_t kSeconds = 300;
  for (std::uint64_t guest = 0; guest < 128; ++guest) dial_in({guest}, {});
  peers.charge({0}, 4'000'000 * 2 * kSeconds);  // The node is congested throughout.
  std::size_t served = 0;
  for (std::size_t tenth = 0; tenth < 10 * kSeconds; ++tenth) {
    outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
    for (; peers.may_serve({1}); served += kPage) peers.charge({1}, kPage);
  }
  EXPECT_GT(served / kSeconds, 200'000);
  EXPECT_LT(served / kSeconds, 300'000);
}

}  // namespace
}  // namespace driftway::testing
