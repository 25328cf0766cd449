// The land that a relay's sightings leave possible.
//
// Each sighting is a disc around its witness. Only a fast answer rules land out, so a relay that adds delay widens its
// region and cannot move it. One disc is never enough, since its witness may lie: a share of the witnesses who would
// usually be able to rule a place out must have done so.
#pragma once

#include <span>
#include <vector>

#include "audit/finding.h"
#include "frozen/locate/locate_sighting.h"
#include "geo/latency_model.h"

namespace driftway {

struct Location {
  std::optional<Estimate> estimate;  // Empty if no believed witness got an answer.
  std::vector<Country> countries;    // As in Finding.
};

bool leaves_possible(std::span<const Country> countries, Country claimed);  // An empty list rules out none.

class RegionFinder {
 public:
  enum class Search : std::uint8_t { kTowns, kTownsAndOutskirts };  // Version 1 of the rule knows only towns.
  explicit RegionFinder(const LatencyModel& model, Search search = Search::kTowns);

  // The countries of the region, and the radius around `estimate` that holds all of it.
  Location around(Position estimate, std::span<const Sighting> sightings) const;

 private:
  Search search_;
  std::vector<std::int16_t> reach_km_by_units_;  // The farthest that an answer so fast can have come from.
  std::vector<std::int16_t> usual_reach_km_by_km_;
};

}  // namespace driftway
