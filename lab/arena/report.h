// All the figures by which a rule is judged, in one table.
#pragma once

#include "lab/arena/score.h"

namespace driftway::arena {

struct ReportPlan {
  Case first;  // Its family is not used.
  std::uint32_t seeds = 0;
  std::vector<std::string> parts;
  std::uint32_t jobs = 1;
};

std::vector<std::string> report_parts();

// Prints each row as soon as it is known, and returns every case's score.
std::vector<Score> report(const ReportPlan& plan, const RuleChoice& rule,
                          const std::function<void(std::string_view)>& print);

// Of the measured hosts, as the founders of a network, in its first epoch.
Proportion hosts_verified(const Routes& mesh, Rule& rule);

}  // namespace driftway::arena
