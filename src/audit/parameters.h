#pragma once

#include <cstdint>

#include "base/hash.h"
#include "geo/latency_model.h"

namespace driftway {

// Everything besides the log that a verdict depends on. Genesis fixes it.
struct AuditParameters {
  std::uint8_t least_asked_percent = 60;  // Of the scheduled measurements; below either, an epoch is incomplete.
  std::uint8_t least_answered_percent = 36;

  Digest map = pinned_map();
  LatencyModel model = LatencyModel::built_in();

  std::uint8_t verify_now_percent = 35;  // Shares of the vote against a claim's least excluded far place.
  std::uint8_t verify_pooled_percent = 45;
  std::uint8_t refute_percent = 70;
  std::uint8_t memory_percent = 60;  // The weight of earlier epochs in the pooled share.
  std::uint8_t epochs_to_standing = 3;

  static AuditParameters built_in() { return {}; }
  static Digest pinned_map();  // The map_digest() of a correct build of this release.
  void check() const;          // Throws Invalid if this program cannot judge by these parameters.
  bool operator==(const AuditParameters&) const = default;
};

}  // namespace driftway
