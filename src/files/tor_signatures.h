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

std::filesystem::path tor_certificates_of(const std::filesystem::path& consensus);  // Where Tor keeps them: beside it.

struct SignedConsensus {
  std::string_view covered;     // From its first keyword to the space after the first "directory-signature".
  std::string_view signatures;  // From that keyword to the end.
  WallTime valid_until;
  bool is_private = false;  // No router has a public address, so it is not the public network's.
};

// Only a private network's consensus can have the last two, and it then says nothing of a relay on the Internet.
enum class TorSigners : std::uint8_t {
  kKnown,        // The authorities of the variable, or else those of the public network.
  kOfItsFolder,  // Those whose certificates are beside it.
  kUnchecked,    // It has no certificates, and is only for printing.
};
enum class TorUse : std::uint8_t { kActing, kPrinting };

// Throws an Error that names `path`, which is where the consensus was read.
TorSigners check_tor_signatures(const SignedConsensus& consensus, const std::filesystem::path& path, TorUse use);

}  // namespace driftway
