#include "log/tickets.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace {

// Eight relays and four seats. Every second epoch ends a term.
class TicketsTest : public ::testing::Test {
 protected:
  static Chain make_chain() {
    Genesis genesis = small_genesis(8, 4);
    genesis.term_epochs = 2;
    RuleBook rules = RuleBook::released();
    rules.versions.back().has_tickets = true;
    return Chain(genesis, rules);
  }

  Part ticket(std::uint32_t number, Ticket value) const {
    const std::uint32_t slot = ticket_slot_of(*chain.context, key_of(number).public_key()).value();
    return chain.sign(key_of(number), Purpose::kNonce, slot, value);
  }

  Body body_with(std::vector<Part> tickets) const {
    std::ranges::sort(tickets, {}, &Part::slot);
    Body body = chain.body([&](std::uint32_t, List& list) { list.nonces = slots_of(tickets); });
    body[Section::kNonces] = std::move(tickets);
    return body;
  }

  void log_a_ticket_for_each() {
    std::vector<Part> tickets(8);
    for (std::uint32_t number = 0; number < 8; ++number) tickets[number] = ticket(number, {100 + number});
    chain.close(body_with(tickets));
  }

  std::optional<Ticket> named(std::uint32_t number) const {
    const auto found = named_tickets(chain.context->state, {key_of(number).public_key()});
    return found.empty() ? std::nullopt : std::optional(found.begin()->second);
  }

  std::uint32_t first_relay_that(const std::function<bool(const PublicKey&)>& holds) const {
    for (std::uint32_t number = 0; number < 8; ++number) {
      if (holds(key_of(number).public_key())) return number;
    }
    throw Error("there is no such relay");
  }
  bool is_seated(const PublicKey& key) const { return std::ranges::count(chain.context->keys, key) != 0; }

  Chain chain = make_chain();
};

TEST_F(TicketsTest, FollowTheirKeysFromSlotToSlot) {
  EXPECT_EQ(named(3), kBlankTicket);
  log_a_ticket_for_each();
  for (int epoch = 0; epoch < 5; ++epoch, chain.close()) {
    for (std::uint32_t number = 0; number < 8; ++number) EXPECT_EQ(named(number), Ticket{100 + number});
  }
}

TEST_F(TicketsTest, StayWithARelayThatLeavesAsItIsSeated) {
  log_a_ticket_for_each();
  const std::uint32_t leaver = first_relay_that(
      [&](const PublicKey& key) { return !is_seated(key) && std::ranges::count(chain.context->next_keys, key) != 0; });
  const Body body = chain.body_with({chain.change(key_of(leaver), {Departure{description_of(leaver).id}})});
  chain.close(body);
  ASSERT_FALSE(chain.context->relay_with(key_of(leaver).public_key()));
  EXPECT_EQ(named(leaver), Ticket{100 + leaver});
  for (int epoch = 0; epoch < 2; ++epoch) chain.close();
  EXPECT_EQ(named(leaver), std::nullopt);
}

TEST_F(TicketsTest, ComeFromAnEnrolmentOnlyForAKeyWithoutASlot) {
  log_a_ticket_for_each();
  const Change join{Enrolment::of(key_of(9), description_of(9), Digest{{1}})};
  const Change again{Enrolment::of(key_of(2), description_of(2), Digest{{1}})};
  chain.close(chain.body_with({chain.change(key_of(9), join), chain.change(key_of(2), again)}));
  EXPECT_EQ(named(9), ticket_of(std::get<Enrolment>(join.request)));
  EXPECT_NE(named(9), ticket_of(Enrolment::of(key_of(9), description_of(9), Digest{{2}})));
  EXPECT_EQ(named(2), Ticket{102});
}

TEST_F(TicketsTest, AreValidOnlyInTheirKeysOneSlotAndEpoch) {
  const std::uint32_t seated = first_relay_that([&](const PublicKey& key) { return is_seated(key); });
  const auto check = [&](const Part& part) { check_part(*chain.context, Section::kNonces, part); };
  const Part good = ticket(seated, {7});
  EXPECT_NO_THROW(check(good));
  EXPECT_THROW(check(ticket(seated, kBlankTicket)), Invalid);
  for (std::uint32_t slot = 0; slot <= 12; ++slot) {
    if (slot == good.slot) continue;
    EXPECT_THROW(check({slot, good.bytes}), Invalid) << slot;
  }
  chain.close();
  EXPECT_THROW(check({ticket(seated, {7}).slot, good.bytes}), Invalid);
}

TEST_F(TicketsTest, AreInAStatesBytesForEachSlot) {
  const State first = chain.context->state;
  log_a_ticket_for_each();
  State state = decode<State>(encode(chain.context->state));
  EXPECT_EQ(state.rules, first.rules);
  EXPECT_EQ(state.tickets, chain.context->state.tickets);
  state.tickets.pop_back();
  EXPECT_THROW(decode<State>(encode(state)), Invalid);
}

}  // namespace
}  // namespace driftway::testing
