#pragma once

#include <functional>
#include <map>

#include "log/archive.h"
#include "protocol/common/key_watch.h"
#include "protocol/settings.h"
#include "roster/directory.h"

namespace driftway {

// The changes that are waiting for a block, by id, with the epoch in which this node first saw each.
using ChangeQueue = std::map<std::string, Epoch>;

// What a node carries from one epoch into the next.
struct LocalState {
  const NodeSettings settings;
  const Archive& archive;
  std::shared_ptr<const Directory> directory;
  Head head;
  std::function<Digest()> fresh_entropy;
  std::optional<HeldTickets> tickets;  // Empty until the network's rules have them.
  ChangeQueue waiting_changes;
  std::optional<SteadyTime> caught_up_at;
  Epoch caught_up_in;                        // The last time.
  std::set<Ticket> drawn_since_catching_up;  // In the first epochs.
  Epoch last_attended;                       // In which this store reported, or this run was level before the close.
  std::set<PublicKey> contested;             // The last block gave their tickets to another new store. See TicketGuard.
  KeyWatch key_watch;
  std::string incomplete_because;  // Of the last epoch, if this run sealed it.

  bool may_vote_for(const PublicKey& key) const { return std::ranges::binary_search(head.hosted.value(), key); }
  Digest enrolment_salt() const { return tickets ? fresh_entropy() : quarantine.nonce; }

  // The rest is for past/quarantine.
  QuarantinedKeys quarantine;
  std::vector<QuarantinedKeys> earlier_quarantines;  // Each with the keys that have been in ever since.
  std::vector<PublicKey> suspended_keys;             // In it only because the folder may be a copy.
  std::optional<Epoch> asked_for_release_in;   // An epoch that it skipped, whose block may hold its nonce or enrolment.
  bool awaits_release = false;                 // That block is on its way.
  std::map<PublicKey, Addresses> enrolled_at;  // The node's free keys, in the last epoch that it entered.
  std::vector<Part> requests_before_skip;      // The changes that it signed in the epoch that it is leaving so.
  Epoch last_measured;                         // No later report by a key outside quarantine was made on this node.
};

}  // namespace driftway
