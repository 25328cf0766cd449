// A table of markets as a file: one market a row, with the columns country, lat, lon and percent.
#pragma once

#include <filesystem>

#include "audit/markets.h"

namespace driftway {

// The country serves only to catch a slip in the degrees. Throws Error if the table is empty, or fails check_markets.
Markets read_markets(const std::filesystem::path& path);

}  // namespace driftway
