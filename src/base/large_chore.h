#pragma once

#include <mutex>

namespace driftway {

// Held by a thread while it works on a whole epoch that no vote or seal waits for, as for the history or an
// explanation. Each such chore takes kilobytes a relay, and this keeps their peaks from adding up. The node's own
// work takes it too if it is free, and never waits for it.
inline std::mutex large_chore;

}  // namespace driftway
