#pragma once

#include "explain/account.h"
#include "http/json.h"

namespace driftway {

// The fields of an explanation that follow its finding.
Json evidence_json(const Account& account, const LatencyModel& model);

}  // namespace driftway
