// The countries, and where each is. A zone is a country.
#pragma once

#include <string_view>
#include <vector>

#include "base/hash.h"
#include "geo/claim.h"

namespace driftway {

// The codes of ISO 3166-1, and XK for Kosovo.
std::vector<Country> all_countries();  // Sorted.
bool is_country(Country country);
std::string_view country_name(Country country);  // In English. Empty if there is no such country.

// The state that administers a dependent territory: US for PR. Any other country is its own state.
Country state_of(Country country);
inline bool counts_under(Country place, Country country) { return place == country || state_of(place) == country; }

// Whether the claimed point is in the claimed country or one of its territories, within about 15 km of it, or at sea
// within about 80 km of it and no nearer to another. False for any malformed claim.
bool in_pinned_map(const Claim& claim);

// The same, or within about 15 km of one of the country's islands that the map lacks.
bool in_country(const Claim& claim);

// Names the borders, territories and places in this program. Country names are not covered, since no verdict reads
// them.
const Digest& map_digest();

}  // namespace driftway
