#include "protocol/epoch/held_tickets.h"

#include "protocol/epoch/journal.h"

namespace driftway {
namespace {

constexpr Key kLatelyNamed{Table::kTickets, {}, 3};

std::map<PublicKey, Ticket> named_for(const HeldTickets& tickets, const State& state) {
  std::set<PublicKey> keys;
  for (const HeldTicket& held : tickets) keys.insert(held.key);
  return named_tickets(state, keys);
}

bool is_named(const HeldTicket& held, const std::map<PublicKey, Ticket>& named) {
  const auto found = named.find(held.key);
  return found != named.end() && found->second == held.ticket;
}

std::vector<PublicKey> keys_that_may_vote(const HeldTickets& tickets, const std::map<PublicKey, Ticket>& named) {
  std::set<PublicKey> keys;
  for (const HeldTicket& held : tickets) {
    if (!held.is_suspended && is_named(held, named)) keys.insert(held.key);
  }
  return {keys.begin(), keys.end()};
}

// No state before the first of version 5 can be restarted, so whoever holds a ticket in that one speaks at once.
//
// Only the block of the epoch for which a ticket was drawn can name it. So one that is still named has been so in each
// state since, also in those that the node has skipped.
void note_named_tickets(LocalState& local, Outbox& outbox, const State& state,
                        const std::map<PublicKey, Ticket>& named) {
  const Epoch before = local.gaps.back_from(state.epoch, 1);
  const Epoch from = state.participation ? state.epoch : before;
  const Epoch oldest = local.gaps.back_from(state.epoch, 2);
  std::vector<NamedTicket> lately = local.lately_named;
  std::erase_if(lately, [&](const NamedTicket& each) { return each.state < oldest || each.state >= from; });
  for (const Epoch epoch : {oldest, before, state.epoch}) {
    if (std::ranges::count(lately, epoch, &NamedTicket::state) != 0) continue;
    for (const HeldTicket& held : local.tickets) {
      if (is_named(held, named) && (epoch >= from || held.drawn_in < epoch))
        lately.push_back({epoch, held.key, held.ticket});
    }
  }
  if (std::exchange(local.lately_named, lately) != lately) outbox.store({kLatelyNamed, encode(lately)});
}

bool had_a_seat_throughout(const Archive& archive, const PublicKey& key, const Context& after, Epoch through) {
  const Genesis& genesis = after.genesis();
  for (Epoch term = genesis.term_start(through); term > after.epoch() + 1; term = term - genesis.term_epochs) {
    const auto committee = archive.load<CommitteeKeys>(Table::kCommittee, term);
    if (!committee || std::ranges::count(*committee, key) == 0) return false;
  }
  return std::ranges::count(after.next_keys, key) != 0;
}

}  // namespace

HeldTickets load_tickets(const Archive& archive, const Head& head) {
  if (auto stored = archive.load<HeldTickets>(Table::kTickets)) return std::move(*stored);
  HeldTickets blanks;
  for (const PublicKey& key : head.hosted.value_or(std::vector<PublicKey>{})) blanks.push_back({key, kBlankTicket});
  return blanks;
}

void store_tickets(const LocalState& local, Outbox& outbox) {
  outbox.store(write_of(Table::kTickets, {}, local.tickets));
  outbox.store(write_of(Table::kHead, {}, local.head));
}

Write set_tickets_suspended(const Archive& archive, Head& head, bool is_suspended) {
  auto tickets = load_tickets(archive, head);
  for (HeldTicket& held : tickets) held.is_suspended = is_suspended;
  const auto state = archive.load_required<State>(Table::kState, head.epoch, "state");
  head.hosted = keys_that_may_vote(tickets, named_for(tickets, state));
  return write_of(Table::kTickets, {}, tickets);
}

void keep_named_tickets(LocalState& local, Outbox& outbox, const State& state) {
  HeldTickets& tickets = local.tickets;
  const std::map<PublicKey, Ticket> named = named_for(tickets, state);
  if (state.takes_attendance()) note_named_tickets(local, outbox, state, named);
  std::set<std::pair<PublicKey, Ticket>> lately;
  for (const NamedTicket& each : local.lately_named) lately.emplace(each.key, each.ticket);
  // What was drawn for an epoch that a restart has skipped may be in its orphan, on which another record may build.
  const Epoch undecided = state.epoch == Epoch{0} ? state.epoch : local.gaps.before(state.epoch) + 1;
  const std::size_t forgotten = std::erase_if(tickets, [&](const HeldTicket& held) {
    return held.drawn_in < undecided && !is_named(held, named) && !lately.contains({held.key, held.ticket});
  });
  const std::vector<PublicKey> voting = keys_that_may_vote(tickets, named);
  if (std::exchange(local.head.hosted, voting) != voting || forgotten != 0) store_tickets(local, outbox);
}

void hold_tickets(LocalState& local, Outbox& outbox, const std::map<PublicKey, Ticket>& drawn) {
  if (drawn.empty()) return;
  for (const auto& [key, ticket] : drawn) local.tickets.push_back({key, ticket, local.head.epoch});
  outbox.store(write_of(Table::kTickets, {}, local.tickets));
}

void suspend_tickets(LocalState& local, Outbox& outbox, const std::set<PublicKey>& keys) {
  for (HeldTicket& held : local.tickets) held.is_suspended |= keys.contains(held.key);
  std::erase_if(local.head.hosted.value(), [&](const PublicKey& key) { return keys.contains(key); });
  store_tickets(local, outbox);
}

void erase_tickets(LocalState& local, Outbox& outbox) {
  local.tickets.clear();
  local.head.hosted.emplace();
  local.head.quarantine.reset();
  store_tickets(local, outbox);
  outbox.commit(Urgency::kBeforeSends);
}

void suspend_outdated_tickets(LocalState& local, Outbox& outbox, const Context& left, const State& next) {
  if (next.epoch <= local.last_attended + 1) return;
  std::map<PublicKey, Epoch> drawn_in;
  const std::map<PublicKey, Ticket> named = named_for(local.tickets, next);
  for (const HeldTicket& held : local.tickets) {
    if (!held.is_suspended && is_named(held, named)) drawn_in[held.key] = held.drawn_in;
  }
  std::set<PublicKey> outdated;
  for (const Relay& relay : next.roster) {
    const PublicKey& key = relay.entry.key;
    if (!drawn_in.contains(key) || relay.last_report <= std::max(local.last_attended, drawn_in.at(key))) continue;
    // A store that ran a seat would have renewed its ticket, so that report is an outside prober's.
    if (!had_a_seat_throughout(local.archive, key, left, relay.last_report.value())) outdated.insert(key);
  }
  if (outdated.empty()) return;
  outbox.warn(fmt::format(
      "epoch {}: {} of this node's relays reported while it was away, so its disk may be an old image. Their seats "
      "abstain until a block holds a new ticket.",
      next.epoch.value, outdated.size()));
  suspend_tickets(local, outbox, outdated);
}

Epoch last_attended_epoch(const Archive& archive, const Head& head) {
  const bool has_reports = !read_journal(archive, head.epoch).items.held({Kind::kReport}).empty();
  return has_reports || head.epoch == Epoch{0} ? head.epoch : Gaps::of(archive).before(head.epoch);
}

std::set<PublicKey> keys_held_in(const LocalState& local, Epoch epoch) {
  std::map<PublicKey, Ticket> named;
  for (const NamedTicket& each : local.lately_named) {
    if (each.state == epoch) named.emplace(each.key, each.ticket);
  }
  const std::vector<PublicKey> keys = keys_that_may_vote(local.tickets, named);
  return {keys.begin(), keys.end()};
}

std::vector<NamedTicket> load_lately_named(const Archive& archive) {
  return archive.get(kLatelyNamed).transform(decode<std::vector<NamedTicket>>).value_or(std::vector<NamedTicket>{});
}

}  // namespace driftway
