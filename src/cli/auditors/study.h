// What `explain` shares with the commands of studies.
#pragma once

#include <string>
#include <vector>

#include "http/json.h"
#include "roster/upgrade.h"

namespace driftway {

struct StudyOptions {
  std::string roster;
  std::string trusted;
  std::string beacon;
  std::string state;
  std::string model;
  std::vector<std::string> rtts;
  bool any_pairs = false;
  RuleVersion rules = kNewestRules;
  std::string format = "csv";
};

Json explanation_in_study(const StudyOptions& options, const std::string& id);  // It records nothing.

}  // namespace driftway
