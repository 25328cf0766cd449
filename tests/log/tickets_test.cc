#include "log/tickets.h"

#include <gtest/gtest.h>

#include "frozen/rule_book/rule_book.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace tickets_test {
namespace {

// Eight relays and four seats. Every second epoch ends a term.
class TicketsTest : public ::testing::Test {
 protected:
  static Chain make_chain() {
    Genesis genesis = small_genesis(8, 4);
    genesis.term_epochs = 2;
    RuleBook rules = every_version();
    rules.versions.back().has_tickets = true;
    return Chain(genesis, rules);
  }

  static Ticket usual(std::uint32_t number) { return with_rank({100 + 4 * number}, TicketRank::kUsual); }

  Part ticket(std::uint32_t number, Ticket value, TicketRank rank = TicketRank::kUsual) const {
    const std::uint32_t slot = ticket_slot_of(*chain.context, key_of(number).public_key(), rank).value();
    return chain.sign(key_of(number), Purpose::kNonce, slot, value);
  }

  Body body_with(std::vector<Part> tickets) const {
    std::ranges::sort(tickets, {}, &Part::slot);
    Body body = chain.body([&](std::uint32_t, List& list) { list.nonces = slots_of(tickets); });
    body[Section::kNonces] = std::move(tickets);
    return body;
  }

  bool is_valid(const Body& body) const {
    try {
      check_block(*chain.context, make_block(*chain.context, body));
      return true;
    } catch (const Invalid&) {
      return false;
    }
  }

  void log_a_ticket_for_each() {
    std::vector<Part> tickets(8);
    for (std::uint32_t number = 0; number < 8; ++number) tickets[number] = ticket(number, usual(number));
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
    for (std::uint32_t number = 0; number < 8; ++number) EXPECT_EQ(named(number), usual(number));
  }
}

TEST_F(TicketsTest, OfTheHighestRankAreNamedForSittingAndIncomingSeats) {
  for (const TicketRank highest : {TicketRank::kReplacement, TicketRank::kReclaim}) {
    chain.close();
    std::vector<Part> tickets;
    std::vector<Ticket> expected(8);
    for (std::uint32_t number = 0; number < 8; ++number) {
      for (const TicketRank rank : {TicketRank::kUsual, TicketRank::kReplacement, TicketRank::kReclaim}) {
        if (rank > highest || !ticket_slot_of(*chain.context, key_of(number).public_key(), rank)) continue;
        expected[number] = with_rank(usual(number), rank);
        tickets.push_back(ticket(number, expected[number], rank));
      }
    }
    ASSERT_GT(std::ranges::count_if(expected, [&](Ticket each) { return each == with_rank(each, highest); }), 4);
    chain.close(body_with(tickets));
    for (std::uint32_t number = 0; number < 8; ++number) EXPECT_EQ(named(number), expected[number]);
  }
}

TEST_F(TicketsTest, ThatNoListNamesMayBeAddedOnlyIfTheyAreReclaimsAndNoneMayBeLeftOut) {
  const std::uint32_t seated = first_relay_that([&](const PublicKey& key) { return is_seated(key); });
  for (const TicketRank rank : {TicketRank::kUsual, TicketRank::kReplacement, TicketRank::kReclaim}) {
    const std::vector<Part> tickets{ticket(seated, with_rank(usual(7), rank), rank)};
    Body added = body_with({});
    added[Section::kNonces] = tickets;
    EXPECT_EQ(is_valid(added), rank == TicketRank::kReclaim);
    Body left_out = body_with(tickets);
    left_out[Section::kNonces].clear();
    EXPECT_FALSE(is_valid(left_out));
  }
}

TEST_F(TicketsTest, StayWithARelayThatLeavesAsItIsSeated) {
  log_a_ticket_for_each();
  const std::uint32_t leaver = first_relay_that(
      [&](const PublicKey& key) { return !is_seated(key) && std::ranges::count(chain.context->next_keys, key) != 0; });
  const Body body = chain.body_with({chain.change(key_of(leaver), {Departure{description_of(leaver).id}})});
  chain.close(body);
  ASSERT_FALSE(chain.context->relay_with(key_of(leaver).public_key()));
  EXPECT_EQ(named(leaver), usual(leaver));
  for (int epoch = 0; epoch < 2; ++epoch) chain.close();
  EXPECT_EQ(named(leaver), std::nullopt);
}

TEST_F(TicketsTest, ComeFromAnEnrolmentOnlyForAKeyWithoutASlot) {
  log_a_ticket_for_each();
  const Change join{Enrolment::of(key_of(9), description_of(9), Digest{{1}})};
  chain.close(chain.body_with({chain.change(key_of(9), join)}));
  EXPECT_EQ(named(9), ticket_of(std::get<Enrolment>(join.request)));
  EXPECT_NE(named(9), ticket_of(Enrolment::of(key_of(9), description_of(9), Digest{{2}})));
  for (const bool has_seat : {false, true}) {
    const std::uint32_t number = first_relay_that([&](const PublicKey& key) { return is_seated(key) == has_seat; });
    const Change again{Enrolment::of(key_of(number), description_of(number), Digest{{1}})};
    chain.close(chain.body_with({chain.change(key_of(number), again)}));
    EXPECT_EQ(named(number), usual(number)) << has_seat;
  }
}

TEST_F(TicketsTest, AreValidOnlyInTheirKeysOneSlotForTheirRankAndEpoch) {
  const auto check = [&](const Part& part) { check_part(*chain.context, Section::kNonces, part); };
  for (const TicketRank rank : {TicketRank::kUsual, TicketRank::kReplacement, TicketRank::kReclaim}) {
    const std::uint32_t seated = first_relay_that([&](const PublicKey& key) { return is_seated(key); });
    const Part good = ticket(seated, with_rank(usual(7), rank), rank);
    EXPECT_NO_THROW(check(good));
    EXPECT_THROW(check(ticket(seated, kBlankTicket, rank)), Invalid);
    for (std::uint32_t slot = 0; slot <= slots_of_every_rank(*chain.context); ++slot) {
      if (slot == good.slot) continue;
      EXPECT_THROW(check({slot, good.bytes}), Invalid) << slot;
    }
    chain.close();
    EXPECT_THROW(check(good), Invalid);
    chain.close();
  }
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
}  // namespace tickets_test
}  // namespace driftway::testing
