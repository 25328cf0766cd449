#include "node/signals.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstring>

namespace driftway {
namespace {

// Returns all that this thread now blocks. Every thread that it starts inherits them.
sigset_t block_signals(std::initializer_list<int> signals) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  for (const int signal : signals) sigaddset(&blocked, signal);
  pthread_sigmask(SIG_SETMASK, &blocked, nullptr);
  return blocked;
}

}  // namespace

void outlive_stray_signals() {
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);  // The write then fails, with a message.
  block_signals({SIGHUP, SIGUSR1, SIGUSR2});                                 // They wait for the listener.
}

SignalListener::SignalListener() {
  outlive_stray_signals();
  thread_ = std::jthread([this, signals = block_signals({SIGTERM, SIGINT})](const std::stop_token& finished) {
    const std::stop_callback wake(finished, [self = pthread_self()] { pthread_kill(self, SIGINT); });
    for (int signal = 0; sigwait(&signals, &signal) == 0 && signal != SIGTERM && signal != SIGINT;) {
      spdlog::info("ignoring signal {} ({}): to change the node's settings, restart it", signal, sigdescr_np(signal));
    }
    stop_.request_stop();
  });
}

}  // namespace driftway
