#include "protocol/peers/gossip.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace gossip_test {
namespace {

constexpr Topic kReports{Kind::kReport};
constexpr std::uint32_t kRelays = 1000;

Bitmap first(std::uint32_t slots) {
  Bitmap set;
  set.add_run(0, slots);
  return set;
}

// Every other member offers every report. The first has been asked for all of them, and sends none.
class InsistingLeader : public ::testing::Test {
 protected:
  void SetUp() override {
    const Context& context = *chain.context;
    outbox.begin({{}, SteadyTime{std::chrono::hours{1}}});
    const Progress closed{.epoch = context.epoch(), .stage = Stage::kClosed, .member = true};
    for (std::uint32_t seat = 1; seat < context.keys.size(); ++seat) {
      const LinkId link{seat};
      peers.on_opened({.link = link});
      peers.on_message(link, Hello{.network = chain.network->id, .session = seat});
      const KeyStatement statement{{peers.all().at(link).challenge, description_of(own).peer_endpoint(kIpv4).value()},
                                   true};
      const Signature signature = chain.seat_key(seat).sign(context.scope(Purpose::kLink), encode(statement));
      peers.on_message(link, ProveKeys{context.epoch(), statement.link.dialled, {{context.keys[seat], signature}}});
      peers.on_message(link, closed);
      gossip.on_have(link, {context.epoch(), {{kReports, first(kRelays)}}}, closed);
    }
    ASSERT_EQ(reports_asked_for(), kRelays);
  }

  std::size_t reports_asked_for() {
    std::size_t count = 0;
    for (const Effects effects = outbox.end(); const Send& send : effects.sends) {
      const auto message = decode<Message>(*send.message);
      if (const auto* want = std::get_if<Want>(&message)) count += want->wanted.slots.count();
    }
    return count;
  }

  std::size_t asked_on_insisting(std::uint32_t reports, Milliseconds later = {}) {
    outbox.begin({{}, outbox.now.steady + later});
    gossip.insist_on(kReports, first(reports));
    return reports_asked_for();
  }

  Chain chain{small_genesis(kRelays, 16)};
  std::uint32_t own = chain.context->relay_with(chain.context->keys[0]).value().value;
  NodeSettings settings{.relays = {{key_of(own), description_of(own)}}};
  Outbox outbox{Timeouts(Seconds{3600}), {}};
  Peers peers{outbox, settings, chain.context};
  Pool pool;
  Gossip gossip{outbox, peers, pool, chain.context->epoch()};
};

TEST_F(InsistingLeader, AsksSeveralOthersForAFewReportsAtOnce) {
  EXPECT_EQ(asked_on_insisting(10), 40);
  EXPECT_EQ(asked_on_insisting(10, outbox.timeouts.hedge / 2), 0);
  EXPECT_EQ(asked_on_insisting(10, outbox.timeouts.hedge / 2), 40);
}

TEST_F(InsistingLeader, AsksOneOtherForManyOnceTheyStopComing) {
  EXPECT_EQ(asked_on_insisting(kRelays), 0);
  for (std::uint32_t slot = 0; slot < 300; ++slot) pool.add(kReports, {slot});
  EXPECT_EQ(asked_on_insisting(kRelays, outbox.timeouts.hedge), 0);
  pool.add(kReports, {300});
  EXPECT_EQ(asked_on_insisting(kRelays, outbox.timeouts.hedge), kRelays - 301);
}

using ListingMember = InsistingLeader;

// Its own list is packed, and as long as the rest of its names make it.
TEST_F(ListingMember, AsksForNoWholeListUntilAThinLineCouldHaveBroughtThePackedOnes) {
  const Context& context = *chain.context;
  Directory directory;
  for (std::uint32_t id = kRelays; id < kRelays + 100; ++id) {
    directory.by_id[description_of(id).id] = {key_of(id).public_key(), description_of(id).addresses};
  }
  peers.set_directory(std::make_shared<const Directory>(directory));
  List list{.is_tight = true};
  for (std::uint32_t slot = 0; slot < kRelays; ++slot) list.changes.push_back({slot, 7, 7});
  const Catalogue catalogue(context, directory);
  std::ranges::unique_copy(catalogue.names(), std::back_inserter(list.changes), {}, &ChangeName::slot);
  gossip.push_to_members({Kind::kList}, {chain.sign(chain.seat_key(0), Purpose::kList, 0, list)});
  const auto asked_after = [&](Milliseconds later) {
    outbox.begin({{}, outbox.now.steady + later});
    gossip.on_have({1}, {context.epoch(), {{{Kind::kList}, first(16)}}},
                   {.epoch = context.epoch(), .stage = Stage::kClosed, .member = true});
    return reports_asked_for();
  };
  EXPECT_LE(asked_after(Milliseconds{1200}), 1);  // Fifteen lists of 16 KB take a second at 2 Mbit/s.
  EXPECT_GE(asked_after(Seconds{1}), 15);
}

}  // namespace
}  // namespace gossip_test
}  // namespace driftway::testing
