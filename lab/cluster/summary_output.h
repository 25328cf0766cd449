#pragma once

#include "lab/cluster/summary.h"

namespace driftway::lab {

std::string epoch_text(const EpochSummary& epoch);
std::string closing_text(const Plan& plan, const Summary& summary);  // The nodes' costs, and whether the promises held.
void write_summary(const std::filesystem::path& file, const Summary& summary);

}  // namespace driftway::lab
