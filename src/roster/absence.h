// Which regulars (attendance.h) are away. Nobody reports in the epoch after a stall, so that goes by what the others
// did.
#pragma once

#include "base/bitmap.h"
#include "roster/entry.h"

namespace driftway {

// The last close since which half of the regulars have reported. Empty if they never have. Colluders are too few to
// move it.
std::optional<Epoch> last_attended_close(const Bitmap& regulars, const Roster& roster);

// Those who endorse no restart from this state, and whose pledges the next epoch therefore does not need
// (protocol/epoch/promises.h). They are the longest silent of those who missed that close, once those are over 30% of
// the places, and at most 10%. So after a large loss the log bears a further one, and still needs half of the regulars.
Bitmap excused_regulars(const Bitmap& regulars, const Roster& roster);

}  // namespace driftway
