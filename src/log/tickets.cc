#include "log/tickets.h"

namespace driftway {

const PublicKey& key_in_slot(const State& state, std::uint32_t slot) {
  const std::size_t seats = state.committee.size();
  return slot < seats ? state.committee[slot].key : state.roster.at(slot - seats).entry.key;
}

std::optional<std::uint32_t> ticket_slot_of(const Context& context, const PublicKey& key) {
  const auto seat = std::ranges::find(context.keys, key);
  if (seat != context.keys.end()) return static_cast<std::uint32_t>(seat - context.keys.begin());
  const std::optional<RelayIndex> relay = context.relay_with(key);
  return relay ? std::optional(static_cast<std::uint32_t>(context.keys.size()) + relay->value) : std::nullopt;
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

void check_ticket(const Context& context, const Part& part) {
  require(part.slot < ticket_slots(context.state), "the ticket is in no key's slot");
  const PublicKey& key = key_in_slot(context.state, part.slot);
  require(ticket_slot_of(context, key) == part.slot, "the ticket of a seat is in the slot of its relay");
  const auto ticket = decode<Signed<Ticket>>(part.bytes);
  require(ticket.body != kBlankTicket, "the ticket is blank");
  require(ticket.is_by(key, context.scope(Purpose::kNonce)), "the ticket's signature is not its key's");
}

std::vector<Ticket> tickets_after(const Context& context, const Body& body, const State& next) {
  const State& state = context.state;
  std::vector<Ticket> latest = state.tickets;
  latest.resize(ticket_slots(state), kBlankTicket);
  for (const Part& part : body[Section::kNonces]) latest[part.slot] = body_of<Ticket>(part.bytes);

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
