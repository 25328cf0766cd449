// Places that the rule's tests name, beside the cities of the made-up network.
#pragma once

#include "tests/rule2/network.h"

namespace driftway::rule3 {

using test::kCities;
using test::kFrankfurt;
using test::kHelsinki;
using test::kJohannesburg;
using test::kMadrid;
using test::kReykjavik;

inline constexpr Claim kAmsterdam = kCities[3];
inline constexpr Claim kBerlin = kCities[4];
inline constexpr Claim kParis = kCities[5];
inline constexpr Claim kLondon = kCities[6];  // 29 to 43 ms from Reykjavik.
inline constexpr Claim kZurich = kCities[7];
inline constexpr Claim kVienna = kCities[8];
inline constexpr Claim kStockholm = kCities[9];
inline constexpr Claim kWarsaw = kCities[11];
inline constexpr Claim kLuxembourg = kCities[13];
inline constexpr Claim kNewYork = kCities[14];
inline constexpr Claim kLosAngeles = kCities[16];
inline constexpr Claim kMontreal = kCities[17];
inline constexpr Claim kSingapore = kCities[18];
inline constexpr Claim kTokyo = kCities[19];

// The network has no relay in these unless a test adds some.
inline constexpr Claim kAkureyri{{'I', 'S'}, {657, -181}};  // 250 km from Reykjavik.
inline constexpr Claim kAthens{{'G', 'R'}, {380, 237}};
inline constexpr Claim kAuckland{{'N', 'Z'}, {-369, 1748}};
inline constexpr Claim kBloemfontein{{'Z', 'A'}, {-291, 262}};  // 370 km from Johannesburg.
inline constexpr Claim kDublin{{'I', 'E'}, {533, -63}};
inline constexpr Claim kFulda{{'D', 'E'}, {506, 97}};  // 90 km from Frankfurt.
inline constexpr Claim kLisbon{{'P', 'T'}, {387, -91}};
inline constexpr Claim kMariental{{'N', 'A'}, {-246, 180}};        // 1,020 km from Johannesburg.
inline constexpr Claim kReykjavikSuburb{{'I', 'S'}, {645, -210}};  // 62 km from Reykjavik.
inline constexpr Claim kSydney{{'A', 'U'}, {-339, 1512}};
inline constexpr Claim kWindhoek{{'N', 'A'}, {-226, 171}};  // 1,170 km from Johannesburg.

}  // namespace driftway::rule3
