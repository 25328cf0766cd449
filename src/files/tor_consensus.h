// Reads a Tor consensus, in either flavour ("ns" or "microdesc"), as Tor's directory protocol, version 3, defines it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/numbers.h"
#include "files/tor_signatures.h"

namespace driftway {

inline constexpr std::size_t kLargestConsensusBytes = 64 << 20;  // Tor's has under 4 MB.

struct TorRouter {
  std::string nickname;
  std::string fingerprint;  // 40 hex digits, in capitals.
  Addresses addresses;      // Always IPv4, and the first IPv6 address if it has any.
  std::vector<std::string> flags;
  std::uint32_t bandwidth = 0;  // Its weight, which is about kilobytes a second. 0 if none is given.
  std::uint16_t ipv4_port = 0;  // On which Tor dials it, as is the next.
  std::uint16_t ipv6_port = 0;
};

struct TorConsensus {
  WallTime valid_after;
  WallTime valid_until;
  std::vector<std::string> known_flags;
  std::vector<TorRouter> routers;
  std::vector<std::string> skipped;  // For each router whose lines are malformed: the file, the line and the cause.
  bool is_unchecked = false;         // As a test network's may be.
  // Only of a source that nobody signs, and that may therefore be a part: the routers that it names as not running.
  std::optional<std::vector<std::string>> stopped;
};

// As TorRouter has it, from any of Tor's spellings: in either case, in groups, after a `$`, or before `~NICKNAME` or
// `=NICKNAME`. Empty if it is no fingerprint.
std::optional<std::string> tor_fingerprint(std::string_view text);

// Throws an Error that names the file if it is no consensus, or is cut short, or has a second document after it.
TorConsensus parse_unchecked_tor_consensus(std::string_view text, std::string_view name);

// This also throws unless most of its authorities have signed it. `content` is that of the file at `path`.
TorConsensus parse_tor_consensus(std::string_view content, const std::filesystem::path& path);

}  // namespace driftway
