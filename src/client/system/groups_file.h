#pragma once

#include <filesystem>

#include "client/groups.h"

namespace driftway::client {

// Adds those of a CSV file with the columns `group` and `countries`. Throws Error, with the line, if a row is wrong or
// repeats a name.
void read_groups(const std::filesystem::path& path, Groups& groups);

}  // namespace driftway::client
