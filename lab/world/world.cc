#include "lab/world/world.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"

namespace driftway {
namespace {

constexpr double kSameSiteMs = 0.5;
constexpr double kLeastExcessMs = 0.2;

constexpr std::uint32_t kDataCentres = 60;  // At one site, as is the next.
constexpr std::uint32_t kHomeProviders = 4;
constexpr std::uint32_t kCentralHalls = 2;  // The others stand up to kOutskirtsDegrees away.
constexpr double kOutskirtsDegrees = 0.08;

constexpr double kRackChance = 0.004;
constexpr double kLeastRackSiteShare = 0.002;
constexpr double kSmallestRack = 5;
constexpr double kLargestRack = 120;
constexpr std::size_t kFleetPart = 3;  // Each fleet has a third of what the larger ones leave, as Tor's largest does.

constexpr double kUsualCongestionMs = 40;

constexpr double kEmptySiteRelays = 0.02;
constexpr double kSameTownKm = 100;

void normalise(std::vector<double>& shares) {
  const double total = std::reduce(shares.begin(), shares.end());
  for (double& share : shares) share /= total;
}

}  // namespace

World::World(std::uint64_t key, const Settings& settings, const Routes* mesh)
    : key_(key),
      choices_(key, settings),
      habits_{.stretch = choices_.between("stretch", 0.85, 1.25),
              .detoured = choices_.between("detoured", 0, 0.08),
              .hall = choices_.between("hall", 0.25, 0.7),
              .homes = choices_.between("homes", 0.05, 0.25),
              .slow_homes = choices_.between("slow-homes", 0.15, 0.5),
              .mistaken = choices_.between("mistaken", 0, 0.015),
              .churn = choices_.between("churn", 0, 0.005),
              .outages = choices_.if_set("outages").value_or(1),
              .transit = choices_.if_set("transit").value_or(0),
              .backhauled = choices_.if_set("backhauled").value_or(0),
              .slowed = choices_.if_set("slowed").value_or(0),
              .evening = choices_.if_set("evening").value_or(0),
              .starved = choices_.if_set("starved").value_or(0),
              .rerouted = choices_.if_set("rerouted").value_or(0),
              .drift = choices_.if_set("drift").value_or(0),
              .rehomed = choices_.if_set("rehomed").value_or(0),
              .next_town = choices_.if_set("next-town").value_or(0),
              .history = choices_.if_set("history").value_or(1),
              .fleets = choices_.if_set("fleets").value_or(0),
              .firewalled = choices_.if_set("firewalled").value_or(0),
              .peak = choices_.if_set("peak").value_or(0),
              .uplinks = choices_.if_set("uplinks").value_or(0)} {
  const bool measured = choices_.word("routes", mesh != nullptr ? "drawn measured" : "drawn") == "measured";
  if (measured && mesh == nullptr) {
    throw Error("this world has measured routes: give --hosts and --rtts, or --set routes=drawn");
  }
  Dice dice{key, 'w'};
  routes_ = measured ? settle_on(*mesh, dice) : draw_routes(dice);
  for (SiteIndex a = 0; a < size(); ++a) {
    points_.push_back(point_at(place(a).position));
    routes_.between(a, a) = kSameSiteMs;
    for (SiteIndex b = 0; b < a; ++b) {
      const double light = light_ms(a, b);
      routes_.between(a, b) = routes_.between(b, a) =
          static_cast<float>(light + habits_.stretch * std::max(route_ms(a, b) - light, kLeastExcessMs));
    }
  }
  draw_shares(dice);
  concentrate(dice);
  if (choices_.if_set("struck")) draw_wide_fault();
}

// Countries grow unevenly, and within each, busy towns draw more of the data centres than of the homes.
void World::draw_shares(Dice& dice) {
  struct Totals {
    double census = 0;
    double hosted = 0;
    double homes = 0;
    double grown = 0;
  };
  std::map<Country, Totals> countries;
  const double pull = dice.uniform();
  const std::int64_t same_town = chord_squared(Kilometres{static_cast<std::int32_t>(kSameTownKm)});
  const auto census = [&](SiteIndex site) { return routes_.sites[site].relays + kEmptySiteRelays; };
  for (SiteIndex site = 0; site < size(); ++site) {
    double town = 0;
    for (SiteIndex other = 0; other < size(); ++other) {
      if (chord_squared(points_[site], points_[other]) < same_town) town += census(other);
    }
    shares_.push_back(dice.lognormal(census(site), 0.5) * std::pow(town, pull));
    home_shares_.push_back(std::pow(shares_.back(), 0.3));
    Totals& totals = countries[place(site).country];
    totals.census += census(site);
    totals.hosted += shares_.back();
    totals.homes += home_shares_.back();
  }
  const double spread = dice.between(0.2, 0.7);
  const double power = choices_.if_set("remote").value_or(dice.between(0.9, 1.05));
  for (auto& [country, totals] : countries) {
    totals.grown = dice.lognormal(std::pow(totals.census, power), spread);
    if (country.text() == "US") totals.grown *= dice.between(1, 3);  // Tor has fewer there than most networks do.
  }
  for (SiteIndex site = 0; site < size(); ++site) {
    const Totals& totals = countries[place(site).country];
    shares_[site] *= totals.grown / totals.hosted;
    home_shares_[site] *= totals.grown / totals.homes;
  }
  normalise(shares_);
  normalise(home_shares_);
}

void World::concentrate(Dice& dice) {
  if (const std::optional<double> cities = choices_.if_set("cities")) {
    std::vector<double> left = std::exchange(shares_, std::vector<double>(size()));
    for (int city = 0; city < *cities && !Lottery(left).empty(); ++city) {
      const SiteIndex chosen = Lottery(left).draw(dice);
      shares_[chosen] = dice.lognormal(1, 0.5);
      for (SiteIndex site = 0; site < size(); ++site) left[site] *= km(site, chosen) > kSameTownKm ? 1 : 0;
    }
    normalise(shares_);
    home_shares_ = shares_;
  }
  if (const std::optional<double> hub = choices_.if_set("hub")) {
    const SiteIndex chosen = Lottery(shares_).draw(dice);
    for (std::vector<double>* shares : {&shares_, &home_shares_}) {
      for (double& share : *shares) share *= 1 - *hub;
      (*shares)[chosen] += *hub;
    }
  }
}

void World::draw_wide_fault() {
  using enum WideFault::Kind;
  const std::string kind = choices_.word("struck-by", "partition");
  wide_fault_ = {.share = choices_.if_set("struck").value_or(0),
                 .from = {static_cast<std::uint32_t>(choices_.if_set("struck-from").value_or(1))},
                 .regional = choices_.word("struck-in", "anywhere") == "region",
                 .kind = kind == "mute"         ? kMute
                         : kind == "congestion" ? kCongestion
                         : kind == "down"       ? kDown
                                                : kPartition,
                 .pairs = choices_.if_set("struck-pairs").value_or(1),
                 .congestion_ms = kind == "congestion" ? choices_.if_set("struck-ms").value_or(kUsualCongestionMs) : 0};
  if (const auto lasts = choices_.if_set("struck-for")) {
    wide_fault_.until = wide_fault_.from + static_cast<std::uint32_t>(*lasts);
  }
  Dice dice{key_, 'r'};
  const SiteIndex centre = Lottery(shares_).draw(dice);
  std::vector<SiteIndex> sites(size());
  std::iota(sites.begin(), sites.end(), 0);
  std::ranges::sort(sites, {}, [&](SiteIndex site) { return std::pair(km(site, centre), site); });
  struck_sites_.resize(size());
  for (double left = wide_fault_.share; const SiteIndex site : sites) {
    struck_sites_[site] = left > shares_[site] / 2;
    left -= shares_[site];
  }
}

bool World::strikes(std::uint32_t relay, SiteIndex site, Epoch epoch) const {
  if (wide_fault_.share == 0 || epoch < wide_fault_.from) return false;
  if (wide_fault_.until && epoch >= *wide_fault_.until) return false;
  return wide_fault_.regional ? struck_sites_[site] : Dice{key_, 's', relay}.chance(wide_fault_.share);
}

Placement World::machine_at(SiteIndex site, bool home, Dice& dice) const {
  std::uint32_t provider = 1;
  while (!dice.chance(habits_.hall)) ++provider;
  provider = home ? kDataCentres + dice.below(kHomeProviders) : provider % kDataCentres;
  const std::uint32_t hall = site * (kDataCentres + kHomeProviders) + provider;
  Dice lasting{key_, 'h', hall};
  const double usual_home_ms = dice.chance(habits_.slow_homes) ? 11 : 3;
  return {.site = site,
          .hall = hall,
          .position = nudged(place(site), provider < kCentralHalls ? 0 : kOutskirtsDegrees, lasting),
          .line_ms = home ? dice.lognormal(usual_home_ms, 0.45) : dice.lognormal(0.25, 0.8),
          .home = home};
}

std::vector<Placement> World::volunteers(std::size_t count, Dice& dice) const {
  const Lottery hosted(shares_);
  const Lottery homes(home_shares_);
  std::vector<Placement> machines;
  for (auto left = static_cast<std::size_t>(habits_.fleets * static_cast<double>(count)); left >= kFleetPart;) {
    const std::size_t fleet = left / kFleetPart;
    machines.resize(machines.size() + fleet, machine_at(hosted.draw(dice), false, dice));
    left -= fleet;
  }
  while (machines.size() < count) {
    const bool home = dice.chance(habits_.homes);
    const Placement machine = machine_at((home ? homes : hosted).draw(dice), home, dice);
    const bool rack = !home && shares_[machine.site] > kLeastRackSiteShare && dice.chance(kRackChance);
    const double relays = rack ? std::min(kSmallestRack / dice.uniform(), kLargestRack) : 1;
    machines.resize(std::min(count, machines.size() + static_cast<std::size_t>(relays)), machine);
  }
  dice.shuffle(machines);
  return machines;
}

}  // namespace driftway
