#include "cli/common/ending_signals.h"

namespace driftway {

EndingSignals::EndingSignals() : on_closed_pipe_before_(std::signal(SIGPIPE, SIG_IGN)) {
  std::signal(SIGXFSZ, SIG_IGN);
  sigemptyset(&held_);
  for (int each = 1; each <= SIGRTMAX; ++each) {
    struct sigaction action{};
    if (sigaction(each, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) sigaddset(&held_, each);
  }
  // These end nothing, or cannot be held back, or come from an instruction that cannot go on.
  for (const int each : {SIGCHLD, SIGCONT, SIGURG, SIGWINCH, SIGTSTP, SIGTTIN, SIGTTOU, SIGSTOP, SIGKILL, SIGSEGV,
                         SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) {
    sigdelset(&held_, each);
  }
  pthread_sigmask(SIG_BLOCK, &held_, &mask_before_);
}

EndingSignals::~EndingSignals() {
  std::signal(SIGPIPE, on_closed_pipe_before_);
  pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr);
}

int EndingSignals::await(std::chrono::milliseconds patience) const {
  constexpr std::chrono::seconds kSecond{1};
  const timespec pause{.tv_sec = patience / kSecond, .tv_nsec = std::chrono::nanoseconds(patience % kSecond).count()};
  return std::max(0, sigtimedwait(&held_, nullptr, &pause));
}

void EndingSignals::end_by(int signal) const {
  pthread_sigmask(SIG_UNBLOCK, &held_, nullptr);
  raise(signal);
}

std::jthread EndingSignals::watch(std::function<void(int signal)> last_act) const {
  return std::jthread([this, last_act = std::move(last_act)](const std::stop_token& finished) {
    constexpr int kWake = SIGURG;  // It does nothing to a thread that is not waiting for it.
    sigset_t awaited = held_;
    sigaddset(&awaited, kWake);
    pthread_sigmask(SIG_BLOCK, &awaited, nullptr);
    const std::stop_callback wake(finished, [self = pthread_self()] { pthread_kill(self, kWake); });
    int signal = kWake;
    while (signal == kWake && !finished.stop_requested()) sigwait(&awaited, &signal);
    if (signal == kWake) return;
    last_act(signal);  // With all still held, since `timeout` sends its signal twice.
    end_by(signal);
  });
}

}  // namespace driftway
