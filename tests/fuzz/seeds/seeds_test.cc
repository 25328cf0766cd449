// A seed that its parser refuses would leave the fuzzer at the door.
#include <gtest/gtest.h>

#include <set>

#include "tests/fuzz/conversation.h"
#include "tests/fuzz/forger.h"
#include "tests/fuzz/history.h"
#include "tests/fuzz/target.h"

namespace driftway::fuzz {
namespace {

TEST(Fuzz, EveryTargetAcceptsItsSeeds) {
  for (const Target& target : all_targets()) {
    SCOPED_TRACE(target.name);
    const std::vector<Bytes> seeds = target.seeds();
    EXPECT_FALSE(seeds.empty());
    for (const Bytes& seed : seeds) EXPECT_NO_THROW(target.run(seed));
  }
}

TEST(Fuzz, ANodeOutlivesTheseConversationsWithAFaultyRelay) {
  Random random({}, "a short run");
  for (int conversation = 0; conversation < 500; ++conversation) {
    const Bytes input = random_conversation(random);
    ASSERT_NO_THROW(run_conversation(input)) << to_hex(input);
  }
}

TEST(Fuzz, ANodeWithTicketsRefusesAHeadThatNamesNoKeys) {
  const Target& target = *std::ranges::find(all_targets(), "table", &Target::name);
  const std::vector<Life>& lives = History::get().lives;
  const auto life =
      std::ranges::find_if(lives, [](const Life& each) { return each.store.values.contains({Table::kTickets}); });
  ASSERT_NE(life, lives.end());
  Head head = life->store.load<Head>(Table::kHead).value();
  head.hosted.reset();
  head.quarantine.reset();
  const Bytes input =
      with_head(static_cast<std::uint8_t>(life - lives.begin()), with_head(Key{Table::kHead}, encode(head)));
  EXPECT_THROW(target.run(input), Error);
}

TEST(Fuzz, ANodeRefusesAHeadThatContradictsItsStore) {
  const Target& target = *std::ranges::find(all_targets(), "table", &Target::name);
  const std::vector<Life>& lives = History::get().lives;
  for (std::size_t life = 0; life < lives.size(); ++life) {
    Head head = lives[life].store.load<Head>(Table::kHead).value();
    head.skipped = {{100}, {105}};
    const Bytes input = with_head(static_cast<std::uint8_t>(life), with_head(Key{Table::kHead}, encode(head)));
    EXPECT_THROW(target.run(input), Error);
  }
}

TEST(Fuzz, TheHistoryHasALeaderThatFetchesCataloguesAndDueChanges) {
  const Life& life = *std::ranges::find(History::get().lives, std::optional<std::size_t>(1), &Life::wave_directory);
  Host host(History::get(), life);
  for (const TimedEvent& event : life.events) host.step(event);
  EXPECT_GT(host.view().counters["catalogues_fetched"], 0);
  EXPECT_GT(host.view().counters["due_changes_fetched"], 0);
}

// Signatures are deterministic, so forging a genuine message must give it back.
TEST(Fuzz, TheHistoryHasEveryKindOfMessageAndTheForgerSignsAsTheNodesDo) {
  std::set<std::size_t> messages;
  for (const Message& rare : std::vector<Message>{Unavailable{}, GetHoldings{}, Holdings{}, Listening{}, HavePieces{},
                                                  ShortLists{}, ShortOutline{}, GetStance{}, Stance{}, Retired<10>{},
                                                  Retired<11>{}, Retired<21>{}, Retired<26>{}, Retired<27>{}}) {
    messages.insert(rare.index());
  }
  std::set<Kind> items;
  for (const Life& life : History::get().lives) {
    for (const TimedEvent& timed : life.events) {
      const auto* received = std::get_if<Received>(&timed.event);
      if (received == nullptr) continue;
      auto message = decode<Message>(received->message);
      messages.insert(message.index());
      if (const auto* held = std::get_if<Items>(&message)) items.insert(held->topic.kind);
      forge(message);
      ASSERT_EQ(encode(message), received->message);
    }
  }
  EXPECT_EQ(messages.size(), std::variant_size_v<Message>) << ::testing::PrintToString(messages);
  EXPECT_EQ(items.size(), static_cast<std::size_t>(Kind::kLast) + 1) << ::testing::PrintToString(items);
}

}  // namespace
}  // namespace driftway::fuzz
