// As their namesakes in cli/auditors/commands.h, for what driftway-audit hands over.
#pragma once

#include "cli/auditors/commands.h"

namespace driftway::past {

void run_recompute(const LogOptions& options);
void run_export(const LogOptions& options);
void run_explain(const ExplainOptions& options);

}  // namespace driftway::past
