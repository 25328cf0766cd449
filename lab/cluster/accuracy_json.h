#pragma once

#include <nlohmann/json.hpp>

#include "lab/world/accuracy.h"

namespace driftway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Proportion, some, of)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Spread, median, percentile_99, worst)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Accuracy, honest_verified, false_accepted, countries_served, true_country_listed,
                                   position_error_km)

}  // namespace driftway
