// A connection to Tor's control port, as Tor's control protocol, version 1, defines it.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/numbers.h"

namespace driftway {

// Every method throws Error if the connection fails, and from then on.
class TorControl {
 public:
  static constexpr std::size_t kLongestCommandBytes = 1'000'000;  // Tor hangs up at 1 MiB. A longer one is not sent.

  // `address` is HOST:PORT, or a socket's path. It logs in with TOR_CONTROL_PASSWD if that is set, and otherwise with
  // Tor's cookie, which TOR_CONTROL_COOKIE_AUTH_FILE names if it is not where Tor says.
  explicit TorControl(const std::string& address);

  std::string order(std::string_view command);  // Returns the answer's lines. Throws Error if Tor refuses.
  std::optional<std::string> attempt(std::string_view command);  // Likewise, but empty if Tor refuses.
  std::optional<std::string> info(std::string_view key);         // Empty if Tor has none.
  std::string option(std::string_view name);                     // Its values, with commas between.

  std::optional<std::string> next_event(Milliseconds patience);  // Its first line.

 private:
  struct Reply {
    std::string status;
    std::string text;
  };

  void log_in();
  Reply ask(std::string_view command);
  Reply next_reply();
  std::string next_line();
  bool receive(Milliseconds patience);
  [[noreturn]] void fail(std::string_view cause);

  Descriptor socket_;
  std::string received_;
  std::size_t taken_ = 0;  // Of those bytes.
  std::deque<std::string> events_;
};

}  // namespace driftway
