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

// Whether the claimed point is in the claimed country, or within about 15 km of it. False for any malformed claim.
bool in_country(const Claim& claim);

// Names the borders and places in this program. Country names are not covered, since no verdict reads them.
const Digest& map_digest();

}  // namespace driftway
