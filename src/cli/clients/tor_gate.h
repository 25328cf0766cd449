// The way back for a follower whose proxy is the very Tor whose exits it restricts.
//
// A refusal leaves that Tor no exit, and so the follower no mirror. So the refusal also shuts Tor's ports to every
// source address but one, which only the follower uses. Once no stream of another program can be left waiting for a
// circuit, the gate opens: Tor gets its exits back, and stays shut to all others until the list returns.
//
// The gate opens only on what the proxy is seen to do. So it stays shut if the proxy is another, if Tor was not
// reloaded, or if its command line overrides the file.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/address.h"
#include "base/numbers.h"

namespace driftway {

class TorGate {
 public:
  static constexpr const char* kOwnAddress = "127.68.87.1";

  static std::optional<Endpoint> endpoint_of(const std::string& proxy);  // If it is SOCKS, on IPv4's loopback.
  static std::string shutting_lines();                                   // They join a refusal.
  static std::string opening_lines();                                    // They replace it.

  explicit TorGate(const Endpoint& proxy) : proxy_(proxy) {}

  bool is_open() const { return is_open_; }  // Any thread may ask.
  void shut();                               // For when there is a list.

  // Call it often while there is none. It may take two seconds. Throws Error if the proxy keeps the follower out too.
  bool opens(SteadyTime now);

 private:
  Endpoint proxy_;
  SteadyTime next_look_{};
  std::optional<SteadyTime> shut_since_;
  int looks_at_barred_proxy_ = 0;  // In a row.
  std::atomic<bool> is_open_ = false;
};

}  // namespace driftway
