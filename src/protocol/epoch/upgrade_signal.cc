#include "protocol/epoch/upgrade_signal.h"

#include <ranges>

#include "log/report.h"
#include "log/tickets.h"
#include "protocol/epoch/topics.h"
#include "roster/listing.h"

namespace driftway {
namespace {

// Colluders can show different reports to different nodes, and each node that takes its signal back alone seats one
// more of the dead. So the pool counts only from a share that they cannot bring about, unless over 15% of the
// honest are dead.
constexpr int kDeadPercentThatStalls = 25;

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

// A key that has not reported draws a ticket. So the pool shows who is alive, and who is waiting to signal.
Roster roster_if_all_signal(const Context& context, const Pool& pool) {
  Roster roster = context.state.roster;
  const auto note = [&](std::uint32_t relay, RuleVersion signal) {
    roster[relay].last_report = context.epoch();
    roster[relay].last_signal = signal;
  };
  for (const std::uint32_t slot : pool.held({Kind::kNonce}).members()) {
    if (const auto relay = context.relay_with(signer_of_ticket(context, slot)))
      note(relay->value, context.state.rules + 1);
  }
  for (const std::uint32_t relay : pool.held(kReports).members()) {
    note(relay, body_of<Report>(pool.find(kReports, relay)->bytes).newest_rules);
  }
  return roster;
}

}  // namespace

bool must_put_new_rules_off(const Context& context, const Pool& pool) {
  if (!leaves_version_3_within(kEpochsWatched, context)) return false;
  const State& state = context.state;
  const std::uint32_t seats = context.genesis().seats;
  return most_have_taken_theirs_back(state) ||
         would_seat_more_dead(state.rules + 1, state.roster, state.epoch, seats) ||
         (signal_depends_on_other_reports(context) &&
          would_seat_more_dead(state.rules + 1, roster_if_all_signal(context, pool), state.epoch + 1, seats,
                               kDeadPercentThatStalls));
}

bool signal_depends_on_other_reports(const Context& context) {
  return leaves_version_3_within(kEpochsWaitedIn, context) && !leaves_version_3_within(1, context);
}

}  // namespace driftway
