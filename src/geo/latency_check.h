// Holds measured round trips against physics, before anything is concluded from them.
#pragma once

#include <span>
#include <vector>

#include "base/error.h"
#include "geo/claim.h"
#include "geo/latency_model.h"

namespace driftway {

struct LatencySample {
  std::uint32_t from = 0;  // An index into the hosts, as is `to`.
  std::uint32_t to = 0;
  Microseconds time{};
};

// A host whose stated position would need signals faster than light in fibre.
struct SuspectHost {
  std::uint32_t host = 0;
  std::uint32_t impossible_samples = 0;  // With hosts that come later in the list, or are not in it.
};

// Too many times beat light. Of the signs of a wrong unit, false positions alone can also give this one.
class BeatsLight : public Error {
 public:
  using Error::Error;
};

// Returns the few hosts, worst first, without which no sample is impossible. A host's samples of itself are ignored.
// Throws Error if most hosts report times that wrong positions cannot explain, as when they are in another unit.
std::vector<SuspectHost> check_samples(std::span<const Position> hosts, std::span<const LatencySample> samples);

}  // namespace driftway
