#pragma once

#include <string>

#include "base/bytes.h"

namespace driftway::format1 {

// A verdict's canonical bytes as "csv", "json" or "geojson", with the fields that it had. Throws Invalid.
std::string verdict_as(std::string_view format, ByteView verdict);

}  // namespace driftway::format1
