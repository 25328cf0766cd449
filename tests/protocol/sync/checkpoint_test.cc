#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "log/replay.h"
#include "protocol/common/messages.h"
#include "protocol/common/pieces.h"
#include "protocol/protocol.h"
#include "protocol/sync/checkpoint.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace checkpoint_test {
namespace {

constexpr Epoch kTrusted{6};
constexpr Epoch kForged{10};

Genesis short_terms() {
  Genesis genesis = small_genesis(20, 4);
  genesis.term_epochs = 3;
  return genesis;
}

TEST(Checkpoints, ANodeWhoseCommitteeIsOverThirtyDaysOldNeedsOne) {
  const Genesis genesis = short_terms();
  State state = first_state(genesis);
  const auto starts = [&](int days, const std::optional<TrustedCommittee>& checkpoint) {
    try {
      refuse_old_trust(genesis, state, checkpoint, genesis.first_close + std::chrono::days{days});
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  EXPECT_TRUE(starts(29, {}));
  EXPECT_FALSE(starts(31, {}));
  EXPECT_TRUE(starts(31, {{{700}}}));
  EXPECT_FALSE(starts(365, {{{700}}}));

  state.epoch = {9};
  EXPECT_FALSE(starts(31, {{{3}}}));  // Left over from when the node joined.
  EXPECT_FALSE(starts(31, {{{6}}}));
  EXPECT_FALSE(starts(31, {{{6}, {}, genesis.first_close + std::chrono::days{365}}}));
  EXPECT_TRUE(starts(31, {{{6}, {}, genesis.first_close + std::chrono::days{30}}}));
  state.closes_at += std::chrono::days{2};  // After a stall.
  EXPECT_TRUE(starts(31, {}));
}

// One peer shows forged handovers, serves the true log as far as the checkpoint, and only then the forged state.
TEST(Checkpoints, ReplayingTheTrueLogDoesNotVouchForAForgedSkip) {
  Chain truth(short_terms());
  Chain forgery(short_terms());
  forgery.close(forgery.body([](std::uint32_t, List& list) { list.time += Seconds{1}; }));
  while (forgery.context->epoch() <= kForged) forgery.close();
  while (truth.context->epoch() < kTrusted) truth.close();
  ASSERT_NE(forgery.archive.load<CommitteeKeys>(Table::kCommittee, kTrusted), truth.context->keys);

  const Endpoint seed = description_of(0).peer_endpoint(kIpv4).value();
  MemoryArchive disk;
  disk.commit(prepare_store(*truth.network, disk, Origin::kNew, {}));
  const auto node = make_protocol(
      truth.network,
      {.seeds = {seed}, .recent_epochs = 2, .checkpoint = {{kTrusted, committee_hash(truth.context->keys)}}},
      std::make_shared<const Directory>(), disk, {});

  std::deque<Event> events;
  const auto say = [&](const Message& message) { events.emplace_back(Received{{1}, encode(message)}); };
  const auto answer = [&](const Message& message) {
    const Archive& log = truth.archive;
    const auto pieced = [&](Epoch epoch) {
      return PiecedBlock(std::make_shared<const Block>(*log.load<Block>(Table::kBlock, epoch)));
    };
    if (const auto* asked = std::get_if<GetHandovers>(&message)) {
      say(Handovers{load_handovers(truth.network->genesis, forgery.archive, asked->epoch, kForged),
                    forgery.archive.load<Decision>(Table::kDecision, kForged)});
    } else if (const auto* get = std::get_if<GetDecision>(&message); get != nullptr && get->epoch < kTrusted) {
      say(*log.load<Decision>(Table::kDecision, get->epoch));
    } else if (const auto* shape = std::get_if<GetOutline>(&message)) {
      const Block block = *log.load<Block>(Table::kBlock, shape->epoch);
      Outline outline{block.header};
      for (const Section section : kSections) outline.slots[section] = slots_of(block.body[section]);
      say(outline);
    } else if (const auto* tags = std::get_if<GetPieceTags>(&message)) {
      say(PieceTags{tags->block, tags->salt, pieced(tags->epoch).tags(tags->salt)});
    } else if (const auto* pieces = std::get_if<GetPieces>(&message)) {
      Pieces reply{pieces->block};
      for (const WantedPiece& each : pieces->pieces)
        reply.pieces.push_back(pieced(pieces->epoch).piece(each, pieces->salt));
      say(reply);
    } else if (const auto* seal = std::get_if<GetSeal>(&message)) {
      say(Sealed{*log.load<Seal>(Table::kSeal, seal->epoch), *log.load<Openings>(Table::kOpenings, seal->epoch)});
    }
  };
  const Now now{truth.network->genesis.first_close, SteadyTime{std::chrono::hours{1}}};
  const auto run = [&] {
    for (; !events.empty(); events.pop_front()) {
      Effects effects = node->step(now, std::move(events.front()));
      disk.commit(effects.writes);
      for (auto& job : effects.jobs) events.emplace_back(job());
      for (const Send& send : effects.sends) answer(decode<Message>(*send.message));
      if (effects.wake_at <= now.steady) events.emplace_back(Tick{});
    }
  };
  events.emplace_back(Tick{});
  events.emplace_back(LinkOpened{{1}, seed});
  say(Hello{.network = truth.network->id});
  say(Progress{.epoch = kForged + 1});
  const auto attack = [&] {
    run();
    say(StatePage{kForged, 0, *forgery.archive.get({Table::kState, kForged})});
    run();
  };
  EXPECT_THAT(attack, ::testing::ThrowsMessage<Error>(::testing::HasSubstr("another committee in epoch 6")));
  EXPECT_LE(disk.load<Head>(Table::kHead)->epoch.value, kTrusted.value);
}

}  // namespace
}  // namespace checkpoint_test
}  // namespace driftway::testing
