// Inhabited land as patches, coarser for a wider search, so that every search meets a few hundred at most.
#pragma once

#include <boost/container/small_vector.hpp>
#include <ranges>
#include <vector>

#include "geo/places.h"

namespace driftway {

class Land {
 public:
  struct Patch {
    Point centre;
    boost::container::small_vector<Country, 4> countries;  // Those with a town in the patch.
  };

  static const Land& for_search(Kilometres radius);

  Kilometres patch_radius() const { return patch_radius_; }  // No town is farther from the centre of its patch.
  auto touching(const Point& centre, Kilometres radius) const {
    return index_.within(centre, radius + patch_radius_.value) |
           std::views::transform([this](std::uint32_t place) -> const Patch& { return patches_[place]; });
  }

  // The patches that a country needs where it has no town: along its borders, and on its unmapped islands. A region
  // that holds one country's towns and another's empty land holds some of the border between them.
  std::vector<const Patch*> outskirts_touching(const Point& centre, Kilometres radius) const;

 private:
  Land(Spacing spacing, Kilometres patch_radius);
  void add_outskirts();

  PlaceIndex index_;
  Kilometres patch_radius_;
  std::vector<Patch> patches_;
  std::vector<Patch> outskirts_;  // From south to north, each of one country.
  PlaceIndex outskirts_index_{std::span<const Point>()};
};

}  // namespace driftway
