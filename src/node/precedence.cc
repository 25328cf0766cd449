#include "node/precedence.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/cpu_time.h"

namespace driftway {
namespace {

constexpr int kProbeNiceness = -10;
constexpr Nanoseconds kBetweenBudgetChecks = std::chrono::milliseconds{10};

// The kernel's sched_attr, which the C library does not wrap.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t niceness = getpriority(PRIO_PROCESS, 0);
  std::uint32_t priority = 0;
  std::uint64_t turn_ns = 100'000;  // From Linux 6.12, a thread that wakes interrupts those that take longer turns.
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

bool ask_to_run_first(bool first) {
  const auto wanted = first ? SchedulingAttributes{.policy = SCHED_FIFO, .priority = 1} : SchedulingAttributes{};
  return syscall(SYS_sched_setattr, 0, &wanted, 0) == 0;
}

}  // namespace

bool PrecedenceBudget::allows(Nanoseconds passed, Nanoseconds used) {
  saved_ = std::clamp(saved_ + passed / 2 - used, Nanoseconds{}, kMostSaved);
  return allows_ = saved_ > (allows_ ? Nanoseconds{} : kMostSaved / 2);
}

Precedence::Precedence()
    : was_given_(sched_get_priority_max(sched_getscheduler(0)) > 0),
      checked_at_(std::chrono::steady_clock::now()),
      used_(thread_cpu_time()) {
  if (was_given_) return;
  setpriority(PRIO_PROCESS, 0, kProbeNiceness);
  ask_to_run_first(false);  // This stays if the next is refused.
  was_denied_ = !ask_to_run_first(true);
}

void Precedence::keep_to_budget(FineTime now) {
  if (was_given_ || now < checked_at_ + kBetweenBudgetChecks) return;
  const Nanoseconds used = thread_cpu_time();
  const bool first = budget_.allows(now - std::exchange(checked_at_, now), used - std::exchange(used_, used));
  if (std::exchange(runs_first_, first) != first) ask_to_run_first(first);
}

}  // namespace driftway
