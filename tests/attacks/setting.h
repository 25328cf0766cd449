#pragma once

#include <cstdlib>
#include <string>

namespace driftway::attacks {

// From the environment, which no test changes.
inline std::string setting(const char* name, const char* usual = "") {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : usual;
}

}  // namespace driftway::attacks
