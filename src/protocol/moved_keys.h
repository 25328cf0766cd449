#pragma once

#include "protocol/survivors.h"

namespace driftway {

// Searches all the folders for promises that a key has signed and its own folder has no record of. Such a folder was
// retired, copied or rolled back, and the key voted on without it.
void note_keys_that_moved(Survivors& survivors, const State& newest);

}  // namespace driftway
