#include "geo/zone_map.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"
#include "geo/islands.h"
#include "geo/places.h"

namespace driftway {
namespace zone_map_test {
namespace {

bool inside(std::string_view code, std::int16_t latitude_tenths, std::int16_t longitude_tenths) {
  return in_country({{code[0], code[1]}, {latitude_tenths, longitude_tenths}});
}

TEST(ZoneMap, IsThePinnedOne) {
  EXPECT_EQ(to_hex(map_digest()), "e78176bf75946d545c6acfb5df0b509c65a0f44ad6132e0fff1bc3b076c948d1");
}

TEST(ZoneMap, HasSmallStates) {
  EXPECT_TRUE(inside("SG", 14, 1038));
  EXPECT_TRUE(inside("LI", 471, 95));
  EXPECT_TRUE(inside("VA", 419, 125));
  EXPECT_TRUE(inside("MC", 437, 74));
  EXPECT_TRUE(inside("GI", 361, -54));
  EXPECT_TRUE(inside("XK", 427, 212));
  EXPECT_TRUE(inside("SC", -46, 555));
  EXPECT_FALSE(inside("LI", 474, 85));   // Zurich.
  EXPECT_FALSE(inside("SG", 31, 1017));  // Kuala Lumpur.
}

TEST(ZoneMap, TakesATerritoryUnderItsOwnCodeOrItsStates) {
  EXPECT_TRUE(inside("HK", 223, 1142) && inside("CN", 223, 1142));
  EXPECT_TRUE(inside("RE", -209, 555) && inside("FR", -209, 555));
  EXPECT_TRUE(inside("GF", 35, -530) && inside("FR", 35, -530));
  EXPECT_TRUE(inside("PR", 185, -661) && inside("US", 185, -661));
  EXPECT_TRUE(inside("GL", 642, -517) && inside("DK", 642, -517));
  EXPECT_FALSE(inside("RE", 489, 23));
  EXPECT_FALSE(inside("HK", 399, 1164));
}

TEST(ZoneMap, ATerritoryCountsUnderItsStateAndNotTheOtherWayRound) {
  EXPECT_TRUE(counts_under({'P', 'R'}, {'U', 'S'}) && counts_under({'P', 'R'}, {'P', 'R'}));
  EXPECT_FALSE(counts_under({'U', 'S'}, {'P', 'R'}) || counts_under({'P', 'R'}, {'G', 'U'}));
  // ISO's 249 codes are the UN's 193 members, AQ, EH, PS, TW and VA, and the territories.
  EXPECT_EQ(std::ranges::count_if(all_countries(), [](Country each) { return state_of(each) != each; }), 51);
  for (const Country country : all_countries()) EXPECT_EQ(state_of(state_of(country)), state_of(country));
}

TEST(ZoneMap, HasTheInhabitedIslandsOffItsCoasts) {
  EXPECT_TRUE(inside("JP", 247, 1247));  // Tarama.
  EXPECT_TRUE(inside("MY", 58, 1030));   // Redang.
  EXPECT_TRUE(inside("JP", 325, 1398));  // Aogashima.
  EXPECT_TRUE(inside("DE", 542, 79));    // Heligoland.
  EXPECT_TRUE(inside("GB", 595, -16));   // Fair Isle.
  EXPECT_TRUE(inside("KR", 341, 1251));  // Gageodo.
  EXPECT_FALSE(inside("MC", 433, 69));   // Nearer to France.
  EXPECT_FALSE(inside("IS", 620, -180));
}

TEST(ZoneMap, CrossesTheAntimeridian) {
  EXPECT_TRUE(inside("FJ", -168, 1800) && inside("FJ", -168, -1800) && inside("FJ", -168, -1799));
  EXPECT_TRUE(inside("RU", 670, 1799) && inside("RU", 670, -1780));
  EXPECT_TRUE(inside("US", 529, 1730));  // Attu.
  EXPECT_TRUE(inside("AQ", -850, 1800) && inside("AQ", -900, 0));
  EXPECT_FALSE(inside("FJ", -168, 0));
  EXPECT_FALSE(inside("RU", 670, -500));
  EXPECT_FALSE(inside("US", 520, 0));
}

TEST(ZoneMap, TellsBordersFromHinterlands) {
  EXPECT_TRUE(inside("FR", 486, 78) && inside("DE", 486, 78));  // Strasbourg and Kehl.
  EXPECT_TRUE(inside("IS", 642, -220));                         // Off Reykjavik.
  EXPECT_TRUE(inside("DZ", 250, 20));                           // Far from any town.
  EXPECT_FALSE(inside("LU", 501, 87));
  EXPECT_FALSE(inside("ZA", -296, 283));  // Lesotho is a hole in it.
  EXPECT_FALSE(inside("GH", 0, 0));
}

TEST(ZoneMap, HasIslandsFarFromOtherLandOrNearerToAnotherCountry) {
  EXPECT_TRUE(inside("CK", -181, -1632) && inside("NZ", -181, -1632));  // Palmerston.
  EXPECT_TRUE(inside("VN", 201, 1077) && inside("VN", 93, 1035));       // Bach Long Vi and Tho Chu.
  EXPECT_TRUE(inside("TW", 264, 1205) && inside("TW", 250, 1195));      // Dongyin and Wuqiu.
  EXPECT_FALSE(inside("CK", -183, -1632));
  EXPECT_FALSE(inside("PF", -181, -1632));
}

// Epochs of rule version 1 must recompute.
TEST(ZoneMap, LeavesThoseIslandsOutOfThePinnedMap) {
  for (const Claim& island : unmapped_islands()) EXPECT_TRUE(is_country(island.country) && !in_pinned_map(island));
}

TEST(ZoneMap, RefusesMalformedClaims) {
  EXPECT_FALSE(inside("UK", 515, -1));
  EXPECT_FALSE(inside("DE", 32767, -32768));
  EXPECT_FALSE(in_country({}));
  EXPECT_EQ(country_name({'N', 'A'}), "Namibia");
  EXPECT_EQ(all_countries().size(), 250);
}

TEST(Places, LieInTheirCountriesAndKeepTheirSpacing) {
  for (const Place& place : places(Spacing::k30Km)) ASSERT_TRUE(in_country({place.country, place.position}));
  const PlaceIndex index(Spacing::k120Km);
  for (const Place& place : places(Spacing::k120Km)) ASSERT_EQ(index.within(point_at(place.position), {119}).size(), 1);
  for (const Place& place : places(Spacing::k30Km)) ASSERT_FALSE(index.within(point_at(place.position), {121}).empty());
}

TEST(Places, IndexAgreesWithAFullSearch) {
  const auto all = places(Spacing::k240Km);
  const PlaceIndex index(Spacing::k240Km);
  std::vector<std::uint32_t> numbers(all.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  Random random({}, "places");
  for (int trial = 0; trial < 300; ++trial) {
    const Point point = point_at(
        {static_cast<std::int16_t>(random.below(1801) - 900), static_cast<std::int16_t>(random.below(3601) - 1800)});
    const auto away = [&](std::uint32_t place) { return chord_squared(point, point_at(all[place].position)); };
    const Kilometres radius{trial * 70};
    EXPECT_EQ(index.nearest(point), std::ranges::min(numbers, {}, away));
    EXPECT_EQ(std::ssize(index.within(point, radius)), std::ranges::count_if(numbers, [&](std::uint32_t place) {
                return away(place) <= chord_squared(radius);
              }));
  }
}

}  // namespace
}  // namespace zone_map_test
}  // namespace driftway
