// A liar is asked first and then leaves. The honest peer that is asked next must be enough.
#include "protocol/sync/state_sync.h"

#include <gtest/gtest.h>

#include "log/replay.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace state_sync_test {
namespace {

Genesis short_terms() {
  Genesis genesis = small_genesis(10, 4);
  genesis.term_epochs = 2;
  return genesis;
}

class StateSyncTest : public ::testing::Test {
 protected:
  using Answer = std::function<std::optional<Message>(const Message&)>;
  static constexpr Epoch kOpen{4};  // The first of its term.

  StateSyncTest() {
    while (chain.context->epoch() < kOpen) chain.close();
  }

  Handovers handovers(Epoch from, Epoch to) const {
    return {load_handovers(chain.network->genesis, chain.archive, from, to)};
  }

  std::optional<Message> honest(const Message& request) const {
    if (const auto* asked = std::get_if<GetHandovers>(&request)) {
      if (asked->epoch >= kOpen) return Unavailable{asked->epoch};
      return Handovers{handovers(asked->epoch, kOpen - 1).handovers,
                       chain.archive.load<Decision>(Table::kDecision, kOpen - 1)};
    }
    const auto* get = std::get_if<GetState>(&request);
    if (get == nullptr) return std::nullopt;
    if (get->page != GetState::kIndexAndFirstPage) return Unavailable{get->epoch};
    const auto state = chain.archive.load<State>(Table::kState, get->epoch).value();
    return StatePage{get->epoch, 0, encode(StateIndex::of(encode(state)), state)};
  }

  void talk_to(LinkId link, const Answer& answer) {
    peers.on_opened({link, description_of(link.value).peer_endpoint(kIpv4)});
    peers.on_message(link, Hello{.network = chain.network->id, .session = link.value});
    peers.on_message(link, Progress{kOpen});
    for (int tenth = 0; tenth < 100; ++tenth) {
      sync.advance();
      const Effects effects = outbox.end();
      outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
      for (const Job& job : effects.jobs) job().resume();
      for (const Send& send : effects.sends) {
        if (const std::optional<Message> reply = answer(decode<Message>(*send.message))) sync.on_message(link, *reply);
      }
    }
    peers.close(link);
  }

  void expect_the_honest_peer_to_suffice() {
    ASSERT_FALSE(sync.destination());
    talk_to({2}, [this](const Message& request) { return honest(request); });
    ASSERT_TRUE(sync.destination());
    EXPECT_EQ(sync.destination()->epoch(), kOpen - 1);
  }

  Chain chain{short_terms()};
  std::shared_ptr<const Context> first = chain.context;
  NodeSettings settings;
  Outbox outbox{Timeouts(Seconds{3600}), {}};
  Peers peers{outbox, settings, first};
  StateSync sync{outbox, peers, *first, {}};
};

TEST_F(StateSyncTest, TheHandoverOfARestartsBaseIsCheckedAndStoredOnceHoweverOftenItComes) {
  StateSync restarted(outbox, peers, *first, {}, {{Epoch{0}, first->keys}, {kOpen, chain.context->keys}});
  peers.on_opened({{1}, description_of(1).peer_endpoint(kIpv4)});
  peers.on_message({1}, Hello{.network = chain.network->id});
  peers.on_message({1}, Progress{kOpen});
  restarted.advance();
  const Handovers copies{std::vector(10, handovers({0}, {2}).handovers.at(0))};
  restarted.on_message({1}, copies);
  restarted.on_message({1}, copies);
  EXPECT_EQ(outbox.end().writes.size(), 2);  // Its seal and its committee.
}

TEST_F(StateSyncTest, AFalsePageSpoilsOnlyItsSendersState) {
  talk_to({1}, [this](const Message& request) -> std::optional<Message> {
    const auto* get = std::get_if<GetState>(&request);
    if (get == nullptr) return honest(request);
    if (get->page != GetState::kIndexAndFirstPage) return std::nullopt;
    return StatePage{get->epoch, 0, Bytes(kPageBytes)};
  });
  expect_the_honest_peer_to_suffice();
}

TEST_F(StateSyncTest, AHandoverIntoATermThatHasSealedNothingLeavesTheTermBeforeInReach) {
  talk_to({1}, [this](const Message& request) -> std::optional<Message> {
    const auto* asked = std::get_if<GetHandovers>(&request);
    if (asked == nullptr) return std::nullopt;
    return handovers(asked->epoch, kOpen);
  });
  expect_the_honest_peer_to_suffice();
}

}  // namespace
}  // namespace state_sync_test
}  // namespace driftway::testing
