// Standing that is not in use. It was earned by one id with one key for one claim, and only those get it back.
#pragma once

#include "roster/entry.h"

namespace driftway {

inline constexpr std::uint16_t kEpochsStandingIsKept = 6 * 7 * 24;  // Six weeks of hourly epochs.
// Enough to undo a mistake and a failed correction. The directory bounds the ids, so no operator can crowd others out.
inline constexpr std::size_t kMostFormerRelaysOfAnId = 3;
inline constexpr std::size_t kMostFormerRelays = 1 << 15;

// A relay that left, was evicted, or whose id went to another key or claim.
struct FormerRelay {
  std::string id;
  PublicKey key;
  Addresses addresses;
  Claim claim;
  KeptStanding standing;
  std::uint16_t epochs_away = 0;
};

using FormerRelays = std::vector<FormerRelay>;  // Oldest first.

void remember(FormerRelays& former, const Relay& relay);

// The standing that `key` earned for this id and claim, as it counts at the relay's addresses.
std::optional<KeptStanding> remembered(const FormerRelays& former, const Description& relay, const PublicKey& key);
// Takes that out.
std::optional<KeptStanding> reclaim(FormerRelays& former, const Description& relay, const PublicKey& key);

// Gives `to` all that `from` has under that id. For a claim that both have, `to` keeps its own only if that is a
// witness's.
void pass_on(FormerRelays& former, const std::string& id, const PublicKey& from, const PublicKey& to);

// One epoch passes. Forgets what is too old, and the oldest of too many, for one id or in all.
void age(FormerRelays& former);

}  // namespace driftway
