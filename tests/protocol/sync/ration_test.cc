#include <gtest/gtest.h>

#include "protocol/common/messages.h"
#include "protocol/protocol.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace ration_test {
namespace {

struct CountingArchive final : Archive {
  explicit CountingArchive(const Archive& its_base) : base(its_base) {}

  std::optional<Bytes> get(const Key& key) const override {
    std::optional<Bytes> value = base.get(key);
    if (value && key.table == Table::kBlock) block_bytes += value->size();
    return value;
  }

  const Archive& base;
  mutable std::size_t block_bytes = 0;
};

// Each request names another epoch than the last, and a block that it does not have, so it is all reading and no reply.
TEST(Ration, GuestsCannotKeepAMemberReadingOldBlocksWhileItVotes) {
  constexpr std::size_t kSeconds = 20;
  Chain chain(small_genesis(200, 4));
  while (chain.context->epoch() < Epoch{3}) chain.close();
  const std::uint32_t member = chain.context->relay_with(chain.context->keys[0])->value;
  const CountingArchive store(chain.archive);
  const auto node = make_protocol(chain.network, {.relays = {{key_of(member), description_of(member)}}},
                                  std::make_shared<const Directory>(), store, {});
  Now now{chain.context->state.closes_at, SteadyTime{std::chrono::hours{1}}};
  node->step(now, Tick{});
  ASSERT_EQ(node->view().stage, Stage::kClosed);
  for (LinkId link; link.value < 100; ++link.value) {
    node->step(now, LinkOpened{link});
    node->step(now, Received{link, encode(Message(Hello{.network = chain.network->id}))});
    node->step(now, Received{link, encode(Message(Progress{}))});
  }
  for (std::size_t fifth = 0; fifth < 5 * kSeconds; ++fifth) {
    now.steady += Milliseconds{200};
    for (LinkId link; link.value < 100; ++link.value) {
      const Epoch epoch{static_cast<std::uint32_t>(1 + link.value % 2)};
      node->step(now, Received{link, encode(Message(GetOutline{epoch}))});
    }
  }
  EXPECT_GT(store.block_bytes, 1'000'000);
  EXPECT_LT(store.block_bytes, 4 * (13'000'000 + 600'000 * kSeconds));  // Four bytes read count as one sent.
}

// Stands for any code that a request reaches.
struct ThrowingArchive final : Archive {
  explicit ThrowingArchive(const Archive& its_base) : base(its_base) {}

  std::optional<Bytes> get(const Key& key) const override {
    if (thrown && key.table == Table::kBlock) std::rethrow_exception(thrown);
    return base.get(key);
  }

  const Archive& base;
  std::exception_ptr thrown;
};

// Uses up a member's ration, and returns how many links it closes once the requests that it holds throw.
std::size_t links_closed_when_held_requests_throw(const std::exception_ptr& thrown) {
  Chain chain(small_genesis(200, 4));
  while (chain.context->epoch() < Epoch{3}) chain.close();
  const std::uint32_t member = chain.context->relay_with(chain.context->keys[0])->value;
  ThrowingArchive store(chain.archive);
  const auto node = make_protocol(chain.network, {.relays = {{key_of(member), description_of(member)}}},
                                  std::make_shared<const Directory>(), store, {});
  Now now{chain.context->state.closes_at, SteadyTime{std::chrono::hours{1}}};
  node->step(now, Tick{});
  for (LinkId link; link.value < 100; ++link.value) {
    node->step(now, LinkOpened{link});
    node->step(now, Received{link, encode(Message(Hello{.network = chain.network->id}))});
    node->step(now, Received{link, encode(Message(Progress{}))});
    for (std::uint32_t turn = 0; turn < 50; ++turn) {
      node->step(now, Received{link, encode(Message(GetOutline{Epoch{1 + turn % 2}}))});
    }
  }
  store.thrown = thrown;
  now.steady += Seconds{1};
  return node->step(now, Tick{}).closes.size();
}

TEST(Ration, AHeldRequestThatThrowsClosesItsLinkAndOnlyTheMachinesOwnFaultStopsTheNode) {
  EXPECT_EQ(links_closed_when_held_requests_throw(nullptr), 0U);
  EXPECT_GT(links_closed_when_held_requests_throw(std::make_exception_ptr(Invalid("it is wrong"))), 0U);
  EXPECT_GT(links_closed_when_held_requests_throw(std::make_exception_ptr(std::out_of_range("map::at"))), 0U);
  EXPECT_EQ(links_closed_when_held_requests_throw(std::make_exception_ptr(Error("an old block is damaged"))), 0U);
  EXPECT_THROW(links_closed_when_held_requests_throw(std::make_exception_ptr(std::bad_alloc())), std::bad_alloc);
}

constexpr std::size_t kSeconds = 20;

std::size_t early_bytes_sent_to_guests(std::uint32_t spare_mbit) {
  constexpr std::uint32_t kRelays = 200;
  Chain chain(small_genesis(kRelays, 4));
  chain.close();
  const auto node = make_protocol(chain.network, {.relays = {{key_of(0), description_of(0)}}, .spare_mbit = spare_mbit},
                                  std::make_shared<const Directory>(), chain.archive, {});
  Now now{chain.context->state.closes_at - std::chrono::minutes{30}, SteadyTime{std::chrono::hours{1}}};
  node->step(now, Tick{});
  for (std::uint32_t relay = 1; relay < kRelays; ++relay) node->step(now, Submitted{chain.report(relay).bytes});
  now.steady += Seconds{30};

  std::size_t sent = 0;
  for (LinkId link; link.value < 50 * kSeconds; ++link.value) {
    now.steady += Milliseconds{20};
    node->step(now, LinkOpened{link});
    node->step(now, Received{link, encode(Message(Hello{.network = chain.network->id}))});
    node->step(now, Received{link, encode(Message(Progress{{1}}))});
    const Message want = Want{{1}, {{Kind::kReport}, first_slots(kRelays)}};
    for (const Send& send : node->step(now, Received{link, encode(want)}).sends) sent += send.message->size();
    node->step(now, LinkClosed{link});
  }
  return sent;
}

TEST(Ration, GuestsThatComeAndGoCannotFillTheLineWithEarlyReportsWhileANodeProbes) {
  const std::size_t sent = early_bytes_sent_to_guests(0);
  EXPECT_GT(sent, 1'000'000);
  EXPECT_LT(sent, 4'500'000 + 100'000 * kSeconds);
  EXPECT_LT(early_bytes_sent_to_guests(1), 1'300'000 + 20'000 * kSeconds);
}

}  // namespace
}  // namespace ration_test
}  // namespace driftway::testing
