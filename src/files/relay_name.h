#pragma once

#include "files/tor_consensus.h"

namespace driftway {

// The ids to try, in order, when a person names a relay. Tor spells a fingerprint in several ways, and the directory
// lists it in one.
inline std::vector<std::string> ids_meant_by(std::string_view name) {
  std::vector<std::string> ids{std::string(name)};
  if (auto fingerprint = tor_fingerprint(name); fingerprint && fingerprint != name)
    ids.push_back(std::move(*fingerprint));
  return ids;
}

}  // namespace driftway
