#include "lab/world/geography.h"

#include <algorithm>
#include <map>

#include "geo/places.h"
#include "geo/zone_map.h"

namespace driftway {
namespace {

constexpr double kRelaysInPercent = 78;  // In the consensus, as are the next two.
constexpr double kRelaysInSuburb = 60;
constexpr double kScatteredSizeTail = 0.6;  // Of its small sites, most have one relay, and one in 14 five or more.
constexpr double kSuburbDegrees = 0.2;

struct Hub {
  Position position;
  int percent = 0;  // Of its country's relays.
};

struct CountryShare {
  std::string_view country;
  double percent = 0;  // Of all relays.
  std::vector<Hub> hubs;
};

// Rounded from a Tor consensus of 2024, as located by the SaTor study (github.com/Reecoach/SaTor).
std::vector<CountryShare> country_shares() {
  // clang-format off
  return {
      {"DE", 24.4, {{{525, 134}, 25}, {{501, 87}, 16}, {{490, 84}, 14}, {{495, 111}, 10}, {{505, 124}, 8},
                    {{512, 68}, 8}}},
      {"US", 16.3, {{{407, -740}, 16}, {{390, -775}, 12}, {{375, -1220}, 7}, {{476, -1223}, 5}, {{341, -1182}, 4},
                    {{298, -954}, 3}, {{334, -1121}, 3}, {{258, -802}, 3}, {{419, -876}, 3}}},
      {"NL", 10.5, {{{524, 49}, 85}}},     {"PL", 6.2, {{{522, 210}, 90}}},
      {"FR", 5.4, {{{489, 24}, 50}, {{507, 32}, 20}, {{486, 77}, 8}}},
      {"GB", 3.3, {{{515, -1}, 75}}},      {"FI", 2.8, {{{602, 249}, 95}}},
      {"AT", 2.7, {{{482, 164}, 70}, {{483, 143}, 25}}},
      {"CA", 2.5, {{{455, -736}, 55}, {{437, -794}, 20}}},
      {"SE", 2.5, {{{593, 181}, 70}}},     {"CH", 2.0, {{{474, 85}, 70}}},      {"LU", 1.9, {{{496, 61}, 95}}},
      {"RO", 1.6, {{{444, 261}, 75}}},     {"NO", 1.1, {{{591, 102}, 65}, {{599, 108}, 15}}},
      {"ES", 1.1, {{{404, -37}, 65}}},     {"BG", 1.0, {{{427, 233}, 85}}},     {"IT", 1.0, {{{455, 92}, 50}}},
      {"CZ", 0.9, {{{501, 144}, 60}}},     {"MD", 0.9, {{{470, 289}, 95}}},
      {"AU", 0.8, {{{-339, 1512}, 55}, {{-378, 1450}, 30}}},
      {"UA", 0.8, {{{505, 305}, 70}}},     {"JP", 0.7, {{{357, 1397}, 75}}},    {"SG", 0.7, {{{13, 1038}, 100}}},
      {"IS", 0.65, {{{641, -219}, 95}}},   {"DK", 0.6, {{{557, 126}, 70}}},     {"RU", 0.5, {{{558, 376}, 70}}},
      {"HU", 0.5, {{{475, 191}, 90}}},     {"LT", 0.5, {{{547, 253}, 55}}},     {"BR", 0.4, {{{-235, -466}, 80}}},
      {"IN", 0.4, {{{191, 729}, 45}}},     {"KR", 0.4, {{{376, 1270}, 75}}},    {"LV", 0.4, {{{569, 241}, 95}}},
      {"EE", 0.3, {{{594, 247}, 90}}},     {"BE", 0.3, {{{508, 44}, 90}}},      {"HK", 0.3, {{{223, 1142}, 100}}},
      {"GR", 0.3, {{{380, 237}, 75}}},     {"ZA", 0.25, {{{-339, 184}, 70}}},   {"PT", 0.2, {{{387, -91}, 60}}},
      {"HR", 0.2, {{{458, 160}, 90}}},     {"MY", 0.2, {{{31, 1017}, 60}}},     {"TR", 0.2, {{{410, 290}, 80}}},
      {"IL", 0.15, {{{321, 348}, 85}}},    {"MN", 0.15, {{{479, 1069}, 100}}},  {"TW", 0.15, {{{250, 1215}, 85}}},
      {"BY", 0.13, {{{539, 276}, 100}}},   {"IE", 0.13, {{{533, -63}, 90}}},    {"SK", 0.13, {{{481, 171}, 100}}},
      {"CL", 0.12, {{{-335, -707}, 55}}},  {"CR", 0.1, {{{99, -841}, 100}}},    {"ID", 0.1, {{{-62, 1068}, 60}}},
      {"NZ", 0.1, {{{-369, 1748}, 50}}},   {"RS", 0.1, {{{448, 205}, 85}}},     {"TH", 0.1, {{{138, 1005}, 50}}},
      {"AL", 0.09, {{{413, 198}, 100}}},   {"CY", 0.09, {{{347, 330}, 60}}},    {"MX", 0.09, {{{194, -991}, 85}}},
      {"SC", 0.09, {{{-46, 555}, 100}}},   {"VN", 0.08, {{{108, 1066}, 50}}},   {"AR", 0.06, {{{-346, -584}, 60}}},
      {"KZ", 0.05, {{{432, 769}, 100}}},   {"SI", 0.04, {{{461, 145}, 65}}},    {"AE", 0.03, {{{252, 553}, 50}}},
      {"KG", 0.03, {{{429, 746}, 100}}},   {"PH", 0.03, {{{146, 1210}, 50}}},   {"CO", 0.02, {{{46, -741}, 100}}},
      {"GE", 0.02, {{{417, 448}, 100}}},   {"MT", 0.02, {{{359, 145}, 100}}},   {"PA", 0.02, {{{90, -795}, 100}}},
      {"PE", 0.02, {{{-120, -770}, 100}}}, {"PK", 0.02, {{{249, 670}, 100}}},
  };
  // clang-format on
}

void add_suburbs(std::vector<Site>& sites, const Claim& town, double relays, Dice& dice) {
  const auto count = static_cast<std::size_t>(std::ceil(relays / kRelaysInSuburb));
  for (std::size_t number = 0; number < count; ++number) {
    sites.push_back(
        {{town.country, nudged(town, number > 0 ? kSuburbDegrees : 0, dice)}, relays / static_cast<double>(count)});
  }
}

void scatter(std::vector<Site>& sites, std::span<const Place> towns, double relays, Dice& dice) {
  std::vector<double> appeal;
  for (const Place& town : towns) appeal.push_back(std::pow(town.population + 1, 0.8));
  const Lottery lottery(appeal);
  while (relays > dice.uniform()) {
    const Place& town = towns[lottery.draw(dice)];
    const double size = std::min(std::floor(std::pow(dice.uniform(), -kScatteredSizeTail)), std::ceil(relays));
    sites.push_back({{town.country, town.position}, size});
    relays -= size;
  }
}

const std::map<Country, std::vector<Place>>& towns_by_country() {
  static const auto kTowns = [] {
    std::map<Country, std::vector<Place>> towns;
    for (const Place& place : places(Spacing::k30Km)) {
      if (in_country({place.country, place.position})) towns[place.country].push_back(place);
    }
    return towns;
  }();
  return kTowns;
}

}  // namespace

Position nudged(const Claim& place, double degrees, Dice& dice) {
  const auto moved = [&](std::int16_t tenths) {
    return static_cast<std::int16_t>(tenths + std::lround(10 * dice.between(-degrees, degrees)));
  };
  const Position position{moved(place.position.latitude_tenths), moved(place.position.longitude_tenths)};
  return in_country({place.country, position}) ? position : place.position;
}

Position set_aside(const Claim& place, double km, Dice& dice) {
  constexpr int kTries = 50;
  constexpr double kKmInTenth = 11.12;
  const double narrowing = std::cos(place.position.latitude_tenths * std::numbers::pi / 1800);
  for (int tries = 0; tries < kTries; ++tries) {
    const double bearing = dice.between(0, 2 * std::numbers::pi);
    const auto moved = [&](std::int16_t tenths, double part) {
      return static_cast<std::int16_t>(tenths + std::lround(part * km / kKmInTenth));
    };
    const Position position{moved(place.position.latitude_tenths, std::cos(bearing)),
                            moved(place.position.longitude_tenths, std::sin(bearing) / narrowing)};
    const bool on_the_map = std::abs(position.latitude_tenths) < 900 && std::abs(position.longitude_tenths) < 1800;
    if (on_the_map && in_country({place.country, position})) return position;
  }
  return place.position;
}

std::vector<Site> draw_census(Dice& dice) {
  std::vector<Site> sites;
  for (const CountryShare& share : country_shares()) {
    const Country country{{share.country[0], share.country[1]}};
    const double relays = share.percent * kRelaysInPercent;
    int scattered_percent = 100;
    for (const Hub& hub : share.hubs) {
      add_suburbs(sites, {country, hub.position}, relays * hub.percent / 100, dice);
      scattered_percent -= hub.percent;
    }
    scatter(sites, towns_by_country().at(country), relays * scattered_percent / 100, dice);
  }
  return sites;
}

void add_deserted_towns(std::vector<Site>& sites, Dice& dice) {
  constexpr std::size_t kTowns = 60;
  constexpr std::uint32_t kLeastPopulation = 300'000;
  constexpr Kilometres kDeserted{200};

  std::vector<Point> settled(sites.size());
  std::ranges::transform(sites, settled.begin(), [](const Site& site) { return point_at(site.place.position); });
  const std::int64_t limit = chord_squared(kDeserted);
  std::vector<Site> deserted;
  for (const Place& town : places(Spacing::k480Km)) {
    const auto is_near = [&, point = point_at(town.position)](const Point& other) {
      return chord_squared(point, other) < limit;
    };
    const Claim place{town.country, town.position};
    if (town.population >= kLeastPopulation && in_country(place) && std::ranges::none_of(settled, is_near)) {
      deserted.push_back({place});
    }
  }
  dice.shuffle(deserted);
  deserted.resize(std::min(deserted.size(), kTowns));
  sites.insert(sites.end(), deserted.begin(), deserted.end());
}

}  // namespace driftway
