#pragma once

#include <filesystem>

namespace driftway {

inline constexpr std::uintmax_t kFullDiskBytes = 10'000'000;  // Free, and too little for an epoch of a large network.

// The machine's memory, or less if a container or a systemd unit has a limit. `root` has /proc and /sys.
std::size_t memory_limit_bytes(const std::filesystem::path& root = "/");
std::size_t swap_bytes();

// A node's peak as it closes an epoch, with no route in use. docs/performance.md has the measurements.
constexpr std::size_t memory_needed_bytes(std::size_t relays) { return (40 << 20) + relays * 6'000; }

// Throws Error if the memory and swap cannot hold such a roster. The kernel would end the node without a word.
void require_memory_for(std::size_t relays, std::size_t bytes = memory_limit_bytes() + swap_bytes());

}  // namespace driftway
