#pragma once

#include <filesystem>
#include <system_error>

#include "base/bytes.h"

namespace driftway {

// Throws Error with the cause in `errno`.
inline void expect(bool succeeded, std::string_view action, const std::filesystem::path& path) {
  if (!succeeded) throw Error("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

}  // namespace driftway
