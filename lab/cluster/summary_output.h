#pragma once

#include "lab/cluster/summary.h"

namespace driftway::lab {

std::string epoch_text(const EpochSummary& epoch);
std::string closing_text(const Summary& summary);  // Accuracy, waits and the nodes' costs.
std::string attack_text(const Plan& plan);
std::string outcome_text(const Plan& plan, const Summary& summary);  // Whether the promises held.
void write_summary(const std::filesystem::path& file, const Summary& summary);

}  // namespace driftway::lab
