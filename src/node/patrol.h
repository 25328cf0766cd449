#pragma once

#include <stop_token>

#include "log/archive.h"

namespace driftway {

// For a thread of its own. At the start and then daily, it reads what leads from each term to the next. Every new
// client needs all of that, and this way a WatchedStore hears of damage before one of them does.
void patrol_handovers(const std::stop_token& stop, const Archive& archive, std::uint32_t term_epochs);

}  // namespace driftway
