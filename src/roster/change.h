#pragma once

#include <span>
#include <variant>

#include "roster/entry.h"

namespace driftway {

struct Departure {
  std::string id;
};

// Changes nothing. It exists to carry a nonce into the log.
struct Presence {
  std::string id;
};

// A relay's request to the log. It is signed for one epoch, and again for the next if it is still waiting, so an old
// one cannot be replayed. An enrolment is a join, or a new claim, address or key for an id that is already there.
struct Change {
  std::variant<Enrolment, Departure, Presence> request;
  Digest nonce;  // Fresh if the node has lost its disk, and otherwise zero.

  const std::string& id() const;
};

// What members must find in their directories before `change` may enter a block: the hash of its id, key and addresses,
// which its sender cannot vary. Empty if it asks for nothing that the roster does not already vouch for.
std::optional<Digest> listing_needed(const Change& change, const Roster& roster);

// The key that must have signed `change`. Throws Invalid if the change cannot apply to `roster`.
const PublicKey& signer_of(const Change& change, const Roster& roster);

// Removes the relays at `evicted`, then applies the changes in order. The last relay is never removed.
Roster changed_roster(Roster roster, const Bitmap& evicted, std::span<const Change> changes);

}  // namespace driftway
