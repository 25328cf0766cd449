// How the log names the one store that may vote for each key. protocol/common/signing_rights.h has the store's side.
//
// A key has a slot: its seat if it has one, and otherwise the number of seats plus its place in the roster. The state
// names a ticket for each slot. That is the last one that a block held for the key, in whichever slot it had then.
//
// A slot takes one ticket an epoch, and a seat may lose its disk, and even get it back, after it has filled its own. So
// a seat of this epoch or the next has two more, of higher rank, and the state names the ticket of the highest.
#pragma once

#include <set>

#include "log/block.h"

namespace driftway {

inline constexpr Ticket kBlankTicket{};

// A signed ticket has its rank in its two lowest bits, so that nobody can copy it to another of its key's slots.
enum class TicketRank : std::uint8_t {
  kUsual = 1,
  kReplacement,  // From a store that lacks the named ticket.
  kReclaim,      // From the store that holds it, and has seen a replacement.
};
inline Ticket with_rank(Ticket random, TicketRank rank) {
  return {(random.value & ~std::uint64_t{3}) | std::to_underlying(rank)};
}

// The usual slots, which are those of the state. Each higher rank follows them, with this epoch's seats and then the
// next's.
inline std::size_t ticket_slots(const State& state) { return state.committee.size() + state.roster.size(); }
const PublicKey& key_in_slot(const State& state, std::uint32_t slot);
std::size_t slots_of_every_rank(const Context& context);
const PublicKey& signer_of_ticket(const Context& context, std::uint32_t slot);
std::optional<std::uint32_t> ticket_slot_of(const Context& context, const PublicKey& key,
                                            TicketRank rank = TicketRank::kUsual);

// For those of `keys` that have a slot. A state from before the first block with tickets names the blank one.
std::map<PublicKey, Ticket> named_tickets(const State& state, const std::set<PublicKey>& keys);

// The first ticket of a key that has no slot. The store salts its proof of possession, so no other store has the same.
Ticket ticket_of(const Enrolment& enrolment);

// Those of `slots` that a block may hold though f + 1 lists do not name them. When old disks end a pause, the other
// seats have long since listed the replacements.
Bitmap reclaims_among(const Context& context, const Bitmap& slots);

// Throws Invalid unless it is a Signed<Ticket> by the key whose slot it is in.
void check_ticket(const Context& context, const Part& part);

// For `next`, which has its committee and roster. `body` is that of a valid block.
std::vector<Ticket> tickets_after(const Context& context, const Body& body, const State& next);

}  // namespace driftway
