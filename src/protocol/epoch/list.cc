#include "protocol/epoch/list.h"

#include "log/tickets.h"
#include "roster/listing.h"

namespace driftway {
namespace {

bool previous_was_late(const Context& context, const LocalState& local) {
  const Epoch previous = local.gaps.before(context.epoch());
  const auto seal = local.archive.load<Seal>(Table::kSeal, previous);
  const auto sealed_at = local.archive.load<WallTime>(Table::kSealedAt, previous);
  return seal && sealed_at && *sealed_at - seal->statement.closed_at > context.genesis().deadline;
}

// Under version 4, a listed relay counts toward a complete epoch, and after 11 closes can get a seat. So a member
// does not vouch for one that has fallen silent before then, and the log evicts it. It enrols again when it returns.
// The steady are never left out for silence, or an outage could leave the roster to the colluders.
Bitmap silent_newcomers(const Context& context, const Pool& pool, Epoch previous) {
  const Roster& roster = context.state.roster;
  Bitmap alive = pool.held({Kind::kReport});
  if (2 * alive.count() <= most_steady_at_once(roster)) return {};        // As after a stall, when nobody could report.
  for (const std::uint32_t slot : pool.held({Kind::kNonce}).members()) {  // A key that has no report draws a ticket.
    if (const auto relay = context.relay_with(signer_of_ticket(context, slot))) alive.add(relay->value);
  }
  Bitmap silent;
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (!alive.has(relay) && roster[relay].last_report < previous && !was_steady(roster[relay])) silent.add(relay);
  }
  return silent;
}

}  // namespace

List make_list(const Context& context, const LocalState& local, const Pool& pool, WallTime now) {
  const Directory& directory = *local.directory;
  const Roster& roster = context.state.roster;
  const bool states_size = directory.network_size != 0 || !context.takes_attendance();
  List list{.time = now,
            .reports = pool.held({Kind::kReport}),
            .directory_size = states_size ? directory.relays_in_network() : 0,
            .previous_was_late = previous_was_late(context, local),
            .nonces = pool.held({Kind::kNonce}),
            .is_tight = has_tight_lists(context)};
  const Bitmap silent =
      context.takes_attendance() ? Bitmap{} : silent_newcomers(context, pool, local.gaps.before(context.epoch()));
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (directory.lists(roster[relay].entry) && !silent.has(relay)) list.listed.add(relay);
  }
  return list;
}

}  // namespace driftway
