#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/numbers.h"
#include "http/client/egress.h"

namespace driftway {

class HttpTransfer;

struct Download {
  std::optional<std::string> body;  // Empty after a 404.
  std::string cause;                // Of that 404.
  std::optional<WallTime> date;     // By the server's clock, rounded down to a second.

  const std::string& required() const;  // The body. Throws Error with the cause if there is none.
};

// What to do about a 503 with Retry-After. Whoever has other sources is better off trying them.
enum class WhenBusy : std::uint8_t { kFail, kWait };

// The server asked for a longer wait than the caller allows.
class ServerBusy : public Error {
 public:
  using Error::Error;
};

inline constexpr Seconds kDefaultSourcePatience{20};
inline constexpr std::size_t kLargestAnswerBytes = 128 << 20;  // A state of the largest roster has 85 MB.

// A node or a mirror, over HTTP or HTTPS. It keeps its connection between downloads. For one thread at a time.
class HttpClient {
 public:
  // `base` and `patience` are as in HttpTransfer.
  HttpClient(const Egress& egress, Url base, Milliseconds patience, WhenBusy when_busy = WhenBusy::kFail);

  // Waits out a few answers of 429. Throws Error, naming the URL, for every other outcome than 200 and 404.
  // An error whose stated cause is `lasting_cause` is not waited out, and counts as a 404.
  Download get(std::string_view path, std::string_view lasting_cause = {},
               std::size_t most_bytes = kLargestAnswerBytes);

 private:
  Url base_;
  WhenBusy when_busy_;
  std::shared_ptr<HttpTransfer> transfer_;
};

inline Download download(const Egress& egress, const Url& base, std::string_view path,
                         Milliseconds patience = kDefaultSourcePatience) {
  return HttpClient(egress, base, patience).get(path);
}

}  // namespace driftway
