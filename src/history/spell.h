#pragma once

#include "audit/finding.h"

namespace driftway {

// A run of epochs in which a relay had one status. An incomplete epoch does not break it.
struct Spell {
  enum class Before : std::uint8_t {
    kOtherStatus,
    kNotEnrolled,
    kFirstVerdict,  // It goes back to the network's first.
    kNotKept,       // The node knows nothing of the epoch before, so the run may be longer.
  };

  Status status{};
  Epoch since;
  Before before = Before::kNotKept;
};

struct PastFinding {
  Epoch epoch;
  Status status{};
  Reason reason{};
  std::uint8_t score_percent = 0;
  Basis basis{};
};

}  // namespace driftway
