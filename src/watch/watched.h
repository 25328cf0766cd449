// The relays that an operator asks `watch` to follow.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>

namespace driftway::watch {

using Watched = std::map<std::string, std::string>;  // Each id's machine, which may be empty.

// `fleet` is an inventory (config/fleet.h), or empty. Throws Error at an id that no relay could have.
Watched read_watched(std::span<const std::string> ids, const std::filesystem::path& fleet);

}  // namespace driftway::watch
