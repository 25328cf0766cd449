#pragma once

#include <map>

#include "base/address.h"
#include "base/numbers.h"

namespace driftway::lab {

// What a supervisor reads of GET /v1/status.
struct NodeStatus {
  Epoch epoch;
  std::string stage;
  WallTime closes_at;
  bool has_seat = false;
  bool leads = false;
  std::size_t peers = 0;
  std::size_t reports_held = 0;
  std::map<std::string, std::uint64_t> counters;

  double traffic_bytes() const;
};

std::optional<NodeStatus> fetch_status(const Endpoint& node);  // Empty if it does not answer soon.

}  // namespace driftway::lab
