// The signals that would end `fetch` before it has said what its caller may use.
#pragma once

#include <csignal>
#include <functional>
#include <thread>

namespace driftway {

// Holds them back for as long as it lives, also from threads that start meanwhile. One that is ignored, as under
// nohup, stays so. A write to a closed pipe, or past the limit on a file's size, fails and ends nothing.
class EndingSignals {
 public:
  EndingSignals();
  EndingSignals(const EndingSignals&) = delete;
  EndingSignals& operator=(const EndingSignals&) = delete;
  ~EndingSignals();

  const sigset_t& held() const { return held_; }

  int await(std::chrono::milliseconds patience) const;  // Takes one and returns it, or 0 if none came.
  void end_by(int signal) const;                        // Ends the process as that one would have.

  // Until the thread is destroyed, such a signal runs `last_act` on it, and then ends the process as it would have.
  std::jthread watch(std::function<void(int signal)> last_act) const;

 private:
  sigset_t held_{};
  sigset_t mask_before_{};
  sighandler_t on_closed_pipe_before_;
};

}  // namespace driftway
