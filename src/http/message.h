// HTTP requests and responses as plain values, so that the routes need no socket.
#pragma once

#include <any>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/address.h"
#include "base/error.h"

namespace driftway {

// Neither end gives up on a download that keeps to this. A crowded node gives each client more.
inline constexpr std::int64_t kSlowestBytesASecond = 2000;
inline constexpr std::chrono::seconds kBusyRetryAfter{5};  // Also if a 429 names no time.

enum class HttpStatus : std::uint16_t {
  kOk = 200,
  kAccepted = 202,
  kNotModified = 304,
  kBadRequest = 400,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kTooLarge = 413,
  kMisdirected = 421,
  kTooManyRequests = 429,
  kHeadersTooLarge = 431,
  kInternalError = 500,
  kUnavailable = 503,
};

// See server/client_address.h. Empty where one address is many clients, as for a proxy on loopback.
using Requester = std::optional<IpAddress>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;
  std::string if_none_match;
  std::string body;
  std::string host;  // The Host header. Empty if there is none.
  Requester client;

  // For a handler that cannot answer yet. Any thread may call `wake`, at any later time, to have it asked again. What
  // it leaves in `pending` lasts until the request is answered, times out or is given up by its client.
  std::function<void()> wake = [] {};
  mutable std::any pending;
};

// Kept as they are sent, so that a cached response is cheap to copy and to send. Names are case-sensitive.
class HttpHeaders {
 public:
  void set(std::string_view name, std::string_view value);  // Throws Error if the value has a line break.
  std::string_view get(std::string_view name) const;        // Empty if there is none.
  const std::string& lines() const { return lines_; }

 private:
  std::string lines_;
};

// The answer to HEAD has its body too. The server sends only its length.
struct HttpResponse {
  HttpStatus status = HttpStatus::kOk;
  HttpHeaders headers;
  std::shared_ptr<const std::string_view> body;  // Never null. It owns what it views, and responses may share it.
  std::optional<int> body_file;                  // A descriptor with the same bytes, open for as long as `body` lives.
  bool allows_other_origins = false;             // Any site's page may read it, with all its headers (CORS).
  bool is_refused_tersely = false;  // If the line is busy. Only where all who ask know what a bare 429 means.
};

// What a route throws in order to answer with an error. `field` is the part of the request that is at fault.
class HttpError : public Error {
 public:
  template <typename... Arguments>
  HttpError(HttpStatus its_status, const char* its_field, fmt::format_string<Arguments...> format,
            Arguments&&... arguments)
      : Error(format, std::forward<Arguments>(arguments)...), status(its_status), field(its_field) {}

  HttpStatus status;
  const char* field;
  int retry_after_s = 1;  // For 429 and 503.
};

inline constexpr const char* kBinaryType = "application/octet-stream";
inline constexpr const char* kJsonType = "application/json";

HttpResponse response_of(const char* content_type, std::string body, HttpStatus status = HttpStatus::kOk);
HttpResponse response_of(const HttpError& error);
HttpResponse preflight_response();  // To the OPTIONS by which a browser asks whether a page may send its own headers.

}  // namespace driftway
