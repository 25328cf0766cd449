// How the log names the one store that may vote for each key. protocol/epoch/held_tickets.h has the store's side.
//
// A key has one slot: its seat if it has one, and otherwise the number of seats plus its place in the roster. The state
// names a ticket for each slot. That is the last one that a block held for the key, in whichever slot it had then.
#pragma once

#include <set>

#include "log/block.h"

namespace driftway {

inline constexpr Ticket kBlankTicket{};

inline std::size_t ticket_slots(const State& state) { return state.committee.size() + state.roster.size(); }
const PublicKey& key_in_slot(const State& state, std::uint32_t slot);
std::optional<std::uint32_t> ticket_slot_of(const Context& context, const PublicKey& key);

// For those of `keys` that have a slot. A state from before the first block with tickets names the blank one.
std::map<PublicKey, Ticket> named_tickets(const State& state, const std::set<PublicKey>& keys);

// The first ticket of a key that has no slot. The store salts its proof of possession, so no other store has the same.
Ticket ticket_of(const Enrolment& enrolment);

// Throws Invalid unless it is a Signed<Ticket> by the key whose slot it is in.
void check_ticket(const Context& context, const Part& part);

// For `next`, which has its committee and roster. `body` is that of a valid block.
std::vector<Ticket> tickets_after(const Context& context, const Body& body, const State& next);

}  // namespace driftway
