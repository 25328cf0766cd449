#include "lab/world/routes.h"

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <numeric>

#include "base/error.h"
#include "geo/latency_fit.h"
#include "geo/sphere.h"
#include "geo/zone_map.h"
#include "study/round_trips.h"

namespace driftway {
namespace {

constexpr double kHostVariance = 0.215;  // Each end's share of a route's variance among the anchors.
constexpr double kAreaVariance = 0.25;   // Of the rest, what all routes between two areas share.
constexpr std::size_t kAreas = 80;
constexpr double kWidestDeviations = 2.88;

constexpr double kLeastMeasuredShare = 0.85;  // Of a host's pairs.
constexpr std::size_t kFewestHosts = 20;
constexpr std::size_t kMostHosts = 5000;
constexpr float kUnknown = std::numeric_limits<float>::infinity();
constexpr std::size_t kSmallTowns = 400;
constexpr double kSmallTownRelays = 0.3;

// What routes add to a straight fibre, in milliseconds, at even steps from -2.88 to 2.88 standard deviations.
// Fitted on the weekly minima of the RIPE NCC's Atlas anchors, January 2023.
struct Band {
  double km;
  std::array<double, 9> excess_ms;
};
constexpr std::array<Band, 15> kBands{{
    {7, {0.121, 0.207, 0.321, 0.588, 1.01, 2.22, 14.1, 35.4, 185}},
    {74, {0.7, 0.87, 1.12, 1.6, 2.78, 8.85, 17.7, 27.3, 49.4}},
    {187, {1.19, 1.48, 1.99, 2.99, 5.89, 11, 18.6, 29.4, 91.7}},
    {338, {2.02, 2.47, 3.12, 4.41, 7.34, 12.9, 20.8, 31.1, 89.6}},
    {490, {2.51, 3.39, 4.74, 6.67, 9.8, 14.8, 22.1, 34.7, 107}},
    {713, {3.36, 5.17, 6.65, 9.13, 12.6, 18.3, 27.1, 42.6, 88.4}},
    {1002, {4.06, 6.36, 8.89, 12, 16.3, 23, 33.9, 54.8, 135}},
    {1444, {6.92, 9.39, 11.9, 15.7, 20.7, 27.9, 39.4, 86.2, 204}},
    {2005, {7.85, 11.9, 15.5, 19.9, 25.1, 33.2, 50.9, 115, 228}},
    {2956, {5.38, 10.2, 19.2, 27.3, 38, 60.4, 114, 203, 338}},
    {4317, {11.9, 21.1, 27.9, 38.8, 54, 80.1, 126, 230, 307}},
    {6211, {13.8, 16.3, 21.2, 28.4, 40.1, 68.3, 129, 227, 297}},
    {8101, {18.1, 26.1, 34.2, 45.3, 62.7, 97.9, 175, 227, 297}},
    {9928, {23, 38.8, 51.4, 64, 91.3, 131, 167, 236, 307}},
    {14992, {19.7, 34.2, 52, 79.7, 105, 135, 180, 231, 294}},
}};

double excess_in(const Band& band, double deviations) {
  const std::size_t steps = band.excess_ms.size() - 1;
  const double column = std::clamp((deviations / kWidestDeviations + 1) / 2, 0.0, 1.0) * static_cast<double>(steps);
  const std::size_t left = std::min(static_cast<std::size_t>(column), steps - 1);
  return band.excess_ms[left] *
         std::pow(band.excess_ms[left + 1] / band.excess_ms[left], column - static_cast<double>(left));
}

double excess_ms(double km, double deviations) {
  const Band* farther = std::ranges::upper_bound(kBands.begin() + 1, kBands.end() - 1, km, {}, &Band::km);
  const Band* nearer = farther - 1;
  return std::lerp(excess_in(*nearer, deviations), excess_in(*farther, deviations),
                   std::clamp((km - nearer->km) / (farther->km - nearer->km), 0.0, 1.0));
}

std::vector<Point> points_of(std::span<const Site> sites) {
  std::vector<Point> points;
  for (const Site& site : sites) points.push_back(point_at(site.place.position));
  return points;
}

// Drops many of the small sites. Each country keeps its first site and its relays.
std::vector<Site> thinned(const std::vector<Site>& census, Dice& dice) {
  const double safe_size = dice.between(2, 12);
  std::map<Country, double> before;
  std::map<Country, double> after;
  std::vector<Site> kept;
  for (const Site& site : census) {
    before[site.place.country] += site.relays;
    if (dice.uniform() * safe_size > site.relays && after.contains(site.place.country)) continue;
    after[site.place.country] += site.relays;
    kept.push_back(site);
  }
  for (Site& site : kept) site.relays *= before[site.place.country] / after[site.place.country];
  return kept;
}

Routes only(const Routes& all, std::span<const std::size_t> rows) {
  Routes some;
  for (const std::size_t row : rows) {
    some.sites.push_back(all.sites[row]);
    for (const std::size_t column : rows) some.rtt_ms.push_back(all.between(row, column));
  }
  return some;
}

void fill_gaps(Routes& mesh) {
  const std::size_t size = mesh.sites.size();
  for (std::size_t a = 0; a < size; ++a) {
    for (std::size_t b = 0; b < a; ++b) {
      if (mesh.between(a, b) != kUnknown) continue;
      float least = kUnknown;
      for (std::size_t via = 0; via < size; ++via) least = std::min(least, mesh.between(a, via) + mesh.between(b, via));
      if (least == kUnknown) throw Error("two of the hosts have no partner in common");
      mesh.between(a, b) = mesh.between(b, a) = least;
    }
  }
}

}  // namespace

Routes draw_routes(Dice& dice) {
  Routes routes{thinned(draw_census(dice), dice)};
  add_deserted_towns(routes.sites, dice);
  const std::vector<Point> points = points_of(routes.sites);
  std::vector<Point> centres = points;
  dice.shuffle(centres);
  centres.resize(kAreas);
  std::vector<double> area_luck(kAreas * kAreas);
  std::ranges::generate(area_luck, [&] { return dice.normal() * std::sqrt(kAreaVariance); });

  routes.rtt_ms.resize(points.size() * points.size());
  std::vector<std::size_t> areas;
  std::vector<double> host_luck;
  for (std::size_t a = 0; a < points.size(); ++a) {
    const auto away = [&](const Point& centre) { return chord_squared(centre, points[a]); };
    areas.push_back(std::ranges::min_element(centres, {}, away) - centres.begin());
    host_luck.push_back(dice.normal() * std::sqrt(kHostVariance));
    for (std::size_t b = 0; b < a; ++b) {
      const double route_luck = area_luck[std::min(areas[a], areas[b]) * kAreas + std::max(areas[a], areas[b])] +
                                dice.normal() * std::sqrt(1 - kAreaVariance);
      const double deviations = host_luck[a] + host_luck[b] + route_luck * std::sqrt(1 - 2 * kHostVariance);
      const double km = distance_m(points[a], points[b]) / 1000.0;
      routes.between(a, b) = routes.between(b, a) = static_cast<float>(km / kFibreKmPerMs + excess_ms(km, deviations));
    }
  }
  return routes;
}

Routes read_mesh(const std::filesystem::path& hosts, const std::filesystem::path& round_trips) {
  const Notice note = [](std::string_view message) { fmt::print(stderr, "driftway-lab: {}\n", message); };
  const StudyRoster roster = read_study_roster(hosts, note);
  const std::size_t size = roster.claims.size();
  if (size > kMostHosts) throw Error("{}: the lab takes at most {} hosts", hosts.string(), kMostHosts);
  const std::vector<LatencySample> samples = read_round_trips(round_trips, roster, note);
  Routes all{.rtt_ms = std::vector(size * size, kUnknown)};
  for (const Claim& claim : roster.claims) all.sites.push_back({claim});
  for (const LatencySample& sample : samples) {
    const float known = all.between(sample.from, sample.to);
    const float ms = std::chrono::duration<float, std::milli>(sample.time).count();
    all.between(sample.from, sample.to) = all.between(sample.to, sample.from) =
        known == kUnknown ? ms : std::max(known, ms);
  }

  const std::vector<SuspectHost> suspects = fit_latency(roster.positions(), samples).suspects;
  std::vector<std::size_t> kept;
  for (std::size_t host = 0; host < size; ++host) {
    all.between(host, host) = 0;
    const auto unknown = std::ranges::count(std::span(all.rtt_ms).subspan(host * size, size), kUnknown);
    const bool dense = static_cast<double>(unknown) < (1 - kLeastMeasuredShare) * static_cast<double>(size);
    if (dense && in_country(roster.claims[host]) && std::ranges::count(suspects, host, &SuspectHost::host) == 0) {
      kept.push_back(host);
    }
  }
  if (kept.size() < kFewestHosts) {
    throw Error("{}: {} hosts have round trips to {:g}% of the others, and the lab needs {}", round_trips.string(),
                kept.size(), 100 * kLeastMeasuredShare, kFewestHosts);
  }
  Routes mesh = only(all, kept);
  fill_gaps(mesh);
  return mesh;
}

Routes settle_on(const Routes& mesh, Dice& dice) {
  constexpr double kSameTownKm = 100;
  constexpr double kNearestSmallTownKm = 25;
  constexpr double kFarthestSmallTownKm = 400;

  const std::vector<Point> hosts = points_of(mesh.sites);
  std::vector<double> appeal(hosts.size());
  std::ranges::generate(appeal, [&] { return dice.lognormal(1, 0.8); });
  Routes routes{mesh.sites};
  std::vector<std::size_t> upstream(hosts.size());
  std::iota(upstream.begin(), upstream.end(), 0);
  std::vector<double> tail_ms(hosts.size());

  std::vector<Site> census = draw_census(dice);
  dice.shuffle(census);
  for (const Site& town : census) {
    const Point point = point_at(town.place.position);
    std::map<std::size_t, double> km;  // To each host of its country.
    double nearest_km = std::numeric_limits<double>::infinity();
    for (std::size_t host = 0; host < hosts.size(); ++host) {
      if (mesh.sites[host].place.country != town.place.country) continue;
      nearest_km = std::min(nearest_km, km[host] = distance_m(point, hosts[host]) / 1000.0);
    }
    double total_appeal = 0;
    std::pair<double, std::size_t> quickest{std::numeric_limits<double>::infinity(), 0};
    for (const auto& [host, away] : km) {
      if (away <= nearest_km + kSameTownKm) total_appeal += appeal[host];
      quickest = std::min(quickest, {away / kFibreKmPerMs + dice.exponential(1.5), host});
    }
    for (const auto& [host, away] : km) {
      if (away <= nearest_km + kSameTownKm) routes.sites[host].relays += town.relays * appeal[host] / total_appeal;
    }
    if (nearest_km > kNearestSmallTownKm && nearest_km < kFarthestSmallTownKm &&
        routes.sites.size() < hosts.size() + kSmallTowns) {
      routes.sites.push_back({town.place, kSmallTownRelays});
      upstream.push_back(quickest.second);
      tail_ms.push_back(km[quickest.second] / kFibreKmPerMs * dice.between(1.3, 1.8));
    }
  }
  routes.rtt_ms = only(mesh, upstream).rtt_ms;
  for (std::size_t a = 0; a < tail_ms.size(); ++a) {
    for (std::size_t b = 0; b < tail_ms.size(); ++b)
      routes.between(a, b) += static_cast<float>(tail_ms[a] + tail_ms[b]);
  }
  return routes;
}

}  // namespace driftway
