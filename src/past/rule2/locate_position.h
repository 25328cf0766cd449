// The position that fits a relay's fastest sightings best.
//
// A slow answer proves nothing, so it costs nothing anywhere. An answer costs the more, the faster it is than is
// typical from a position, up to a ceiling that keeps a few lying witnesses from outweighing the rest.
#pragma once

#include <span>
#include <vector>

#include "geo/latency_model.h"
#include "past/rule2/locate_sighting.h"

namespace driftway::rule2 {

class PositionEstimator {
 public:
  explicit PositionEstimator(const LatencyModel& model);

  Position estimate(std::span<const Sighting> sightings) const;  // Fastest first. The first was answered.

 private:
  std::vector<std::uint8_t> costs_;  // By time bin, then distance bin.
};

}  // namespace driftway::rule2
