#include "preview/prospect.h"

#include <cmath>

#include "base/error.h"
#include "files/claim_csv.h"
#include "geo/places.h"
#include "geo/zone_map.h"

namespace driftway {

Claim prospective_claim(std::string_view country, double latitude, double longitude) {
  if (!country.empty()) {
    const Claim claim = make_claim(country, latitude, longitude);
    if (const auto problem = claim_problem(claim)) throw Invalid("{}", *problem);
    return claim;
  }
  static const PlaceIndex towns(Spacing::k30Km);
  const Position position = make_position(latitude, longitude);
  std::vector<Country> countries = all_countries();
  countries.insert(countries.begin(), places(Spacing::k30Km)[towns.nearest(point_at(position))].country);
  for (const Country each : countries) {
    if (in_country({each, position})) return {each, position};
  }
  throw Invalid("lat {:.1f}, lon {:.1f} is at sea (south and west are negative)", latitude, longitude);
}

Microseconds prospective_line(double milliseconds) {
  if (std::isnan(milliseconds) || milliseconds < 0 || milliseconds > Prospect::kSlowestLineMs) {
    throw Invalid("the line is {} ms, which is not between 0 and {}", milliseconds, Prospect::kSlowestLineMs);
  }
  return Microseconds{100 * std::llround(10 * milliseconds)};
}

}  // namespace driftway
