#include "api/memory_limit.h"

#include <sys/sysinfo.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"

namespace driftway {

std::size_t memory_limit_bytes(const std::filesystem::path& root) {
  std::size_t least = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_version_1 = line.contains(":memory:");
    if (!is_version_1 && !line.starts_with("0::")) continue;
    std::filesystem::path group = root / (is_version_1 ? "sys/fs/cgroup/memory" : "sys/fs/cgroup");
    for (const std::filesystem::path& step : std::filesystem::path(line.substr(line.find(":/") + 1))) {
      group /= step.relative_path();
      std::ifstream file(group / (is_version_1 ? "memory.limit_in_bytes" : "memory.max"));
      if (std::size_t limit = 0; file >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

std::size_t swap_bytes() {
  struct sysinfo machine{};
  sysinfo(&machine);
  return machine.totalswap * machine.mem_unit;
}

void require_memory_for(std::size_t relays, std::size_t bytes) {
  if (memory_needed_bytes(relays) <= bytes) return;
  throw Error("a network of {} relays needs {} MB of memory, and this node may use {} MB: give it more", relays,
              memory_needed_bytes(relays) / std::mega::num, bytes / std::mega::num);
}

}  // namespace driftway
