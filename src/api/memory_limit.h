#pragma once

#include <filesystem>

namespace driftway {

// The machine's memory, or less if a container or a systemd unit has a limit. `root` has /proc and /sys.
std::size_t memory_limit_bytes(const std::filesystem::path& root = "/");

}  // namespace driftway
