// All nodes compute the same large things from the same inputs, and tens of thousands fit on one machine only if they
// share them. So the linker diverts those functions to ones that compute each result once, and charge every caller the
// processor time that it took. What no node reads again, such as the next state, is handed out empty.
#pragma once

#include "bench/close/eve.h"

namespace driftway::bench {

void share_work(const Eve& eve, const Plan& plan);  // Before any node starts.

// This thread's processor time, and what it has been charged.
Nanoseconds work_so_far();

}  // namespace driftway::bench
