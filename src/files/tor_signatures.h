// Checks that most of Tor's directory authorities have signed a consensus, as Tor's directory protocol asks.
//
// An authority is known by the hash of its identity key. That key certifies a signing key for some months, and the
// signing key signs each consensus. Only the hashes are trusted, so the certificates may come from anywhere.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/numbers.h"

namespace driftway {

inline constexpr const char* kTorAuthoritiesVariable = "DRIFTWAY_TOR_AUTHORITIES";
inline constexpr const char* kUncheckedConsensus =
    "the consensus has no public address, and is not checked until DRIFTWAY_TOR_AUTHORITIES names its authorities";

std::filesystem::path tor_certificates_of(const std::filesystem::path& consensus);  // Where Tor keeps them: beside it.

struct SignedConsensus {
  std::string_view covered;     // From its first keyword to the space after the first "directory-signature".
  std::string_view signatures;  // From that keyword to the end.
  WallTime valid_until;
  bool is_private = false;  // No router has a public address, so it is not the public network's.
};

// Throws an Error that names `path`, which is where the consensus was read. A private consensus is a test network's.
// Unless the variable names its authorities, this returns false, and it must decide nothing of a public address.
[[nodiscard]] bool check_tor_signatures(const SignedConsensus& consensus, const std::filesystem::path& path);

}  // namespace driftway
