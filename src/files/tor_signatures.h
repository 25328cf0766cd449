// Checks that most of Tor's directory authorities have signed a consensus, as Tor's directory protocol, version 3,
// asks.
//
// An authority is known by the hash of its identity key. That key certifies a signing key for some months, and the
// signing key signs each consensus. Only the hashes are trusted, so the certificates may come from anywhere.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/numbers.h"

namespace driftway {

std::filesystem::path tor_certificates_of(const std::filesystem::path& consensus);  // Where Tor keeps them: beside it.

struct SignedConsensus {
  std::string_view covered;     // From its first keyword to the space after the first "directory-signature".
  std::string_view signatures;  // From that keyword to the end.
  WallTime valid_after;
};

// The authorities are those of the public Tor network, or those of the variable DRIFTWAY_TOR_AUTHORITIES.
// Throws an Error that names `path`, which is where the consensus was read.
void check_tor_signatures(const SignedConsensus& consensus, const std::filesystem::path& path);

}  // namespace driftway
