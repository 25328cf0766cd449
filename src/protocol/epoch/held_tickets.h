// The tickets that a store holds, which say for which keys it may vote (log/tickets.h).
//
// A store draws a ticket at random for one key and one epoch, and syncs it before it signs it. It votes for a key only
// while it holds the ticket that the epoch's state names.
//
// Safety. That state is final, and names one ticket for each seat. One store drew it, and records every vote cast under
// it. A new disk or a second node lacks it, a folder that may be a copy suspends it, and a store that may have lost
// votes erases it. So a seat never contradicts itself. spec/tickets.pml checks this.
//
// Each function keeps Head::hosted equal to the keys that may vote in the head's epoch.
#pragma once

#include "log/tickets.h"
#include "protocol/common/local_state.h"
#include "protocol/common/outbox.h"

namespace driftway {

// A store on which no node has run holds the blank ticket of each key in Head::hosted.
HeldTickets load_tickets(const Archive& archive, const Head& head);

// Before a start. Only the operator's word that the folder is no copy ends a suspension.
Write set_tickets_suspended(const Archive& archive, Head& head, bool is_suspended);

void store_tickets(const LocalState& local, Outbox& outbox);  // With the head.

// In the commit that moves the head to `state`, and at each start. Forgets the tickets that are of no more use.
void keep_named_tickets(LocalState& local, Outbox& outbox, const State& state);

// The caller publishes them in the same step, which holds the step's messages back until both are on the disk.
void hold_tickets(LocalState& local, Outbox& outbox, const std::map<PublicKey, Ticket>& drawn);

void suspend_tickets(LocalState& local, Outbox& outbox, const std::set<PublicKey>& keys);
void erase_tickets(LocalState& local, Outbox& outbox);

// In the commit that moves the head from `left` to `next`, by a seal or a skip. A key without a seat renews no ticket,
// so its reports date the store instead: one from an epoch that the store missed shows that it may be an image.
void suspend_outdated_tickets(LocalState& local, Outbox& outbox, const Context& left, const State& next);
Epoch last_attended_epoch(const Archive& archive, const Head& head);  // At a start.

// The keys whose tickets in the state of `epoch` the store holds, and has not suspended. From version 5 on, it can tell
// for its open epoch and for the two before that in the line: a restart may take it back by one.
std::set<PublicKey> keys_held_in(const LocalState& local, Epoch epoch);
std::vector<NamedTicket> load_lately_named(const Archive& archive);

}  // namespace driftway
