#include "node/sweeper.h"

#include <malloc.h>

#include <ctime>

#include "base/thread_name.h"

#include "node/rest.h"

namespace driftway {

// Each thread has a heap of its own, which would stay as large as it ever was. Trimming them takes milliseconds, so it
// is done only after work.
void sweep_memory(const std::stop_token& stop, const ApiSources& sources) {
  name_this_thread("sweeper");
  constexpr Milliseconds kWhileBusy{200};
  constexpr Milliseconds kWhileIdle{2000};
  constexpr std::clock_t kWorkBetweenTrims = CLOCKS_PER_SEC / 10;
  std::clock_t trimmed_at = 0;
  for (bool is_busy = true; rest(stop, is_busy ? kWhileBusy : kWhileIdle);) {
    const bool has_dropped = sources.accounts->drop_idle(sources.clock.now().steady);
    is_busy = std::clock() - trimmed_at >= kWorkBetweenTrims;
    if (!is_busy && !has_dropped) continue;
    malloc_trim(0);
    trimmed_at = std::clock();
  }
}

}  // namespace driftway
