#pragma once

#include <optional>
#include <string>

#include "base/numbers.h"

namespace driftway {

struct Download {
  std::optional<std::string> body;  // Empty after a 404.
  std::string cause;                // Of that 404.
  std::optional<WallTime> date;     // By the server's clock, rounded down to a second.

  const std::string& required() const;  // The body. Throws Error with the cause if there is none.
};

// GET from a node or a mirror, over HTTP or HTTPS. `base` is a URL or HOST:PORT. It waits out a few answers of 429.
// Throws Error, naming the URL, for every other outcome than 200 and 404.
Download download(std::string_view base, std::string_view path, Milliseconds longest = Seconds{600});

}  // namespace driftway
