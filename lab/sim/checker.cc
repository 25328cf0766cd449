#include "lab/sim/checker.h"

#include "protocol/epoch/journal.h"

namespace driftway::sim {
namespace {

// Stated apart from Thresholds, so that a mistake there cannot hide here.
bool is_quorum(std::size_t some, std::size_t seats) { return 2 * some > seats + (seats - 1) / 3; }

// Likewise apart from inclusion_of and Bitmap::shared_by, with which a node both builds a block and checks it.
Bitmap named_by_more_than_f(const std::vector<Part>& lists, Bitmap List::* field, std::size_t seats) {
  std::map<std::uint32_t, std::size_t> times_named;
  Bitmap named;
  for (const Part& part : lists) {
    const auto list = body_of<List>(part.bytes);
    for (const std::uint32_t relay : (list.*field).members()) {
      if (++times_named[relay] > (seats - 1) / 3) named.add(relay);
    }
  }
  return named;
}

// A store that has skipped its epoch cannot tell that report from another store's. Only nodes sign short ones.
std::optional<Epoch> last_report_if_a_senders(const ReferenceLog& reference, const PublicKey& key,
                                              const Machine& machine) {
  const Roster roster = machine.disk.load<State>(Table::kState, machine.head().epoch).value().roster;
  const auto relay = std::ranges::find(roster, key, [](const Relay& each) { return each.entry.key; });
  const std::optional<Epoch> last = relay != roster.end() ? relay->last_report : std::nullopt;
  if (!last || !reference[*last].block) return std::nullopt;
  const std::optional<RelayIndex> then = reference[*last].context->relay_with(key);
  if (!then) return std::nullopt;
  const Part& report = *find_part(reference[*last].block->body[Section::kReports], then->value);
  return body_of<Report>(report.bytes).is_short ? std::nullopt : last;
}

bool has_no_ticket_for(const PublicKey& key, const Machine& machine) {
  return named_tickets(machine.disk.load<State>(Table::kState, machine.head().epoch).value(), {key}).empty();
}

// With the suspended ones. A store that is marked as recovered erases them all when it starts.
std::set<Ticket> tickets_on_the_disk(const Machine& machine) {
  std::set<Ticket> tickets;
  if (!machine.disk.get({Table::kHead}) || machine.head().quarantine) return tickets;
  for (const HeldTicket& held :
       machine.disk.load<HeldTickets>(Table::kTickets).value_or(HeldTickets{{{}, kBlankTicket}})) {
    tickets.insert(held.ticket);
  }
  return tickets;
}

std::string name_of(Topic topic) {
  if (topic.kind == Kind::kList) return "list";
  if (topic.kind == Kind::kProposal) return "proposal";
  constexpr std::array kNames{"notarize", "nullify", "finalize"};
  return fmt::format("vote to {} view {}",
                     kNames.at(static_cast<std::size_t>(topic.kind) - static_cast<std::size_t>(Kind::kNotarizeVote)),
                     topic.view.value);
}

}  // namespace

bool are_too_many_without_tickets(std::size_t seats, const Context& context) {
  return !is_quorum(context.keys.size() - seats, context.keys.size());
}

void Checker::on_recovery(const Machine& machine) {
  TicketsOfAHost& tickets = tickets_[machine.host];
  tickets.lost.merge(tickets.drawn);
  tickets.drawn.clear();
  tickets.in_doubt.clear();
  tickets.has_lost_the_blank = true;
  tickets.inherited_in.reset();
  tickets.lost_at = timeline_.now();
  for (const HostedRelay& relay : machine.installation.settings.relays) note_amnesia(relay.key.public_key());
}

void Checker::on_doubt(const Machine& machine) {
  on_recovery(machine);
  tickets_[machine.host].in_doubt = tickets_on_the_disk(machine);
}

void Checker::on_move(const PublicKey& key, const Machine& giver, const Machine& taker) {
  tickets_[giver.host].had_the_blank.try_emplace(key, true);
  tickets_[taker.host].had_the_blank.try_emplace(key, false);
  note_amnesia(key);
}

void Checker::note_amnesia(const PublicKey& key) {
  amnesia_[key] = {
      .has_forgotten = true, .lost_in = reference_.open_epoch(), .excused_through = amnesia_[key].excused_through};
}

void Checker::on_revival(const Machine& machine) {
  TicketsOfAHost& tickets = tickets_[machine.host];
  for (const Ticket ticket : std::exchange(tickets.in_doubt, {})) {
    if (ticket == kBlankTicket) tickets.has_lost_the_blank = false;
    if (tickets.lost.erase(ticket) != 0) tickets.drawn.insert(ticket);
  }
  for (const HostedRelay& relay : machine.installation.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    if (!machine.holds_back(key)) amnesia_[key].lost_in.reset();
  }
}

// Nothing is excused, so a false word shows as an equivocation.
void Checker::on_inheritance(const Machine& machine) {
  TicketsOfAHost& tickets = tickets_[machine.host];
  tickets.drawn.merge(tickets_on_the_disk(machine));
  const Epoch open = tickets.inherited_in.emplace(machine.head().epoch);
  for (const Epoch epoch : {Gaps::of(machine.disk).back_from(open, 1), open}) {
    for (const auto& [key, ticket] : named_tickets(reference_[epoch].context->state, machine.keys())) {
      tickets.drawn.insert(ticket);
      if (ticket != kBlankTicket) continue;
      tickets.has_lost_the_blank = false;
      tickets.had_the_blank[key] = true;
    }
  }
}

void Checker::on_clone(const Machine& original, const Machine& clone) {
  tickets_[clone.host] = tickets_[original.host];
  for (auto& [epoch, signatures] : epochs_) {
    signatures.items_synced[clone.host] = signatures.items_synced[original.host];
    signatures.blocks_synced[clone.host] = signatures.blocks_synced[original.host];
  }
  on_rollback(original);
}

// The image may be from before a recovery or after it, and lacks the tickets that were drawn since.
void Checker::on_rollback(const Machine& machine) {
  TicketsOfAHost& tickets = tickets_[machine.host];
  tickets.lost_at = timeline_.now();
  tickets.drawn.merge(tickets.lost);
  tickets.in_doubt = tickets_on_the_disk(machine);
  std::set<Ticket> on_the_image;
  for (const HeldTicket& held : machine.disk.load<HeldTickets>(Table::kTickets).value_or(HeldTickets{})) {
    if (!held.is_suspended) on_the_image.insert(held.ticket);
  }
  for (const Ticket ticket : std::exchange(tickets.drawn, {}))
    (on_the_image.contains(ticket) ? tickets.drawn : tickets.lost).insert(ticket);
  tickets.has_lost_the_blank = machine.disk.get({Table::kTickets}) ? !on_the_image.contains(kBlankTicket)
                                                                   : machine.head().quarantine.has_value();
  for (const HostedRelay& relay : machine.installation.settings.relays) {
    amnesia_[relay.key.public_key()] = {.has_forgotten = true, .excused_through = reference_.open_epoch() + 1};
  }
}

std::vector<Part> Checker::inbox(Host member, Epoch epoch) const {
  const Signatures& signatures = epochs_.at(epoch);
  return signatures.items_synced.at(member).copy({Kind::kReport}, signatures.listed.at(member));
}

bool Checker::is_own_promise(const Machine& machine, const Items& items, std::uint32_t slot) const {
  const Kind kind = items.topic.kind;
  if (kind != Kind::kList && kind != Kind::kProposal && !items.topic.holds_votes()) return false;
  return machine.hosts(signer_of(items, slot));
}

const PublicKey& Checker::signer_of(const Items& items, std::uint32_t slot) const {
  const Context& context = *reference_[items.epoch].context;
  return context.keys.at(items.topic.kind == Kind::kProposal ? context.leader({slot}).value : slot);
}

void Checker::on_commit(const Machine& honest, std::span<const Write> writes) {
  std::vector<Items> kept;
  for (const Write& write : writes) {
    const Epoch epoch = write.key.epoch;
    if (!write.value || write.key.table != Table::kJournal) continue;
    auto record = decode<JournalRecord>(*write.value);
    if (!std::holds_alternative<Items>(record)) {
      for (const Block& block : read_journal(honest.disk, epoch).blocks) {
        epochs_[epoch].blocks_synced[honest.host].insert(block.header.hash());
      }
      continue;
    }
    const Items& items = kept.emplace_back(std::get<Items>(std::move(record)));
    for (const Part& part : items.parts) epochs_[epoch].items_synced[honest.host].add(items.topic, part);
    if (items.topic.kind == Kind::kReport) last_attended_[honest.host] = epoch;
  }
  note_tickets(honest, writes);
  for (const Items& items : kept) {
    for (const Part& part : items.parts) {
      if (is_own_promise(honest, items, part.slot)) on_signed(honest, items, part);
    }
  }
  if (std::ranges::count(writes, Key{Table::kHead}, &Write::key) != 0) check_keys(honest);
}

// A ticket is the host's own if no store has had it before, or it inherits that of its own lost disk.
void Checker::note_tickets(const Machine& machine, std::span<const Write> writes) {
  for (const Write& write : writes) {
    if (write.key != Key{Table::kTickets}) continue;
    for (const HeldTicket& held : decode<HeldTickets>(write.value.value())) {
      TicketsOfAHost& own = tickets_[machine.host];
      const bool is_inherited = own.inherited_in == held.drawn_in && own.lost.contains(held.ticket);
      if (every_ticket_.insert(held.ticket).second || is_inherited) own.drawn.insert(held.ticket);
    }
  }
}

bool Checker::has_lost_vote(const PublicKey& key, const std::deque<Machine>& everyone) {
  const Context& context = *reference_.open().context;
  const Ticket named = named_tickets(context.state, {key}).at(key);
  const auto has_it = [&](const Machine& machine) { return machine.hosts(key) && holds_ticket(machine, key, named); };
  const bool is_lost = std::ranges::none_of(everyone, has_it);
  if (is_lost) {
    timeline_.note("seat {} has lost its vote, by a fault in epoch {}",
                   std::ranges::find(context.keys, key) - context.keys.begin(),
                   amnesia_[key].lost_in.value_or(Epoch{}).value);
  }
  return is_lost;
}

bool Checker::has_lost_the_pledges(const Bitmap& pledged, const std::deque<Machine>& everyone) {
  const Context& context = *reference_.open().context;
  if (!context.takes_attendance() || context.epoch() == Epoch{0} || !reference_.has(context.epoch() - 1)) return false;
  const Context& last = *reference_[context.epoch() - 1].context;
  const State& state = (last.takes_attendance() ? last : context).state;
  const std::size_t lost =
      std::ranges::count_if((context.electorate.former - pledged).members(), [&](std::uint32_t place) {
        const PublicKey& key = context.electorate.keys[place];
        const std::map<PublicKey, Ticket> named = named_tickets(state, {key});
        const auto hosts = [&](const Machine& machine) { return machine.is_honest() && machine.hosts(key); };
        const auto has_it = [&](const Machine& machine) {
          return hosts(machine) && holds_ticket(machine, key, named.at(key));
        };
        return !named.empty() && std::ranges::any_of(everyone, hosts) && std::ranges::none_of(everyone, has_it);
      });
  return 5 * lost > 2 * context.electorate.former.count();
}

// Wrong clocks can close an epoch before its time, and a key that has moved may have a store on another machine.
bool Checker::lost_its_disk_before_the_close(const Machine& machine) {
  const TicketsOfAHost& tickets = tickets_[machine.host];
  const Time close = reference_.open().closes_at();
  return tickets.had_the_blank.empty() &&
         tickets.lost_at < std::min(close, epochs_[reference_.open_epoch()].first_signed_at.value_or(close));
}

bool Checker::holds_ticket(const Machine& machine, const PublicKey& key, Ticket named) {
  const TicketsOfAHost& tickets = tickets_[machine.host];
  if (named != kBlankTicket) return tickets.drawn.contains(named);
  const auto moved = tickets.had_the_blank.find(key);
  return !tickets.has_lost_the_blank && (moved == tickets.had_the_blank.end() || moved->second);
}

// By the log and the faults, and not by what the node believes.
void Checker::check_ticket_is_held(const Machine& machine, const PublicKey& key, Epoch epoch) {
  const Ticket named = named_tickets(reference_[epoch].context->state, {key}).at(key);
  demand(holds_ticket(machine, key, named),
         "Abstention: node {} signs in epoch {} under a ticket that its store did not draw, or has lost", machine.host,
         epoch.value);
  ++timeline_.counts["check: signatures under tickets"];
}

void Checker::check_keys(const Machine& machine) {
  const bool has_forgotten = std::ranges::any_of(machine.installation.settings.relays, [&](const HostedRelay& relay) {
    return amnesia_[relay.key.public_key()].has_forgotten;
  });
  if (machine.head().skipped) have_skipped_.insert(machine.host);
  for (const PublicKey& key : std::exchange(free_keys_[machine.host], machine.head().hosted.value())) {
    demand(has_forgotten || !machine.holds_back(key) || has_no_ticket_for(key, machine) ||
               (have_skipped_.contains(machine.host) &&
                last_report_if_a_senders(reference_, key, machine) > last_attended_[machine.host]),
           "Abstention: node {} has lost nothing, and yet believes that it has", machine.host);
  }
}

void Checker::on_outcome(const Machine& honest, std::span<const Write> writes, const std::deque<Machine>& everyone) {
  for (const Write& write : writes) {
    if (write.value && write.key.table == Table::kDecision) check_side(honest, write.key.epoch, everyone);
    if (write.value && write.key.table == Table::kBlock) check_final_block(write.key.epoch);
  }
}

void Checker::on_signed(const Machine& machine, const Items& items, const Part& part) {
  const Host node = machine.host;
  const std::uint32_t epoch = items.epoch.value;
  Signatures& signatures = epochs_[items.epoch];
  const PublicKey& key = signer_of(items, part.slot);
  check_ticket_is_held(machine, key, items.epoch);
  if (!signatures.first_signed_at) signatures.first_signed_at = timeline_.now();
  const bool excused = items.epoch <= amnesia_[key].excused_through;
  const auto [first, is_new] = signatures.synced.try_emplace({items.topic, part.slot}, part.bytes);
  demand(first->second == part.bytes || excused, "Equivocation: node {} signed a second {} in epoch {}", node,
         name_of(items.topic), epoch);
  ++timeline_.counts["check: signatures audited"];

  if (items.topic.kind == Kind::kList) {
    const auto list = body_of<List>(part.bytes);
    const Bitmap& reports = list.reports;
    signatures.nonces_in_every_list = signatures.nonces_in_every_list.value_or(list.nonces) & list.nonces;
    demand((reports - signatures.items_synced[node].held({Kind::kReport})).empty(),
           "Sync: node {} listed a report of epoch {} that is not on its disk", node, epoch);
    signatures.listed[node] = reports;
    signatures.ever_listed |= reports;
  }
  if (!items.topic.holds_votes()) return;
  const auto vote = body_of<Vote>(part.bytes);
  signatures.voters[vote].add(part.slot);
  if (is_new && part.slot == items.parts.front().slot) {
    timeline_.note("node {} casts its {} of epoch {} {}", node, name_of(items.topic), epoch,
                   vote.kind == VoteKind::kNullify ? "" : to_hex(vote.block).substr(0, 6));
  }
  if (!signatures.first_vote_at) signatures.first_vote_at = timeline_.now();
  demand(vote.kind == VoteKind::kNullify || signatures.blocks_synced[node].contains(vote.block),
         "Sync: node {} voted in epoch {} for a block that is not on its disk", node, epoch);
  if (vote.kind == VoteKind::kNotarize) check_lock(machine, items.epoch, vote);
  const auto has_certificate = [&](Kind kind) {
    const View rests_on = vote.kind == VoteKind::kFinalize ? vote.view : vote.view - 1;
    return signatures.items_synced[node].held({kind}).has(rests_on.value);
  };
  demand(vote.view == View{0} || has_certificate(Kind::kNotarization) || has_certificate(Kind::kNullification),
         "Sync: node {} voted in epoch {} on a certificate that is not on its disk", node, epoch);
  const auto has = [&](Kind kind) { return signatures.synced.contains({{kind, vote.view}, part.slot}); };
  demand(!has(Kind::kNullifyVote) || !has(Kind::kFinalizeVote) || excused,
         "Equivocation: node {} voted both to nullify and to finalize view {} of epoch {}", node, vote.view.value,
         epoch);
}

// The colluders could complete such a certificate at any time, so it counts as if they had.
void Checker::check_lock(const Machine& machine, Epoch epoch, const Vote& vote) {
  const CommitteeKeys& keys = reference_[epoch].context->keys;
  const std::size_t colluders =
      std::ranges::count_if(keys, [this](const PublicKey& key) { return population_.colludes(key); });
  for (const auto& [earlier, seats] : epochs_[epoch].voters) {
    if (earlier.kind != VoteKind::kFinalize) continue;
    demand(
        earlier.view >= vote.view || earlier.block == vote.block || !is_quorum(seats.count() + colluders, keys.size()),
        "No fork: node {} votes for a second block of epoch {}, though that of view {} may be final", machine.host,
        epoch.value, earlier.view.value);
  }
}

// Colluders count on every side, whether or not they have a machine there.
void Checker::check_side(const Machine& machine, Epoch epoch, const std::deque<Machine>& everyone) {
  const Cut& cut = fabric_.cut();
  if (cut.sides.empty() || cut.one_way || epochs_[epoch].first_vote_at <= cut.since) return;
  const CommitteeKeys& keys = reference_[epoch].context->keys;
  const auto is_on_its_side = [&](const PublicKey& key) {
    return population_.colludes(key) || std::ranges::any_of(everyone, [&](const Machine& other) {
             return cut.side_of(other.host) == cut.side_of(machine.host) && other.hosts(key);
           });
  };
  demand(is_quorum(std::ranges::count_if(keys, is_on_its_side), keys.size()),
         "No fork: node {} finalized epoch {} on a side without a quorum", machine.host, epoch.value);
  ++timeline_.counts["check: decisions during a cut"];
}

void Checker::check_final_block(Epoch epoch) {
  Signatures& signatures = epochs_[epoch];
  if (std::exchange(signatures.block_checked, true)) return;
  const EpochRecord& record = reference_[epoch];
  const Body& body = record.block->body;
  demand((slots_of(body[Section::kReports]) - signatures.ever_listed).empty(),
         "Refused: the block of epoch {} holds a report that no honest member had at the cutoff", epoch.value);
  demand((signatures.nonces_in_every_list.value_or(Bitmap{}) - slots_of(body[Section::kNonces])).empty(),
         "Abstention: the block of epoch {} lacks a nonce that every honest member had at the cutoff", epoch.value);
  const auto named = [&](Bitmap List::* field) {
    return named_by_more_than_f(body[Section::kLists], field, record.context->keys.size());
  };
  demand(slots_of(body[Section::kReports]) == named(&List::reports),
         "Inclusion: the reports in the block of epoch {} are not those that f+1 of its lists name", epoch.value);
  Bitmap due = named(&List::nonces);
  for (const Part& part : body[Section::kNonces]) {
    if (const auto ticket = body_of<Ticket>(part.bytes); ticket == with_rank(ticket, TicketRank::kReclaim))
      due.add(part.slot);
  }
  demand(slots_of(body[Section::kNonces]) == due,
         "Inclusion: the nonces in the block of epoch {} are not those that f+1 of its lists name", epoch.value);
  for (const Part& dealing : body[Section::kDealings]) {
    demand(dealing_is_valid(*record.context, dealing), "Beacon: the block of epoch {} holds a false dealing",
           epoch.value);
  }
  std::set<std::vector<std::uint32_t>> inboxes;
  for (const auto& [node, reports] : signatures.listed) inboxes.insert(reports.members());
  if (inboxes.size() > 1) ++timeline_.counts["seen: epochs whose members' inboxes differed"];
}

void Checker::check_sent_nonce(const Machine& honest, const Items& items, const Part& part) {
  const Context& context = *reference_[items.epoch].context;
  demand(!honest.hosts(signer_of_ticket(context, part.slot)) || every_ticket_.contains(body_of<Ticket>(part.bytes)),
         "Sync: node {} sent a ticket in epoch {} before it was on its disk", honest.host, items.epoch.value);
}

void Checker::on_send(const Machine& honest, const Bytes& message) {
  demand(message.size() <= kLargestMessageBytes, "Bounds: node {} sent a message of {} bytes", honest.host,
         message.size());
  static const std::size_t kItemsTag = Message(Items{}).index();
  const bool has_switched = reference_.open().context->takes_attendance();
  demand(has_switched || message.front() <= Message(ShortOutline{}).index(),
         "Upgrade: node {} sent a message that release 0.4.0 lacks, under version 4", honest.host);
  if (message.front() != kItemsTag) return;
  const auto items = std::get<Items>(decode<Message>(message));
  demand(has_switched || items.topic.kind != Kind::kPledge, "Upgrade: node {} sent a pledge under version 4",
         honest.host);
  for (const Part& part : items.parts) {
    if (items.topic.kind == Kind::kOpening && honest.hosts(reference_[items.epoch].context->keys.at(part.slot))) {
      demand(reference_[items.epoch].decided.has_value(), "Beacon: node {} opened epoch {} before it was final",
             honest.host, items.epoch.value);
    }
    if (items.topic.kind == Kind::kNonce) check_sent_nonce(honest, items, part);
    demand(!is_own_promise(honest, items, part.slot) || epochs_[items.epoch].synced.contains({items.topic, part.slot}),
           "Sync: node {} sent a signature in epoch {} before it was on its disk", honest.host, items.epoch.value);
  }
}

}  // namespace driftway::sim
