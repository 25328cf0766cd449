#include "protocol/common/signing_rights.h"

#include "log/report.h"
#include "protocol/common/outbox.h"

namespace driftway {
namespace {

constexpr Key kLatelyNamed{Table::kTickets, {}, 3};
constexpr Key kInheritedIn{Table::kTickets, {}, 4};

bool is_named(const HeldTicket& held, const std::map<PublicKey, Ticket>& named) {
  const auto found = named.find(held.key);
  return found != named.end() && found->second == held.ticket;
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

Ticket echoing(Ticket named, Ticket random) {
  constexpr std::uint64_t kEchoedBits = std::uint64_t{0xffff} << 48;
  return {(named.value & kEchoedBits) | (random.value & ~kEchoedBits)};
}

bool is_a_new_stores(const Context& context, const Part& ticket) {
  const auto drawn = body_of<Ticket>(ticket.bytes);
  const std::uint32_t slot = ticket_slot_of(context, signer_of_ticket(context, ticket.slot)).value();
  return drawn == echoing(context.state.tickets[slot], drawn);
}

bool dates_its_store(const Context& context, const Part& report) {
  const Report head = Report::head_of(report.bytes);
  const bool could_pledge =
      context.takes_attendance() && context.epoch() != Epoch{0} && context.electorate.former.has(report.slot);
  return could_pledge ? head.pledges : head.is_short;
}

std::vector<NamedTicket> load_lately_named(const Archive& archive) {
  return archive.get(kLatelyNamed).transform(decode<std::vector<NamedTicket>>).value_or(std::vector<NamedTicket>{});
}

// A store on which no node has run holds the blank ticket of each key in Head::hosted.
void SigningRights::load() {
  lately_named_ = load_lately_named(archive_);
  inherited_in_ = archive_.get(kInheritedIn).transform(decode<Epoch>);
  if (auto stored = archive_.load<HeldTickets>(Table::kTickets)) {
    tickets_ = std::move(*stored);
    return;
  }
  for (const PublicKey& key : head_.hosted.value_or(std::vector<PublicKey>{})) tickets_.push_back({key, kBlankTicket});
}

std::vector<Write> SigningRights::writes() const {
  return {write_of(Table::kTickets, {}, tickets_), write_of(Table::kHead, {}, head_)};
}

void SigningRights::store(Outbox& outbox) const {
  for (Write& write : writes()) outbox.store(std::move(write));
}

std::map<PublicKey, Ticket> SigningRights::named_in(const State& state) const {
  std::set<PublicKey> keys;
  for (const HeldTicket& held : tickets_) keys.insert(held.key);
  return named_tickets(state, keys);
}

std::vector<PublicKey> SigningRights::keys_that_hold(const std::map<PublicKey, Ticket>& named) const {
  std::set<PublicKey> keys;
  for (const HeldTicket& held : tickets_) {
    if (!held.is_suspended && is_named(held, named)) keys.insert(held.key);
  }
  return {keys.begin(), keys.end()};
}

std::set<PublicKey> SigningRights::keys_held_in(Epoch state) const {
  std::map<PublicKey, Ticket> named;
  for (const NamedTicket& each : lately_named_) {
    if (each.state == state) named.emplace(each.key, each.ticket);
  }
  const std::vector<PublicKey> keys = keys_that_hold(named);
  return {keys.begin(), keys.end()};
}

std::vector<Write> SigningRights::prepare(const Genesis& genesis, Origin origin, const Digest& entropy,
                                          const std::optional<std::set<PublicKey>>& keys) {
  if (origin == Origin::kNew && keys) {
    // Any other key is freed by its enrolment.
    head_.hosted.emplace();
    for (const Relay& founder : genesis.founders) {
      if (keys->contains(founder.entry.key)) head_.hosted->push_back(founder.entry.key);
    }
    std::ranges::sort(*head_.hosted);
  }
  const bool holds_blanks =
      archive_.get({Table::kHead}) && head_.hosted && !head_.quarantine && genesis.first_rules() >= kOldestRules;
  if ((origin == Origin::kDoubted || origin == Origin::kVouched) && (holds_blanks || archive_.get({Table::kTickets}))) {
    load();
    for (HeldTicket& held : tickets_) held.is_suspended = origin == Origin::kDoubted;
    head_.hosted = keys_that_hold(named_in(archive_.load_required<State>(Table::kState, head_.epoch, "state")));
    return writes();
  }
  if (origin == Origin::kDoubted || origin == Origin::kRecovered) {
    head_.quarantine = Quarantine{Random(entropy, "nonce").digest()};
  }
  return {write_of(Table::kHead, {}, head_)};
}

// The word covers this store's own past too, so it keeps what it has drawn: the stalled epoch's block may name that.
// An inherited ticket counts as drawn now, or the old store's last report would outdate it. A node that has skipped
// here lacks the last state, so the same ticket stands in for that state's, and the blank for a key that has just left.
std::vector<Write> SigningRights::inherit(const State& open, const std::set<PublicKey>& keys) {
  load();
  if (std::exchange(head_.quarantine, {})) {
    std::erase_if(tickets_, [&](const HeldTicket& held) { return !keys.contains(held.key); });
  }
  std::map<PublicKey, Ticket> named = named_tickets(open, keys);
  std::erase_if(tickets_, [&](const HeldTicket& held) { return is_named(held, named); });
  for (HeldTicket& held : tickets_) held.is_suspended &= !keys.contains(held.key);
  for (const PublicKey& key : keys)
    tickets_.push_back({key, named.try_emplace(key, kBlankTicket).first->second, open.epoch});

  const Epoch before = gaps_.back_from(open.epoch, 1);
  const std::set<PublicKey> spoke_before = keys_held_in(before);
  for (const auto& [key, ticket] : named) {
    if (spoke_before.contains(key)) continue;
    std::erase_if(lately_named_, [&](const NamedTicket& each) { return each.state == before && each.key == key; });
    lately_named_.push_back({before, key, ticket});
  }
  head_.hosted = keys_that_hold(named_in(open));
  std::vector<Write> all = writes();
  all.push_back({kLatelyNamed, encode(lately_named_)});
  all.push_back({kInheritedIn, encode(open.epoch)});
  return all;
}

void SigningRights::start(Outbox& outbox, const Context& open, const std::vector<HostedRelay>& relays) {
  if (open.is_retired()) {
    // Another store may have drawn the blank tickets in the epochs that this one will skip. Nothing is written before
    // that skip, so that release 0.4.0 can still take the store.
    head_.hosted.emplace();
    return head_.quarantine.reset();
  }
  const bool is_first_start = !archive_.get({Table::kTickets});
  if (is_first_start) {
    // Only a founder can have a seat before a block could give its key a ticket.
    std::set<PublicKey> keys;
    for (const HostedRelay& relay : relays) {
      const PublicKey& key = relay.key.public_key();
      if (head_.hosted ? may_vote_for(key) : open.relay_with(key).has_value()) keys.insert(key);
    }
    head_.hosted.emplace(keys.begin(), keys.end());
  }
  load();
  if (head_.quarantine) return erase(outbox);
  if (!head_.hosted) throw Error("the store is damaged: it holds tickets, and its head names no keys");
  if (is_first_start) store(outbox);
}

// A key without a seat renews no ticket, so its reports date the store instead: one from an epoch that the store missed
// shows that it may be an image. After a skip there is only the roster, which does not say who made the report.
std::set<PublicKey> SigningRights::outdated_keys(const Context& left, const State& next, const Block* block) const {
  if (next.epoch <= last_attended_ + 1) return {};
  std::map<PublicKey, Epoch> drawn_in;
  const std::map<PublicKey, Ticket> named = named_in(next);
  for (const HeldTicket& held : tickets_) {
    if (!held.is_suspended && is_named(held, named)) drawn_in[held.key] = held.drawn_in;
  }
  const auto is_dated = [&](const Relay& relay) {
    if (block == nullptr) return relay.last_report >= left.epoch();
    const std::optional<RelayIndex> index = left.relay_with(relay.entry.key);
    const Part* report = index ? find_part(block->body[Section::kReports], index->value) : nullptr;
    return report != nullptr && dates_its_store(left, *report);
  };
  std::set<PublicKey> outdated;
  for (const Relay& relay : next.roster) {
    const PublicKey& key = relay.entry.key;
    if (!drawn_in.contains(key) || relay.last_report <= std::max(last_attended_, drawn_in.at(key))) continue;
    // A store that ran a seat would have renewed its ticket, so that report is an outside prober's.
    if (is_dated(relay) && !had_a_seat_throughout(archive_, key, left, relay.last_report.value())) outdated.insert(key);
  }
  return outdated;
}

// A key without ranks cannot override what its lost store drew in the stalled epoch. Only this store and the earlier
// ones have held the named ticket, so the word covers any draw but a new store's.
void SigningRights::inherit_renewals(Outbox& outbox, const Context& left, const Block& block) {
  for (const Part& part : block.body[Section::kNonces]) {
    const PublicKey& key = signer_of_ticket(left, part.slot);
    if (!may_vote_for(key) || ticket_slot_of(left, key, TicketRank::kReplacement) || is_a_new_stores(left, part))
      continue;
    const auto ticket = body_of<Ticket>(part.bytes);
    if (std::ranges::count(tickets_, ticket, &HeldTicket::ticket) == 0) tickets_.push_back({key, ticket, left.epoch()});
  }
  store(outbox);
}

void SigningRights::leave(Outbox& outbox, const Context& left, const State& next, const Block* block) {
  if (block != nullptr && inherited_in_ == left.epoch()) inherit_renewals(outbox, left, *block);
  if (const std::set<PublicKey> outdated = outdated_keys(left, next, block); !outdated.empty()) {
    outbox.warn(fmt::format(
        "epoch {}: {} of this node's relays reported while it was away, so its disk may be an old image. Their seats "
        "abstain until a block holds a new ticket.",
        next.epoch.value, outdated.size()));
    suspend(outbox, outdated);
  }
  if (left.is_retired()) store(outbox);
}

// No state before the first of version 5 can be restarted, so whoever holds a ticket in that one speaks at once.
//
// Only the block of the epoch for which a ticket was drawn can name it. So one that is still named has been so in each
// state since, also in those that the node has skipped.
void SigningRights::note_named(Outbox& outbox, const State& state, const std::map<PublicKey, Ticket>& named) {
  const Epoch before = gaps_.back_from(state.epoch, 1);
  const Epoch from = state.participation ? state.epoch : before;
  const Epoch oldest = gaps_.back_from(state.epoch, 2);
  std::vector<NamedTicket> lately = lately_named_;
  std::erase_if(lately, [&](const NamedTicket& each) { return each.state < oldest || each.state >= from; });
  for (const Epoch epoch : {oldest, before, state.epoch}) {
    if (std::ranges::count(lately, epoch, &NamedTicket::state) != 0) continue;
    for (const HeldTicket& held : tickets_) {
      if (is_named(held, named) && (epoch >= from || held.drawn_in < epoch))
        lately.push_back({epoch, held.key, held.ticket});
    }
  }
  if (std::exchange(lately_named_, lately) != lately) outbox.store({kLatelyNamed, encode(lately)});
}

void SigningRights::enter(Outbox& outbox, const State& state) {
  const std::map<PublicKey, Ticket> named = named_in(state);
  if (state.takes_attendance()) note_named(outbox, state, named);
  std::set<std::pair<PublicKey, Ticket>> lately;
  for (const NamedTicket& each : lately_named_) lately.emplace(each.key, each.ticket);
  // What was drawn for an epoch that a restart has skipped may be in its orphan, on which another record may build.
  const Epoch undecided = state.epoch == Epoch{0} ? state.epoch : gaps_.before(state.epoch) + 1;
  const std::size_t forgotten = std::erase_if(tickets_, [&](const HeldTicket& held) {
    return held.drawn_in < undecided && !is_named(held, named) && !lately.contains({held.key, held.ticket});
  });
  const std::vector<PublicKey> voting = keys_that_hold(named);
  if (std::exchange(head_.hosted, voting) != voting || forgotten != 0) store(outbox);
}

void SigningRights::hold(Outbox& outbox, const std::map<PublicKey, Ticket>& drawn) {
  if (drawn.empty()) return;
  for (const auto& [key, ticket] : drawn) tickets_.push_back({key, ticket, head_.epoch});
  outbox.store(write_of(Table::kTickets, {}, tickets_));
}

void SigningRights::suspend(Outbox& outbox, const std::set<PublicKey>& keys) {
  for (HeldTicket& held : tickets_) held.is_suspended |= keys.contains(held.key);
  std::erase_if(head_.hosted.value(), [&](const PublicKey& key) { return keys.contains(key); });
  store(outbox);
}

void SigningRights::erase(Outbox& outbox) {
  tickets_.clear();
  head_.hosted.emplace();
  head_.quarantine.reset();
  store(outbox);
  outbox.commit(Urgency::kBeforeSends);
}

}  // namespace driftway
