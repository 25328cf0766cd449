#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/address.h"
#include "base/numbers.h"
#include "http/message.h"
#include "http/server/monthly_cap.h"
#include "net/connection_limits.h"

namespace driftway {

struct HttpLimits {
  ConnectionLimits connections{.most = 1024, .most_per_source = 32};
  std::uint32_t header_bytes = 8 << 10;
  std::size_t body_bytes = 16 << 10;
  Milliseconds request_timeout{15'000};    // From the last response until the next request is whole.
  Milliseconds response_timeout{120'000};  // Behind kSlowestBytesASecond, not counting waits for the rate below.
  Milliseconds answer_timeout{120'000};    // For a handler that is not ready.
  // For all clients together, or 0 for no limit. Those on loopback are exempt if `connections` exempts them.
  std::uint64_t bytes_per_second = 0;
  std::shared_ptr<MonthlyCap> cap;  // If any. The same clients are exempt.
};

// Serves HTTP/1.1 on a thread of its own, from construction to destruction.
class HttpServer {
 public:
  // Called on that thread. Must not throw. If it returns nothing, it is called again after the request's `wake`,
  // and perhaps before.
  using Handler = std::function<std::optional<HttpResponse>(const HttpRequest&)>;

  // Throws Error if it cannot listen.
  HttpServer(const std::vector<Endpoint>& listen, Handler handler, HttpLimits limits = {});
  ~HttpServer();

  std::map<std::string, std::uint64_t> counters() const;  // Since the start. For any thread.

 private:
  struct Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace driftway
