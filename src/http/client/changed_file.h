#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "http/client/url.h"

namespace driftway {

// Downloads a file whose start names its version. If it starts with `known_start`, this hangs up and returns nothing,
// which works with any server or cache. It receives at most `mbit` Mbit/s, unless that is 0.
// Throws Error, naming the URL, unless the answer is 200, and once `stop` is requested.
std::optional<std::string> download_changed_file(const Url& url, std::string_view known_start, std::uint32_t mbit,
                                                 const std::stop_token& stop);

}  // namespace driftway
