// Which regulars (attendance.h) are away. Nobody reports in the epoch after a stall, so that goes by what the others
// did.
#pragma once

#include "base/bitmap.h"
#include "roster/entry.h"

namespace driftway {

// The last close since which half of the regulars have reported. Empty if they never have. Colluders are too few to
// move it.
std::optional<Epoch> last_attended_close(const Bitmap& regulars, const Roster& roster);

// How a state shares out the regulars who missed that close (protocol/epoch/promises.h). The longest silent are *away*,
// up to 40% of the places. Any beyond 30% make as many *excused*, again the longest silent, who count for the next
// epoch's gate without a pledge. So after a large loss the log bears a further one, and still needs half of the
// regulars.
struct Absence {
  Bitmap regulars;
  Bitmap away;
  Bitmap excused;

  static Absence among(const Bitmap& regulars, const Roster& roster);

  // The pledgers, or else the excused and those pledgers who are not away.
  Bitmap counted_at_the_gate(const Bitmap& pledgers) const;

  // The excused may sign a record only once the endorsers who are not away would be a quorum with the others who are.
  // Too few are then left for a gate that counts the excused.
  Bitmap signers_among(const Bitmap& willing) const;
};

}  // namespace driftway
