#include "protocol/epoch/upgrade_signal.h"

#include <ranges>

#include "log/report.h"
#include "log/tickets.h"
#include "protocol/epoch/topics.h"
#include "roster/listing.h"

namespace driftway {
namespace {

// Eight bits just above a ticket's rank. Random ones match once in 256 times.
constexpr std::uint64_t kWillSignal = std::uint64_t{0xff} << 2;

constexpr Topic kDrawnTickets{Kind::kNonce};

constexpr std::uint32_t kEpochsWatched = 6;
// The draw goes by the signals of the last epoch but one, or of the one before if a stall has left that empty.
constexpr std::uint32_t kEpochsWaitedIn = 3;

bool leaves_version_3_within(std::uint32_t epochs, const Context& context) {
  const State& state = context.state;
  return state.rules == RuleVersion{3} && context.network->rules.newest() > state.rules && state.upgrade &&
         state.upgrade->starts <= state.epoch + epochs;
}

// With too few reports the notice outlasts that.
bool most_have_taken_theirs_back(const State& state) {
  auto steady = std::views::filter(state.roster, [](const Relay& relay) { return is_steady(relay); });
  const auto signals = [&](const Relay& relay) { return relay.last_signal > state.rules; };
  return 2 * std::ranges::count_if(steady, signals) <= std::ranges::distance(steady);
}

// Of the steady relays. A key that has not reported draws a ticket, so the pool shows who is alive.
struct Census {
  std::size_t steady = 0;
  std::size_t stragglers = 0;  // By the last block, which is the same for every node.
  std::size_t dead_with_a_signal = 0;
  std::size_t alive_with_a_signal = 0;
  std::size_t alive_without = 0;
};

Census census_of(const Context& context, const Pool& pool) {
  const State& state = context.state;
  std::map<std::uint32_t, bool> signal_of_the_living;
  for (const std::uint32_t slot : pool.held(kDrawnTickets).members()) {
    const auto ticket = body_of<Ticket>(pool.find(kDrawnTickets, slot)->bytes);
    if (const auto relay = context.relay_with(signer_of_ticket(context, slot)))
      signal_of_the_living[relay->value] |= (ticket.value & kWillSignal) == kWillSignal;
  }
  for (const std::uint32_t relay : pool.held(kReports).members()) {
    signal_of_the_living[relay] = body_of<Report>(pool.find(kReports, relay)->bytes).newest_rules > state.rules;
  }
  Census census;
  for (std::uint32_t relay = 0; relay < state.roster.size(); ++relay) {
    if (!is_steady(state.roster[relay])) continue;
    ++census.steady;
    const bool had_signalled = state.roster[relay].last_signal > state.rules;
    if (!had_signalled) ++census.stragglers;
    if (const auto living = signal_of_the_living.find(relay); living != signal_of_the_living.end()) {
      ++(living->second ? census.alive_with_a_signal : census.alive_without);
    } else if (had_signalled) {
      ++census.dead_with_a_signal;
    }
  }
  return census;
}

// Colluders can show different things to different nodes, and each node that takes its signal back alone seats one more
// of the dead. That does no harm while at most a tenth are dead, since with 15% of colluders they are a third of the
// pool. And if more are dead every node sees it, since nobody else can make them seem alive.
//
// But colluders who play dead could then put the switch off for ever. So that test also takes a tenth of stragglers,
// and colluders are too few to be both. The other needs a share of the pool that they can bring about only if over a
// quarter of the relays are already dead or behind.
bool last_moment_is_unsafe(const Context& context, const Pool& pool) {
  const Census census = census_of(context, pool);
  // The others have yet to draw, and this node's clock is fast. So large an outage would stop the log before any
  // switch.
  if (3 * (census.steady - census.stragglers - census.dead_with_a_signal) <= census.steady) return false;
  const std::size_t least = least_pool(context.state.roster);
  return (10 * census.dead_with_a_signal > census.steady && 10 * census.stragglers > census.steady) ||
         (4 * census.alive_with_a_signal < 3 * least && 20 * census.alive_without > least);
}

}  // namespace

bool must_put_new_rules_off(const Context& context, const Pool& pool) {
  if (!leaves_version_3_within(kEpochsWatched, context)) return false;
  const State& state = context.state;
  return most_have_taken_theirs_back(state) ||
         would_seat_more_dead(state.rules + 1, state.roster, state.epoch, context.genesis().seats) ||
         (signal_depends_on_other_reports(context) && last_moment_is_unsafe(context, pool));
}

Ticket with_intent_to_signal(const Context& context, Ticket ticket) {
  return {ticket.value | (signal_depends_on_other_reports(context) ? kWillSignal : 0)};
}

bool signal_depends_on_other_reports(const Context& context) {
  return leaves_version_3_within(kEpochsWaitedIn, context) && !leaves_version_3_within(1, context);
}

}  // namespace driftway
