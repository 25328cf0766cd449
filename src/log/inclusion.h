// What a quorum of lists decides. Each result needs f+1 lists behind it, and so at least one honest member:
// a leader can choose which quorum to use, but can neither add to the result nor take from it.
#pragma once

#include <set>
#include <span>

#include "log/parts.h"

namespace driftway {

struct Inclusion {
  Bitmap reports;                // The block holds a report of exactly these relays.
  Bitmap nonces;                 // Likewise.
  std::set<ChangeName> changes;  // It holds one of these for each of their slots, and no other change.
  std::set<Digest> listings;     // In their place, in the old form: it may hold enrolments that need these.
  WallTime cutoff;               // These three are as in the header.
  WallTime closed_at;
  WallTime next_close;
  std::uint32_t directory_size = 0;
  bool previous_was_late = false;

  Bitmap changed_slots() const;
  bool permits(const Context& context, const Part& checked_change) const;
};

// `parts` are a quorum of checked lists.
Inclusion inclusion_of(const Context& context, std::span<const Part> parts);
// Likewise. The relays that fewer than f+1 of them find in their directories.
Bitmap unlisted_by(const Context& context, std::span<const Part> parts);

}  // namespace driftway
