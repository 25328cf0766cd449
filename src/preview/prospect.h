#pragma once

#include <string_view>

#include "base/numbers.h"
#include "geo/claim.h"

namespace driftway {

// A relay that somebody thinks of running.
struct Prospect {
  static constexpr double kDataCentreLineMs = 0.3;
  static constexpr double kSlowestLineMs = 1000;

  Claim claim;
  Microseconds line{};  // What its access line adds to every round trip.
};

// Both throw Invalid, saying why. With no `country`, it is the one that the point is in. A line is rounded to 0.1 ms.
Claim prospective_claim(std::string_view country, double latitude, double longitude);
Microseconds prospective_line(double milliseconds);

}  // namespace driftway
