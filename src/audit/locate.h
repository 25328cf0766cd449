// Where the measurements put each relay. A relay's own claim is not read, and its own reports
// can only make it look farther from a witness.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "audit/audit.h"

namespace driftway {

struct Location {
  std::optional<Estimate> estimate;  // Empty if no believed witness got an answer.
  std::vector<Country> countries;    // As in Finding.
};

// By relay. `heard` is incoming() of the measurements, and `believed` says by relay whose reports to use.
std::vector<Location> locate(const LatencyModel& model, std::span<const Subject> subjects, const Schedule& schedule,
                             const Measurements& heard, const std::vector<bool>& believed);

}  // namespace driftway
