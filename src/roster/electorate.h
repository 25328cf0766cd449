// Those whose word lets an epoch be decided, or a committee be replaced (log/restart.h).
#pragma once

#include "base/bitmap.h"
#include "base/signing.h"

namespace driftway {

inline constexpr std::uint32_t kQuorumPercent = 60;

// The regulars (attendance.h) of one epoch, and of the one before. The sets hold places among the keys.
//
// A block changes who the regulars are, and some nodes may not have seen the last one. So a *roster quorum* is 60% of
// both sets, and any two quorums of neighbouring epochs share 20% of one of them.
struct Electorate {
  std::vector<PublicKey> keys;  // The whole roster's, and then those of `former` that have since left it.
  Bitmap current;
  Bitmap former;

  bool operator==(const Electorate&) const = default;
  Digest hash() const { return hash_of("electorate", *this); }

  bool has(std::uint32_t relay) const { return current.has(relay) || former.has(relay); }
  std::uint32_t percent_of(const Bitmap& relays) const;  // In the set where they have less, rounded down.
  bool is_quorum(const Bitmap& relays) const { return percent_of(relays) >= kQuorumPercent; }
};

}  // namespace driftway
