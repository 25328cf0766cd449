#include "log/tickets.h"

namespace driftway {
namespace {

std::size_t slots_of_a_higher_rank(const Context& context) { return context.keys.size() + context.next_keys.size(); }

}  // namespace

const PublicKey& key_in_slot(const State& state, std::uint32_t slot) {
  const std::size_t seats = state.committee.size();
  return slot < seats ? state.committee[slot].key : state.roster.at(slot - seats).entry.key;
}

std::size_t slots_of_every_rank(const Context& context) {
  return ticket_slots(context.state) + 2 * slots_of_a_higher_rank(context);
}

const PublicKey& signer_of_ticket(const Context& context, std::uint32_t slot) {
  if (slot < ticket_slots(context.state)) return key_in_slot(context.state, slot);
  const std::size_t seat = (slot - ticket_slots(context.state)) % slots_of_a_higher_rank(context);
  return seat < context.keys.size() ? context.keys[seat] : context.next_keys[seat - context.keys.size()];
}

std::optional<std::uint32_t> ticket_slot_of(const Context& context, const PublicKey& key, TicketRank rank) {
  std::size_t first = rank == TicketRank::kUsual ? 0 : ticket_slots(context.state);
  if (rank == TicketRank::kReclaim) first += slots_of_a_higher_rank(context);
  const auto seat = std::ranges::find(context.keys, key);
  if (seat != context.keys.end()) return static_cast<std::uint32_t>(first + (seat - context.keys.begin()));
  first += context.keys.size();
  if (rank == TicketRank::kUsual) {
    return context.relay_with(key).transform(
        [&](RelayIndex relay) { return static_cast<std::uint32_t>(first + relay.value); });
  }
  const auto next_seat = std::ranges::find(context.next_keys, key);
  if (next_seat == context.next_keys.end()) return std::nullopt;
  return static_cast<std::uint32_t>(first + (next_seat - context.next_keys.begin()));
}

std::map<PublicKey, Ticket> named_tickets(const State& state, const std::set<PublicKey>& keys) {
  std::map<PublicKey, Ticket> named;
  for (std::uint32_t slot = 0; slot < ticket_slots(state) && named.size() < keys.size(); ++slot) {
    const PublicKey& key = key_in_slot(state, slot);
    if (keys.contains(key)) named.emplace(key, state.tickets.empty() ? kBlankTicket : state.tickets[slot]);
  }
  return named;
}

Ticket ticket_of(const Enrolment& enrolment) {
  return Reader(hash_of("ticket", enrolment.possession).bytes).get<Ticket>();
}

Bitmap reclaims_among(const Context& context, const Bitmap& slots) {
  Bitmap reclaims;
  for (const std::uint32_t slot : slots.members()) {
    if (slot + slots_of_a_higher_rank(context) >= slots_of_every_rank(context)) reclaims.add(slot);
  }
  return reclaims;
}

void check_ticket(const Context& context, const Part& part) {
  require(part.slot < slots_of_every_rank(context), "the ticket is in no key's slot");
  const PublicKey& key = signer_of_ticket(context, part.slot);
  const auto ticket = decode<Signed<Ticket>>(part.bytes);
  const std::uint64_t rank = ticket.body.value % 4;
  require(rank != 0 && ticket_slot_of(context, key, static_cast<TicketRank>(rank)) == part.slot,
          "the ticket is not in its key's slot for its rank");
  require(ticket.is_by(key, context.scope(Purpose::kNonce)), "the ticket's signature is not its key's");
}

std::vector<Ticket> tickets_after(const Context& context, const Body& body, const State& next) {
  const State& state = context.state;
  std::vector<Ticket> latest = state.tickets;
  latest.resize(ticket_slots(state), kBlankTicket);
  for (const Part& part : body[Section::kNonces]) {  // By slot, and so by rank.
    const bool is_usual = part.slot < latest.size();
    latest[is_usual ? part.slot : ticket_slot_of(context, signer_of_ticket(context, part.slot)).value()] =
        body_of<Ticket>(part.bytes);
  }

  std::map<PublicKey, Ticket> of_seats;
  for (std::size_t seat = 0; seat < context.keys.size(); ++seat) of_seats.emplace(context.keys[seat], latest[seat]);
  std::map<PublicKey, Ticket> of_enrolments;
  for (const Part& part : body[Section::kChanges]) {
    const auto change = body_of<Change>(part.bytes);
    if (const auto* enrolment = std::get_if<Enrolment>(&change.request)) {
      of_enrolments.emplace(enrolment->entry.key, ticket_of(*enrolment));
    }
  }
  // By this epoch's slots, since the block may remove a relay that has been drawn for the next committee.
  std::uint32_t expected = 0;  // The roster keeps its order, which spares nearly every search.
  const auto latest_of = [&](const PublicKey& key) {
    const bool is_expected = expected < state.roster.size() && state.roster[expected].entry.key == key;
    const std::optional<RelayIndex> relay = is_expected ? RelayIndex{expected} : context.relay_with(key);
    if (relay) expected = relay->value + 1;
    if (const auto seat = of_seats.find(key); seat != of_seats.end()) return seat->second;
    return relay ? latest[context.keys.size() + relay->value] : of_enrolments.at(key);
  };

  const std::set<PublicKey> seated(context.next_keys.begin(), context.next_keys.end());
  std::vector<Ticket> tickets;
  tickets.reserve(ticket_slots(next));
  for (const Entry& seat : next.committee) tickets.push_back(latest_of(seat.key));
  for (const Relay& relay : next.roster) {
    tickets.push_back(seated.contains(relay.entry.key) ? kBlankTicket : latest_of(relay.entry.key));
  }
  return tickets;
}

}  // namespace driftway
