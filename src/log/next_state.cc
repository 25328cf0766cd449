#include "log/next_state.h"

#include "log/tickets.h"
#include "roster/lapse.h"

namespace driftway {
namespace {

RuleVersion signal_in(const Context& context, const Part& report) {
  return Report::head_of(report.bytes).signal_under(context.state.rules);
}

// `next` holds the epoch's own roster and former relays.
void advance_roster(State& next, const Context& context, const Body& body, const Assessment& judgement,
                    const Bitmap& unlisted) {
  Roster& roster = next.roster;
  for (std::uint32_t relay = 0; judgement.complete && relay < roster.size(); ++relay) {
    if (!context.suspended.has(relay) || context.takes_attendance())
      roster[relay].standing = judgement.standings[relay];
    roster[relay].standing.verified_since = judgement.standings[relay].verified_since;
  }
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    std::optional<SavedReport> saved;
    if (const Part* report = find_part(body[Section::kReports], relay)) {
      saved = {context.epoch(), signal_in(context, *report)};
    }
    context.rules->changes.listing.note_close(roster[relay], !unlisted.has(relay), saved);
  }
  std::vector<Change> changes;
  for (const Part& change : body[Section::kChanges]) changes.push_back(body_of<Change>(change.bytes));
  // Evictions must keep up with joins, of which a quorum of lists can make twice one list's share due.
  const std::size_t most_evicted =
      context.has_old_form() ? context.genesis().most_changes : 2 * ChangeQuota::of(context).of_joins;
  change_roster(roster, next.former, changes, most_evicted, context.rules->changes);
  for (const Change& change : changes) {
    const std::optional<RelayIndex> relay = find_relay(roster, change.id());
    if (relay && !context.has_old_form()) roster[relay->value].last_change = next.epoch;
  }
  context.rules->expire_stated(roster, context.state.roster, next.epoch);
}

// Ids that the directory has dropped could otherwise outvote the rest.
Bitmap voters_on_upgrades(const Context& context) {
  if (context.takes_attendance()) return context.electorate.current;
  Bitmap voters;
  for (std::uint32_t relay = 0; relay < context.state.roster.size(); ++relay) {
    if (!context.rules->draws_for_new_rules || is_steady(context.state.roster[relay])) voters.add(relay);
  }
  return voters;
}

Signals signals_of(const Context& context, const Body& body, const Committee& next_committee, bool complete) {
  const Bitmap voters = voters_on_upgrades(context);
  std::set<PublicKey> ready;
  std::size_t reports = 0;
  for (const Part& report : body[Section::kReports]) {
    if (!voters.has(report.slot)) continue;
    ++reports;
    if (signal_in(context, report) > context.state.rules) {
      ready.insert(context.state.roster[report.slot].entry.key);
    }
  }
  const auto seats = std::ranges::count_if(next_committee, [&](const Entry& seat) { return ready.contains(seat.key); });
  const bool quorum_is_ready = std::cmp_greater_equal(seats, Thresholds{next_committee.size()}.quorum());
  // The draw went by the block before. From version 5 on this one must bear it out, or that committee serves under the
  // old rules. So relays that go back only put the switch off, and those that stay are enough for a restart.
  const bool is_borne_out = !context.takes_attendance() || (quorum_is_ready && 4 * ready.size() >= 3 * voters.count());
  const Epoch next_epoch = context.epoch() + 1;
  return {.next_epoch = next_epoch,
          .proposed = {context.state.rules + 1, next_epoch + context.genesis().upgrade_notice_epochs},
          .complete = complete,
          .enrolled = voters.count(),
          .reports = reports,
          .ready = ready.size(),
          .quorum_is_ready = quorum_is_ready,
          .term_epochs = context.genesis().term_epochs,
          .may_start = is_borne_out && committee_for_new_rules(*context.network, context.state).has_value()};
}

}  // namespace

State state_after(const Context& context, const Block& block, const Assessment& judgement, const Bitmap& unlisted,
                  Roster roster) {
  const State& state = context.state;
  State next{.epoch = state.epoch + 1,
             .previous_block = block.header.hash(),
             .closes_at = block.header.next_close,
             .rules = state.rules,
             .committee = next_committee_of(*context.network, state),
             .roster = std::move(roster),
             .former = state.former};
  advance_roster(next, context, block.body, judgement, unlisted);
  if (context.has_tickets()) next.tickets = tickets_after(context, block.body, next);
  next.upgrade =
      context.rules->upgrade_after(state.upgrade, signals_of(context, block.body, next.committee, judgement.complete));
  if (next.upgrade && next.upgrade->starts == next.epoch) next.rules = std::exchange(next.upgrade, {})->version;
  if (next.rules == state.rules) next.weights = context.rules->weights;
  return next;
}

void add_beacon(State& next, const Context& context, const Digest& beacon) {
  next.beacon = beacon;
  if (!context.takes_attendance()) return;
  const State& state = context.state;
  next.participation = participation_of(state).after_block(state.roster, next.roster, state.epoch, beacon,
                                                           state.rules >= kFirstRulesWithLapses);
}

}  // namespace driftway
