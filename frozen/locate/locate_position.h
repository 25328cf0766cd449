// The position that fits a relay's fastest sightings best.
//
// A slow answer proves nothing, so it costs nothing anywhere. An answer costs the more, the faster it is than is
// typical from a position, up to a ceiling that keeps a few lying witnesses from outweighing the rest.
#pragma once

#include <span>
#include <vector>

#include "frozen/locate/locate_sighting.h"
#include "geo/latency_model.h"

namespace driftway {

class PositionEstimator {
 public:
  explicit PositionEstimator(const LatencyModel& model);

  Position estimate(std::span<const Sighting> sightings) const;  // Fastest first. The first was answered.

 private:
  std::vector<std::uint8_t> costs_;  // By time bin, then distance bin.
};

}  // namespace driftway
