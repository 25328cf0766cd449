// An account in plain English. The command and the page both show these sentences.
#pragma once

#include <string>

#include "explain/account.h"

namespace driftway {

struct Words {
  std::vector<std::string> summary;  // The first sentence is the answer.
  std::vector<std::string> advice;   // What the operator can do.
};

// Whether any witness stands behind its `within_km` and `margin`. Rule version 1 gave them to all that it verified.
bool has_proof(const Account& account);

Words words_for(const Account& account);
Words words_for_studied(const Account& account, bool has_claim);  // With no advice: a study has no nodes.
Words words_for_stranger(Epoch epoch, bool admitted);             // For an id or address that the epoch's roster lacks.
Words words_for_shared_address(std::size_t relays);
Words words_for_incomplete(Epoch epoch);

std::string place_of(const Rival& rival);  // "1000 km south-east (Italy)".

}  // namespace driftway
