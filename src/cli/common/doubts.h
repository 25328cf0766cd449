// Addresses and dates that are valid, but can hardly be meant for a real network.
#pragma once

#include "roster/entry.h"

namespace driftway {

class Doubts {
 public:
  void add(std::string doubt) { doubts_.push_back(std::move(doubt)); }
  void check_addresses(std::span<const Description> relays);
  void check_first_close(WallTime first_close);
  void check_standing_before(WallTime before);

  // Tells of each doubt, and then throws Error if there was any, unless `force`.
  void settle(bool force) const;

 private:
  std::vector<std::string> doubts_;
};

inline constexpr const char* kForceHelp = "Go on with an address or a date that looks like a mistake";

}  // namespace driftway
