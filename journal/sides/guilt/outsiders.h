// What passes between a side and the witnesses of other towns, summed over the side. One relay has too few far partners
// to be judged by them, but a side has hundreds.
//
// Only the nearest circle of rivals is used. A witness *backs* a relay on a rival if it measured less than the fastest
// time from there.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "audit/sides.h"
#include "audit/vote.h"

namespace driftway::scoring {

inline constexpr std::int64_t kOne = 256;  // Shares, chances and weighted counts are in these parts.

constexpr std::int64_t share_of(std::int64_t percent) { return kOne * percent / 100; }

using Trust = std::vector<std::int64_t>;  // By side, up to kOne.

// From 0 at `none` to kOne at `all`, which may be the lower.
constexpr std::int64_t ramp_between(std::int64_t value, std::int64_t none, std::int64_t all) {
  return std::clamp<std::int64_t>((value - none) * kOne / (all - none), 0, kOne);
}

// Backing given, against what would be expected if the claims were true and the routes ordinary.
struct Backing {
  std::int64_t given = 0;
  std::int64_t expected = 0;

  // Their ratio, with an imaginary `prior` added.
  std::int64_t share(const Backing& prior) const { return kOne * (given + prior.given) / (expected + prior.expected); }
};

using BackingByDirection = std::array<Backing, kDirections>;

// An honest witness cannot back a liar on the rival where the liar is. A colluder does, or the liar gains nothing by
// it.
struct Perjury {
  std::vector<Backing> by_side;                      // What the side gives to convicts, each on its likeliest rival.
  std::map<std::pair<Side, Side>, Backing> by_pair;  // The same, by the side and the convicts' side.
};

class Outsiders {
 public:
  static constexpr Kilometres kNearest{150};

  // The arguments must outlive it.
  Outsiders(const Evidence& evidence, const Voices& entitled, const Sides& sides);

  // By side: what it gets from the trusted beyond a distance.
  std::vector<BackingByDirection> backing(const Trust& trust, Kilometres beyond) const;

  // A convict is a member of a distrusted side whom the trusted place at a rival. Only an unproven founder can be one.
  Perjury perjury(const Trust& trust) const;

 private:
  using Chances = std::array<std::int16_t, kDirections>;  // That the witness backs a true claim.

  struct Report {
    Side witness = 0;
    Offset offset;
    std::int16_t time = 0;  // Scaled.
  };

  struct Placing {
    std::size_t rival = 0;
    std::int64_t log_odds = 0;  // Of that rival against the claim.
  };

  std::span<const Report> reports_on(std::uint32_t relay) const;
  const Chances& chances(const Report& report) const;
  bool backs(const Report& report, std::size_t rival) const;
  Placing place(std::uint32_t relay, const Trust& trust, std::vector<std::int64_t>& trust_by_town) const;

  const Evidence& evidence_;
  const Sides& sides_;
  std::vector<Chances> chances_;      // By offset.
  std::vector<Report> reports_;       // In order of the relay that they are on.
  std::vector<std::uint32_t> first_;  // By relay.
};

}  // namespace driftway::scoring
