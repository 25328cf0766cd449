// Before a relaunch: what can be learnt of the old network, apart from the folders that were collected.
#pragma once

#include <filesystem>

#include "protocol/survivors.h"

namespace driftway {

struct SurveyOptions {
  std::vector<std::string> mirrors;      // Besides the nodes of the roster and the directory.
  std::vector<std::string> checkpoints;  // Or clients' states, besides this user's own.
};

// `term` and `relays` are the newest that the folders hold.
OutsideEvidence survey_network(const SurveyOptions& options, const Directory& directory, const Term& term,
                               const std::vector<Entry>& relays);

}  // namespace driftway
