// Downloads from a plain web server. Each receives at most `mbit` Mbit/s, unless that is 0. Each throws Error, naming
// the URL, if the answer ends and is not 200, and once `stop` is requested.
#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>

#include "http/client/egress.h"

namespace driftway {

// Hangs up once it has `enough_bytes`, which works with any server or cache.
std::string download_start(const Egress& egress, const Url& url, std::size_t enough_bytes, std::uint32_t mbit,
                           const std::stop_token& stop);

// `check` is shown what has come of the file before more is added, and may throw Error to end the download.
std::string download_whole(const Egress& egress, const Url& url, std::size_t most_bytes, std::uint32_t mbit,
                           const std::stop_token& stop, const std::function<void(std::string_view)>& check);

}  // namespace driftway
