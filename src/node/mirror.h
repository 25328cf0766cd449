// What a node keeps in its data folder in order to serve clients.
#pragma once

#include <stop_token>

#include "api/api.h"
#include "config/config.h"
#include "http/server/monthly_cap.h"

namespace driftway {

std::shared_ptr<RefreshFiles> open_refresh_files(const NodeConfig& config);
void keep_refresh_files(const std::stop_token& stop, const ApiSources& sources);  // For a thread of its own.

std::shared_ptr<MonthlyCap> open_monthly_cap(const NodeConfig& config, const Clock& clock);  // Null if none is set.

}  // namespace driftway
