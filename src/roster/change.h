#pragma once

#include <span>
#include <variant>

#include "roster/former.h"
#include "roster/listing.h"

namespace driftway {

struct Departure {
  std::string id;
};

// A relay's old key gives its standing to the new key that is enrolling. It signs the new entry.
struct Succession {
  PublicKey old_key;
  Signature signature;

  static Succession by(const SecretKey& key, const Scope& scope, const Entry& successor) {
    return {key.public_key(), key.sign(scope, encode(successor))};
  }
};

// A relay's request to the log. It is signed for one epoch, and again for the next if it is still waiting, so an old
// one cannot be replayed. An enrolment is a join, or a new claim, address or key for an id that is already there.
struct Change {
  std::variant<Enrolment, Departure> request;
  std::optional<Succession> succession;

  const std::string& id() const;
  void check_succession(const Scope& scope) const;  // Throws Invalid.
};

// What members must find in their directories before `change` may enter a block: the hash of its id, key and addresses,
// which its sender cannot vary. Empty if it asks for nothing that the roster does not already vouch for.
std::optional<Digest> listing_needed(const Change& change, const Roster& roster);

// The key that must have signed `change`. Throws Invalid if the change cannot apply to `roster`.
const PublicKey& signer_of(const Change& change, const Roster& roster);

// What differs between versions of the rules.
struct ChangeRules {
  decltype(&driftway::remember) remember = driftway::remember;
  ListingRules listing = ListingRules::current();
  std::size_t most_relays = kMostRelays;
  bool passes_on_earlier_claims = true;  // From version 4 on.
};

// What a block does to the roster, once its close is noted: it applies the checked changes in
// order, and evicts at most `most_evicted` of those that have been unlisted too long. The last relay is never removed.
void change_roster(Roster& roster, FormerRelays& former, std::span<const Change> changes, std::uint32_t most_evicted,
                   const ChangeRules& rules = {});

}  // namespace driftway
