// The cities of the made-up networks, and other places that the rules' tests name.
#pragma once

#include <array>

#include "geo/claim.h"

namespace driftway {

inline constexpr Claim kFrankfurt{{'D', 'E'}, {501, 87}};
inline constexpr Claim kReykjavik{{'I', 'S'}, {641, -219}};
inline constexpr Claim kMadrid{{'E', 'S'}, {404, -37}};

inline constexpr std::array<Claim, 20> kCities = {{
    kFrankfurt,
    kReykjavik,
    kMadrid,
    {{'N', 'L'}, {524, 49}},
    {{'D', 'E'}, {525, 134}},
    {{'F', 'R'}, {489, 23}},
    {{'G', 'B'}, {515, -1}},
    {{'C', 'H'}, {474, 85}},
    {{'A', 'T'}, {482, 164}},
    {{'S', 'E'}, {593, 181}},
    {{'F', 'I'}, {602, 249}},
    {{'P', 'L'}, {522, 210}},
    {{'R', 'O'}, {444, 261}},
    {{'L', 'U'}, {496, 61}},
    {{'U', 'S'}, {407, -740}},
    {{'U', 'S'}, {390, -775}},
    {{'U', 'S'}, {341, -1182}},
    {{'C', 'A'}, {455, -736}},
    {{'S', 'G'}, {13, 1039}},
    {{'J', 'P'}, {357, 1397}},
}};

inline constexpr Claim kHelsinki = kCities[10];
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
inline constexpr Claim kJohannesburg{{'Z', 'A'}, {-262, 280}};
inline constexpr Claim kLisbon{{'P', 'T'}, {387, -91}};
inline constexpr Claim kMariental{{'N', 'A'}, {-246, 180}};        // 1,020 km from Johannesburg.
inline constexpr Claim kReykjavikSuburb{{'I', 'S'}, {645, -210}};  // 62 km from Reykjavik.
inline constexpr Claim kSeville{{'E', 'S'}, {374, -60}};           // 390 km from Madrid.
inline constexpr Claim kSydney{{'A', 'U'}, {-339, 1512}};
inline constexpr Claim kWindhoek{{'N', 'A'}, {-226, 171}};  // 1,170 km from Johannesburg.

}  // namespace driftway
