#pragma once

#include <cstdint>
#include <stop_token>
#include <string>

#include "http/client/egress.h"

namespace driftway {

inline constexpr std::size_t kWholeFile = SIZE_MAX;

// Hangs up once it has `enough_bytes`, which works with any server or cache. It receives at most `mbit` Mbit/s, unless
// that is 0. Throws Error, naming the URL, if the answer ends and is not 200, and once `stop` is requested.
std::string download_start(const Egress& egress, const Url& url, std::size_t enough_bytes, std::uint32_t mbit,
                           const std::stop_token& stop);

}  // namespace driftway
