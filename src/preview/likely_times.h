// The round trips that a host would have, taken from those that relays near it have.
//
// A round trip is a route and the access line at each end. Routes differ far more than distance explains, since an
// island or a badly connected country is slow for everyone there. So a route is borrowed from the measured pair that
// is most like it. Only verified relays lend theirs, as the others may be anywhere.
#pragma once

#include <unordered_map>

#include "base/random.h"
#include "geo/sphere.h"
#include "preview/judged_epoch.h"

namespace driftway {

// The epoch must outlive it.
class LikelyTimes {
 public:
  LikelyTimes(const JudgedEpoch& epoch, Position place, Microseconds line);

  // Each trial has the provider of another relay nearby.
  Microseconds to(std::uint32_t partner, std::size_t trial, Random& random);

 private:
  std::optional<Microseconds> measured(std::uint32_t relay, std::uint32_t entry) const;
  Microseconds line_of(std::uint32_t relay);

  const JudgedEpoch& epoch_;
  Point place_;
  Microseconds line_;
  std::vector<Point> points_;  // By relay.
  std::vector<std::uint32_t> lenders_;
  std::unordered_map<std::uint32_t, Microseconds> lines_;
};

}  // namespace driftway
