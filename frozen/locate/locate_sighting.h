#pragma once

#include <cstdint>

#include "audit/round_trip.h"
#include "geo/sphere.h"

namespace driftway {

// What one believed witness measured of a relay.
struct Sighting {
  static constexpr std::int32_t kFullVoice = 256;

  Point point;  // The witness's claim.
  RoundTrip time;
  std::uint16_t voice = 0;  // Less for each other witness in the same town, since they share their routes.
};

}  // namespace driftway
