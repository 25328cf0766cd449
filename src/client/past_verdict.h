#pragma once

#include "client/client.h"

namespace driftway::client {

// An earlier epoch's verdict, which is for looking back and not for choosing relays: it may have expired. Empty if the
// epoch was sealed as incomplete. `trusted` must be of that epoch's term or an earlier one, and is moved on to it.
// Throws Error unless the source has the verdict, and that committee has sealed it.
std::optional<Verdict> past_verdict(Checkpoint& trusted, Epoch epoch, const Source& source, WallTime now);

}  // namespace driftway::client
