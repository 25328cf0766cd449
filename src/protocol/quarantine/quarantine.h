// Which of a node's keys may have cast votes that its store lacks.
//
// Head::hosted has the keys whose votes are all in the store. Every other key of the node is in quarantine: one that
// was added to the settings, whether or not the log knows it, one that has signed elsewhere, and all of them after a
// lost disk. The node draws a nonce after the last of them came in. A final block that holds the nonce was made later
// still, so the old disk never saw the next epoch open, and the key is free from that epoch on. An enrolment is salted
// with the nonce and frees its key likewise, so a new key is free before it can have a seat. An earlier nonce may still
// be on its way, and frees the keys that have been in since it was drawn.
//
// The nonce must be in the key's own slot if it has one, and another node's nonce there puts the key back into
// quarantine. A key without a slot goes by all of the node's: a sign of another node in any of them holds it back. So
// once two nodes with one key have noticed each other, only one of them is free in any epoch.
//
// A folder that may be a copy is taken for one, and all its keys go into quarantine. But the stamp can be wrong, and on
// many nodes at once. So the keys that were free are noted as suspended until the log has freed them, and the
// operator's word that the folder is the only one revives them.
//
// quarantine_guard.h says what a seat may do meanwhile. Under rules with tickets, held_tickets.h replaces both.
#pragma once

#include "protocol/quarantine/door.h"

namespace driftway {

inline constexpr Key kAskedForReleaseIn{Table::kQuarantine, {}, 2};

inline bool is_in_quarantine(const LocalState& local, const PublicKey& key) { return !local.may_vote_for(key); }

// Does nothing to those that are in it already. Holds back the step's messages until it is on the disk.
void begin_quarantine(LocalState& local, Outbox& outbox, std::span<const PublicKey> keys);

// Whoever has run one of the node's other keys may have freed these through its slot.
std::vector<PublicKey> free_keys_without_slots(const LocalState& local, const Context& context);

// At each start, with the state that the store ends in.
void quarantine_new_keys(LocalState& local, Outbox& outbox, const Context& context);

// As the node enters an epoch, which it may have skipped to. Finds the keys that reported, or took another address,
// while it was away.
void quarantine_keys_that_reported_elsewhere(LocalState& local, Outbox& outbox, const Context& context);

// The skipped blocks may have freed any key on another node, so this holds them all back. A skip into tickets suspends
// them instead, unless they lack a slot or are in arrears at either end.
void quarantine_keys_that_a_skip_hides(LocalState& local, Outbox& outbox, const Context& left, const Context& reached);

// Once another node has asked for a key's release, no skipped block may free it here.
void give_up_missed_release(LocalState& local, Outbox& outbox);

// Those that the final block frees on another node, without a nonce.
std::vector<PublicKey> keys_enrolled_elsewhere(const LocalState& local, const Context& context, const Body& body);

// As the node leaves the block's epoch, or finds the block after it has skipped to `newest`. A key that has run
// elsewhere in between, or was or is in arrears, or is no longer in the roster, stays in quarantine.
void end_quarantine_if_served(LocalState& local, Outbox& outbox, const State& its_state, const Block& final_block,
                              const State& newest);

void forget_quarantine(LocalState& local, Outbox& outbox);  // Once tickets have taken its place.

}  // namespace driftway
