// What signals do to a node. SIGTERM and SIGINT stop it, and none that its surroundings send by habit ends it.
#pragma once

#include <stop_token>
#include <thread>

namespace driftway {

// Makes the signals of closed terminals, log rotation and failed writes harmless. Call it as early as possible.
void outlive_stray_signals();

// Takes the signals of the whole process while it lives. Make it before any thread that does not block them.
class SignalListener {
 public:
  SignalListener();

  std::stop_token stop() const { return stop_.get_token(); }  // Requested by SIGTERM or SIGINT.

 private:
  std::stop_source stop_;
  std::jthread thread_;
};

}  // namespace driftway
