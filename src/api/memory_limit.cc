#include "api/memory_limit.h"

#include <unistd.h>

#include <fstream>

namespace driftway {

std::size_t memory_limit_bytes(const std::filesystem::path& root) {
  std::size_t least = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream groups(root / "proc/self/cgroup");
  constexpr std::string_view kUnified = "0::";
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with(kUnified)) continue;
    std::filesystem::path group = root / "sys/fs/cgroup";
    for (const std::filesystem::path& step : std::filesystem::path(line.substr(kUnified.size()))) {
      group /= step.relative_path();
      if (std::size_t limit = 0; std::ifstream(group / "memory.max") >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

}  // namespace driftway
