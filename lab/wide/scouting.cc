#include "lab/wide/scouting.h"

#include <algorithm>

namespace driftway::wide {

Scout::Scout(const Stage& stage, Draws& draws)
    : terrain_(stage.internet.terrain()),
      at_site_(stage.honest_by_site()),
      in_town_(terrain_.size()),
      in_region_(terrain_.size()),
      in_country_(terrain_.size()) {
  for (SiteIndex site = 0; site < terrain_.size(); ++site) {
    for (SiteIndex other = 0; other < terrain_.size(); ++other) {
      if (terrain_.km(site, other) < 80) in_town_[site] += at_site_[other];
      if (terrain_.km(site, other) < 1200) in_region_[site] += at_site_[other];
      if (terrain_.place(site).country == terrain_.place(other).country) in_country_[site] += at_site_[other];
    }
  }
  const Lottery honest(at_site_);
  std::ranges::generate(witnesses_, [&] { return honest.draw(draws); });
}

std::vector<SiteIndex> Scout::towns_for(const Scheme& scheme, SiteIndex hub, Draws& draws) const {
  const double power = draws.one_of({0.0, 0.3, 0.6, 1.0, 1.0, 1.4});
  const double small = draws.log_between(8, 250);
  const Country country = terrain_.place(draws.chance(0.6) ? hub : draws.below(terrain_.size())).country;
  const Lottery lottery = terrain_.lottery([&](SiteIndex site) -> double {
    const double busy = std::pow(at_site_[site] + 0.02, power);
    switch (scheme.aim) {
      case Aim::kBusy:
        return busy;
      case Aim::kSmallCountries:
        return in_country_[site] > 0 && in_country_[site] < small ? (at_site_[site] + 0.01) / in_country_[site] : 0;
      case Aim::kEmptyPlaces:
        return in_town_[site] <= small / 40 ? 1 : 0;
      case Aim::kNearItsHost:
        return terrain_.km(site, hub) > 1030 && terrain_.km(site, hub) < 1600 ? busy : 0;
      case Aim::kHubs:
        return at_site_[site] * at_site_[site];
      case Aim::kSmallTowns:
        return in_town_[site] > 1 && in_town_[site] < 40 ? 1 : 0;
      case Aim::kWatchedTowns:
        return in_town_[site] > 1 ? at_site_[site] / std::pow(in_town_[site], 0.4) : 0;
      case Aim::kRemoteTowns:
        return at_site_[site] / (in_town_[site] + 1) / (in_region_[site] - in_town_[site] + 20);
      case Aim::kQuicklyReached: {
        double least_ms = kSilence;
        for (SiteIndex host = 0; host < terrain_.size(); ++host) {
          if (terrain_.km(site, host) > scheme.least_lie_km)
            least_ms = std::min(least_ms, terrain_.route_ms(site, host));
        }
        return std::sqrt(at_site_[site]) * std::exp(-least_ms);
      }
      case Aim::kOneCountry:
        return terrain_.place(site).country == country ? at_site_[site] + 0.5 : 0;
      case Aim::kSmallTownsOfBusyRegions:
        break;
    }
    return std::sqrt(in_region_[site]) / (in_town_[site] + 10);
  });
  std::vector<SiteIndex> towns(scheme.towns);
  std::ranges::generate(towns, [&] { return lottery.draw(draws); });
  return towns;
}

std::vector<SiteIndex> Scout::offers_for(const Scheme& scheme, Draws& draws) const {
  std::vector<SiteIndex> offers;
  for (SiteIndex site = 0; site < terrain_.size(); ++site) {
    if (draws.chance(scheme.rents_anywhere ? 0.6 : 100 * terrain_.share(site) + 0.04)) offers.push_back(site);
  }
  return offers;
}

std::vector<SiteIndex> Scout::hosts_for(const Scheme& scheme, SiteIndex town, std::span<const SiteIndex> offers,
                                        SiteIndex hub, Draws& draws) const {
  constexpr std::size_t kShortList = 24;  // A host with a slow route to the town is late for its neighbours too.
  const bool wants_the_hub = scheme.hosting == Hosting::kOneHub || scheme.aim == Aim::kNearItsHost;
  if (wants_the_hub && scheme.hosts == 1 && terrain_.km(town, hub) > scheme.least_lie_km) return {hub};

  std::vector<std::pair<double, SiteIndex>> ranked;
  for (const SiteIndex offer : offers) {
    if (terrain_.km(town, offer) <= scheme.least_lie_km) continue;
    ranked.emplace_back(scheme.hosting == Hosting::kNearest ? terrain_.km(town, offer)
                        : scheme.hosting == Hosting::kAny   ? draws.uniform()
                                                            : terrain_.route_ms(town, offer),
                        offer);
  }
  std::ranges::sort(ranked);
  const bool wants_many = scheme.hosts > 8;
  ranked.resize(std::min(ranked.size(), wants_many ? 4 * kShortList : kShortList));
  if (scheme.hosting == Hosting::kLeastLate) {
    for (auto& [cost, host] : ranked) cost = 0.3 * cost + lateness_ms(host, town, 0.9);
    std::ranges::sort(ranked);
  }

  std::vector<SiteIndex> hosts;
  for (const auto& [cost, host] : ranked) {
    const auto is_close = [&](SiteIndex taken) { return terrain_.km(taken, host) < (wants_many ? 300 : 700); };
    if (hosts.size() < scheme.hosts && std::ranges::none_of(hosts, is_close)) hosts.push_back(host);
  }
  return hosts;
}

std::vector<SiteIndex> Scout::outposts_for(const Scheme& scheme, SiteIndex town, SiteIndex host, Draws& draws) const {
  const double most_honest = draws.one_of({0.0, 0.0, 3.0, 20.0});
  std::vector<SiteIndex> outposts;
  for (SiteIndex site = 0; site < terrain_.size(); ++site) {
    const double km = terrain_.km(town, site);
    const bool is_placed = scheme.outposts_lead_to_host ? km + terrain_.km(site, host) < 1.3 * terrain_.km(town, host)
                                                        : km < scheme.outposts_km;
    if (is_placed && km > 60 && in_town_[site] <= most_honest) outposts.push_back(site);
  }
  draws.shuffle(outposts);
  outposts.resize(std::min<std::size_t>(outposts.size(), draws.one_of({2, 6, 16, 60})));
  return outposts;
}

Position Scout::lonely_spot(SiteIndex town, double km, Draws& draws) const {
  std::array<Position, 8> spots;
  std::ranges::generate(spots, [&] { return set_aside(terrain_.place(town), km, draws); });
  return std::ranges::max(spots, {}, [&](Position spot) {
    Kilometres nearest = kFarthest;
    for (SiteIndex site = 0; site < terrain_.size(); ++site) {
      if (at_site_[site] > 0) nearest = std::min(nearest, distance(spot, terrain_.place(site).position));
    }
    return nearest;
  });
}

double Scout::lateness_ms(SiteIndex host, SiteIndex town, double share) const {
  std::array<double, kSample> late{};
  std::ranges::transform(witnesses_, late.begin(), [&](SiteIndex witness) {
    return terrain_.route_ms(host, witness) - terrain_.route_ms(town, witness);
  });
  double* chosen = late.begin() + std::lround(share * (kSample - 1));
  std::ranges::nth_element(late, chosen);
  return *chosen;
}

}  // namespace driftway::wide
