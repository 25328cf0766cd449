#include "lab/wide/terrain.h"

#include <algorithm>
#include <numeric>

#include "geo/latency_model.h"
#include "geo/places.h"
#include "geo/zone_map.h"

namespace driftway::wide {
namespace {

constexpr int kCurveStepKm = 4;

enum class RouteLaw : std::uint8_t {
  kGiven,    // Measured, or drawn as the arena draws them.
  kTypical,  // Around the built-in model's typical curve.
  kLinear,   // A fixed delay, and a multiple of light's.
  kBand,     // Evenly from the fastest curve up.
};

const LatencyModel::Knot& knot_near(double km) {
  static const auto kKnots = [] {
    const LatencyModel model = LatencyModel::built_in();
    std::vector<LatencyModel::Knot> knots;
    for (int at = 0; at <= kFarthest.value + kCurveStepKm; at += kCurveStepKm) knots.push_back(model.at({at}));
    return knots;
  }();
  return kKnots[std::lround(km / kCurveStepKm)];
}

// A site, which hangs off one of the given routes' sites by a tail.
struct Outlet {
  Site site;
  Point point;
  std::size_t upstream = 0;
  double tail_ms = 0;
};

Outlet& nearest_outlet(std::span<Outlet> outlets, const Claim& place) {
  const Point point = point_at(place.position);
  return *std::ranges::min_element(outlets, {}, [&](const Outlet& outlet) {
    return static_cast<double>(chord_squared(outlet.point, point)) *
           (outlet.site.place.country == place.country ? 1 : 9);
  });
}

// Drops many of the small sites, and sometimes all but one of each city. Their relays go to the nearest that is left.
std::vector<Outlet> some_of(const std::vector<Site>& sites, Draws& draws) {
  constexpr std::size_t kMostSites = 650;
  const double kept_share = draws.between(0.35, 1.1);
  const std::int64_t apart = chord_squared(Kilometres{draws.chance(0.4) ? static_cast<int>(draws.from_to(10, 80)) : 0});
  std::vector<std::size_t> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  draws.shuffle(order);
  std::ranges::stable_partition(order, [&](std::size_t index) { return sites[index].relays > 12; });

  std::vector<Outlet> outlets;
  std::vector<Site> dropped;
  for (const std::size_t index : order) {
    const Point point = point_at(sites[index].place.position);
    const auto is_close = [&](const Outlet& other) { return chord_squared(other.point, point) < apart; };
    if (outlets.empty() ||
        (outlets.size() < kMostSites && draws.chance(kept_share) && std::ranges::none_of(outlets, is_close))) {
      outlets.push_back({sites[index], point, index});
    } else {
      dropped.push_back(sites[index]);
    }
  }
  for (const Site& site : dropped) nearest_outlet(outlets, site.place).site.relays += site.relays;
  return outlets;
}

// Adds towns with no relays within a day's drive of those that have some.
void add_vacant_towns(std::vector<Outlet>& outlets, Draws& draws) {
  constexpr int kTries = 160;
  static const PlaceIndex kIndex(Spacing::k120Km);
  std::vector<double> appeal;
  appeal.reserve(outlets.size());
  for (const Outlet& outlet : outlets) appeal.push_back(std::sqrt(outlet.site.relays));
  const Lottery lottery(appeal);
  const double slope = draws.between(1.2, 2.2);
  for (int tries = 0; tries < kTries; ++tries) {
    const Point centre = outlets[lottery.draw(draws)].point;
    const std::vector<std::uint32_t> near = kIndex.within(centre, {static_cast<int>(draws.from_to(250, 1100))});
    if (near.empty()) continue;
    const Place& town = places(Spacing::k120Km)[near[draws.below(near.size())]];
    const Claim place{town.country, town.position};
    const Outlet upstream = nearest_outlet(outlets, place);
    const double km = distance(upstream.site.place.position, town.position).value;
    if (km < 60 || !in_country(place)) continue;
    outlets.push_back(
        {{place}, point_at(town.position), upstream.upstream, upstream.tail_ms + km / kFibreKmPerMs * slope});
  }
}

// Leaves relays in only a few towns, which may be of even size.
void keep_few_towns(Terrain& terrain, Draws& draws) {
  const double evenness = draws.one_of({0.0, 0.0, 0.4, 0.8});
  const double spread = draws.sometimes(0.6, 0.2, 1.2);
  const double bias = draws.between(0.25, 1);
  const Lottery lottery = terrain.lottery([&](SiteIndex site) { return std::pow(terrain.share(site), bias); });
  std::vector<double> relays(terrain.size());
  for (auto left = std::lround(draws.log_between(6, 70)); left > 0; --left) {
    const SiteIndex site = lottery.draw(draws);
    const double size = draws.chance(0.15) ? draws.log_between(0.02, 1) : 1;
    relays[site] = size * draws.lognormal(std::pow(terrain.share(site) + 1, evenness), spread);
  }
  for (SiteIndex site = 0; site < terrain.size(); ++site) terrain.routes.sites[site].relays = relays[site];
}

// Moves the relays away from Tor's spread: flatter or steeper, with favoured countries and empty ones.
void reweigh(Terrain& terrain, bool is_plain, Draws& draws, Kinds& kinds) {
  const double power = draws.chance(0.6) ? draws.between(0.9, 1.1) : draws.between(0.55, 0.9);
  const double least = draws.log_between(0.02, 3);
  const double site_spread = draws.between(0.1, 0.8);
  const double country_spread = draws.between(0, 0.7);
  const double emptied = draws.between(0, 0.4);
  const double american = draws.log_between(1, 2.5);
  const std::uint64_t key = draws.next();
  for (Site& site : terrain.routes.sites) {
    const Luck country(key, key_of(site.place.country));
    const bool is_empty =
        site.relays < 4 && (draws.chance(site.relays > 0 ? emptied : 0.7) || country.uniform(0) < emptied);
    site.relays = is_empty ? 0 : draws.lognormal(std::pow(site.relays + least, power), site_spread);
    site.relays *= std::exp(country_spread * country.normal(1)) * (site.place.country.text() == "US" ? american : 1);
  }
  if (draws.chance(is_plain ? 0.85 : 0.15)) {
    kinds.emplace_back("few-towns");
    keep_few_towns(terrain, draws);
  }
  double total = 0;
  for (const Site& site : terrain.routes.sites) total += site.relays;
  for (Site& site : terrain.routes.sites) site.relays /= total;
}

// Every route's excess over light is scaled by the luck of the world, of both sites, of both countries and of its own.
void lay_routes(Terrain& terrain, RouteLaw law, bool is_smooth, const Routes& given, std::span<const Outlet> outlets,
                Draws& draws) {
  const bool is_rough = law != RouteLaw::kGiven && !is_smooth;
  const auto spread = [&](double least, double most) {
    return is_smooth ? 0 : is_rough ? draws.between(least, most) : draws.sometimes(0.5, 0.03, 0.2);
  };
  const double stretch = draws.log_between(is_smooth ? 0.65 : 0.75, is_smooth ? 1.2 : 1.45);
  const double site_spread = spread(0.1, 0.3);
  const double route_spread = spread(0.05, 0.45);
  const double country_spread = spread(0.05, 0.35);
  const double slow_sites = is_smooth ? 0 : draws.sometimes(0.4, 0.01, 0.1);
  const double local_ms = draws.log_between(0.15, 2.5);
  const double slope = draws.between(1.3, 2.4);
  const double fixed_ms = draws.log_between(0.5, 7);
  const double band = draws.between(0.8, 2.2);
  const std::uint64_t key = draws.next();

  std::vector<double> luck;
  std::vector<double> slow_ms;
  for (SiteIndex a = 0; a < terrain.size(); ++a) {
    luck.push_back(site_spread * draws.normal());
    slow_ms.push_back(draws.chance(slow_sites) ? draws.lognormal(5, 0.7) : 0);
    terrain.routes.between(a, a) = static_cast<float>(draws.lognormal(local_ms, 0.5));
    for (SiteIndex b = 0; b < a; ++b) {
      const double km = terrain.km(a, b);
      const double light = terrain.light_ms(a, b);
      const Luck route(key, key_of_pair(a, b));
      const auto by_law = [&] {
        if (law == RouteLaw::kTypical) return typical_ms(km);
        if (law == RouteLaw::kLinear) return light * slope + fixed_ms * std::min(1.0, 0.2 + km / 300);
        if (law == RouteLaw::kBand) return std::lerp(fastest_ms(km), typical_ms(km), band * route.uniform(1));
        const bool is_local = outlets[a].upstream == outlets[b].upstream;
        return (is_local ? local_ms : given.between(outlets[a].upstream, outlets[b].upstream)) + outlets[a].tail_ms +
               outlets[b].tail_ms;
      };
      const std::uint32_t here = key_of(terrain.place(a).country);
      const std::uint32_t there = key_of(terrain.place(b).country);
      const double abroad = here == there ? 0
                                          : Luck(key, 1, key_of_pair(here, there)).normal(0) +
                                                0.6 * (Luck(key, 2, here).normal(0) + Luck(key, 2, there).normal(0));
      const double scale =
          stretch * std::exp(luck[a] + luck[b] + route_spread * route.normal(0) + country_spread * abroad);
      const double ms = light + std::max(by_law() - light, 0.2 + 0.08 * light) * scale + slow_ms[a] + slow_ms[b];
      terrain.routes.between(a, b) = terrain.routes.between(b, a) = static_cast<float>(ms);
    }
  }
}

void find_hubs(Terrain& terrain, Draws& draws) {
  std::vector<double> appeal(terrain.size());
  std::ranges::generate(appeal, [&] { return draws.exponential(1); });
  for (SiteIndex site = 0; site < terrain.size(); ++site) {
    std::pair<double, SiteIndex> hub{-1, site};
    std::pair<double, SiteIndex> exchange{-1, site};
    for (SiteIndex other = 0; other < terrain.size(); ++other) {
      const double km = terrain.km(site, other);
      const double pull = (terrain.share(other) + 1e-5) / ((km + 250) * (km + 250));
      if (terrain.place(site).country == terrain.place(other).country) hub = std::max(hub, {pull / (km + 250), other});
      if (km > 100) exchange = std::max(exchange, {pull * appeal[other] / std::sqrt(km + 250), other});
    }
    terrain.hubs.push_back(hub.second);
    terrain.exchanges.push_back(exchange.second);
  }
}

}  // namespace

double fastest_ms(double km) { return static_cast<double>(knot_near(km).fastest.count()) / 1000; }
double typical_ms(double km) { return static_cast<double>(knot_near(km).typical.count()) / 1000; }

Region Terrain::around(SiteIndex centre, double radius_km) const {
  Region region(size());
  for (SiteIndex site = 0; site < size(); ++site) region[site] = km(centre, site) < radius_km;
  return region;
}

Region Terrain::country_of(SiteIndex site) const {
  Region region(size());
  for (SiteIndex other = 0; other < size(); ++other) region[other] = place(other).country == place(site).country;
  return region;
}

Terrain draw_terrain(const Routes* mesh, bool is_plain, Draws& draws, Kinds& kinds) {
  const RouteLaw law = !is_plain && draws.chance(0.75)
                           ? RouteLaw::kGiven
                           : draws.one_of({RouteLaw::kTypical, RouteLaw::kLinear, RouteLaw::kBand});
  Routes given;
  if (law != RouteLaw::kGiven) {
    kinds.emplace_back("modelled-routes");
    given.sites = draw_census(draws);
    add_deserted_towns(given.sites, draws);
  } else if (mesh != nullptr && draws.chance(0.85)) {
    kinds.emplace_back("measured-routes");
    given = settle_on(*mesh, draws);
  } else {
    kinds.emplace_back("drawn-routes");
    given = draw_routes(draws);
  }
  std::vector<Outlet> outlets = some_of(given.sites, draws);
  add_vacant_towns(outlets, draws);

  Terrain terrain;
  const std::size_t size = outlets.size();
  terrain.kms.resize(size * size);
  terrain.routes.rtt_ms.resize(size * size);
  for (std::size_t a = 0; a < size; ++a) {
    terrain.routes.sites.push_back(outlets[a].site);
    for (std::size_t b = 0; b < a; ++b) {
      terrain.kms[a * size + b] = terrain.kms[b * size + a] =
          static_cast<float>(distance_m(outlets[a].point, outlets[b].point)) / 1000;
    }
  }
  reweigh(terrain, is_plain, draws, kinds);
  const bool is_smooth = law != RouteLaw::kGiven && (is_plain || draws.chance(0.2));
  lay_routes(terrain, law, is_smooth, given, outlets, draws);
  find_hubs(terrain, draws);

  // Some hosts of any measured mesh are not where they say.
  const double misplaced = draws.sometimes(0.3, 0.005, 0.04);
  for (Site& site : terrain.routes.sites) {
    if (site.relays < 0.01 && draws.chance(misplaced)) {
      site.place.position = set_aside(site.place, draws.log_between(40, 350), draws);
    }
  }
  return terrain;
}

}  // namespace driftway::wide
