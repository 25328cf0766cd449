#pragma once

#include <sys/types.h>

#include "http/server/request_reader.h"

namespace driftway {

enum class HttpRefusal : std::uint8_t { kBusy, kBusyInBrief, kCapped };

// One response's bytes, on their way into a socket.
class ResponseWriter {
 public:
  static constexpr std::string_view kStart = "HTTP/";  // Of every response.

  ResponseWriter() = default;  // With nothing to send.
  ResponseWriter(HttpResponse response, RequestReader::Style style);

  // It ends the connection. Under overload most answers are refusals, so they have no byte that a client can do
  // without.
  static ResponseWriter refusal(HttpRefusal kind, bool allows_other_origins, RequestReader::Style style);

  std::size_t bytes_left() const { return head_.size() + rest_.size(); }
  bool keeps_alive() const { return keeps_alive_; }

  void skip_start() { head_.erase(0, kStart.size()); }
  ssize_t send(int socket, std::size_t most_bytes);  // Returns as send(2) does.

 private:
  std::string head_;       // What is not yet sent of it,
  std::string_view rest_;  // and of the body.
  std::shared_ptr<const std::string_view> body_;
  std::optional<int> body_file_;
  bool keeps_alive_ = false;
};

}  // namespace driftway
