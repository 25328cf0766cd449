// A verdict for people and their tools. Only the canonical bytes are certified.
#pragma once

#include <string>

#include "log/verdict.h"

namespace driftway {

std::string verdict_as_csv(const Verdict& verdict);
std::string verdict_as_json(const Verdict& verdict);
std::string verdict_as_geojson(const Verdict& verdict);  // A point for each relay, at its claim.

std::string verdict_as(std::string_view format, const Verdict& verdict);  // "csv", "json" or "geojson".

}  // namespace driftway
