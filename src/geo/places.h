// Inhabited land, as towns at even spacings.
#pragma once

#include <span>
#include <vector>

#include "geo/claim.h"
#include "geo/sphere.h"

namespace driftway {

struct Place {
  Country country;
  Position position;
  std::uint32_t population = 0;
};

enum class Spacing : std::uint8_t { k960Km, k480Km, k240Km, k120Km, k60Km, k30Km };

// Every town of 1,000 people lies within the spacing of one of these, and from 60 km down, of one in its own country.
// Larger towns are preferred. A wider spacing's places are the first of a narrower one's, so they share indices.
std::span<const Place> places(Spacing spacing);

// Searches the places of one spacing. Results are indices into places().
class PlaceIndex {
 public:
  explicit PlaceIndex(Spacing spacing);
  explicit PlaceIndex(std::span<const Point> points);  // Results are then indices into these.

  std::uint32_t nearest(const Point& point) const;
  std::vector<std::uint32_t> within(const Point& point, Kilometres radius) const;  // In one order on every machine.

 private:
  struct Entry {
    Point point;
    std::uint32_t place;
  };

  static void arrange(std::span<Entry> tree, std::size_t depth);

  // Visits every entry whose squared chord is at most `limit`, and some others. The visitor may lower the limit.
  template <typename Visit>
  static void search(std::span<const Entry> tree, std::size_t depth, const Point& point, const std::int64_t& limit,
                     const Visit& visit);

  std::vector<Entry>
      entries_;  // A k-d tree: the middle entry parts the others by x, those of each half by y, and so on.
};

}  // namespace driftway
