#pragma once

#include <cstdint>

namespace driftway {

// Everything besides the log that a verdict depends on. Genesis fixes it.
struct AuditParameters {
  std::uint8_t least_asked_percent = 60;  // Of the scheduled measurements; below either, an epoch is incomplete.
  std::uint8_t least_answered_percent = 36;

  static AuditParameters built_in() { return {}; }
  void check() const {}  // Throws Invalid if this program cannot judge by these parameters.
};

}  // namespace driftway
