#include "config/fleet.h"

#include <algorithm>

#include "base/quoted_text.h"

namespace driftway {

std::string checked_machine_name(std::string_view name) {
  constexpr std::size_t kLongestName = 64;
  const auto is_plain = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  const auto is_allowed = [&](char letter) { return is_plain(letter) || std::string_view(".-_").contains(letter); };
  if (name.empty() || name.size() > kLongestName || !is_plain(name.front()) || !std::ranges::all_of(name, is_allowed)) {
    throw Invalid("machine: {} is not a host name, of up to {} letters, digits, dots, hyphens and underscores",
                  quoted_text(name), kLongestName);
  }
  return std::string(name);
}

std::string add_machine(Machines& machines, const CsvRow& row) {
  std::string name = checked_machine_name(row.text("machine"));
  std::optional<Endpoint>& known = machines[name];
  if (row.optional_text("monitor").empty()) return name;
  try {
    const Endpoint monitor = parse_endpoint(row.optional_text("monitor"));
    require(monitor.port != 0, "the port must not be 0");
    require(known.value_or(monitor) == monitor, "an earlier row gives this machine another");
    known = monitor;
  } catch (const Invalid& cause) {
    throw Invalid("monitor: {}", cause.what());
  }
  return name;
}

}  // namespace driftway
