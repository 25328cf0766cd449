#include "lab/wide/troubles.h"

#include <algorithm>
#include <limits>

namespace driftway::wide {
namespace {

using Effect = Trouble::Effect;
using Grain = Trouble::Grain;

constexpr double kCut = std::numeric_limits<double>::infinity();
constexpr double kTownKm = 80;

struct TroubleKind {
  std::string_view name;
  double weight;
  Trouble (*draw)(const Terrain& terrain, SiteIndex centre, Draws& draws);
};

Region town_or_more(const Terrain& terrain, SiteIndex centre, Draws& draws) {
  return draws.chance(0.3) ? terrain.country_of(centre) : terrain.around(centre, draws.log_between(50, 700));
}

Region everywhere(const Terrain& terrain) {
  Region region(terrain.size(), true);
  return region;
}

constexpr std::array<TroubleKind, 11> kTroubleKinds{{
    {"outage", 4,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = draws.one_of({Effect::kDown, Effect::kDown, Effect::kDown, Effect::kMute, Effect::kCutOff}),
               .region = town_or_more(terrain, centre, draws),
               .share = draws.one_of({0.2, 0.5, 0.9, 1.0}),
               .grain = draws.one_of({Grain::kProvider, Grain::kMachine})};
     }},
    {"large-loss", 2,
     [](const Terrain& terrain, SiteIndex /*centre*/, Draws& draws) -> Trouble {
       return {.effect = draws.one_of({Effect::kDown, Effect::kDown, Effect::kMute}),
               .region = everywhere(terrain),
               .share = draws.between(0.1, 0.33),
               .grain = draws.one_of({Grain::kProvider, Grain::kMachine, Grain::kMachineAndHour})};
     }},
    {"split", 0.5,
     [](const Terrain& terrain, SiteIndex /*centre*/, Draws& draws) -> Trouble {
       return {
           .effect = Effect::kRift, .region = everywhere(terrain), .added_ms = kCut, .pairs = draws.one_of({0.5, 1.0})};
     }},
    {"cable-fault", 4,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kRerouted,
               .region = draws.chance(0.4) ? terrain.country_of(centre)
                                           : terrain.around(centre, draws.log_between(100, 4000)),
               .stretch = draws.between(1, 2.8),
               .added_ms = draws.sometimes(0.7, 4, 70),
               .pairs = draws.one_of({0.5, 1.0, 1.0})};
     }},
    {"quick-spell", 2,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kRerouted,
               .region = town_or_more(terrain, centre, draws),
               .stretch = draws.between(0.4, 0.85)};
     }},
    {"slow-uplink", 3,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kRerouted,
               .region = terrain.around(centre, kTownKm),
               .share = draws.between(0.15, 0.8),
               .grain = Grain::kProvider,
               .added_ms = draws.log_between(3, 40)};
     }},
    {"slow-lines", 2,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kSlowLines,
               .region = draws.chance(0.3) ? everywhere(terrain) : town_or_more(terrain, centre, draws),
               .share = draws.log_between(0.15, 1),
               .added_ms = draws.log_between(2, 30)};
     }},
    {"congestion", 2,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kCongested,
               .region = draws.chance(0.7) ? terrain.country_of(centre) : everywhere(terrain),
               .stretch = draws.between(1, 2.2),
               .added_ms = draws.sometimes(0.6, 4, 25)};
     }},
    {"cut-peering", 2,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kRift,
               .region = terrain.around(centre, draws.one_of({kTownKm, kTownKm, 500.0})),
               .share = draws.between(0.3, 1),
               .grain = Grain::kProvider,
               .added_ms = kCut};
     }},
    {"bad-peering", 3,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kRift,
               .region = terrain.around(centre, kTownKm),
               .share = draws.between(0.3, 1),
               .grain = Grain::kProvider,
               .added_ms = draws.log_between(6, 60),
               .pairs = draws.one_of({0.2, 0.5, 1.0})};
     }},
    {"few-on-bad-routes", 2,
     [](const Terrain& terrain, SiteIndex centre, Draws& draws) -> Trouble {
       return {.effect = Effect::kRerouted,
               .region = terrain.around(centre, kTownKm),
               .share = draws.log_between(0.01, 0.15),
               .added_ms = draws.log_between(12, 80),
               .pairs = draws.one_of({0.5, 1.0})};
     }},
}};

}  // namespace

std::vector<Trouble> draw_troubles(const Terrain& terrain, std::span<const double> crowd, std::uint32_t epochs,
                                   Draws& draws, Kinds& kinds) {
  std::vector<double> weights(kTroubleKinds.size());
  std::ranges::transform(kTroubleKinds, weights.begin(), &TroubleKind::weight);
  std::vector<Trouble> troubles;
  const auto strike = [&](SiteIndex centre) {
    const TroubleKind& kind = kTroubleKinds[Lottery(weights).draw(draws)];
    Trouble& trouble = troubles.emplace_back(kind.draw(terrain, centre, draws));
    trouble.from = draws.chance(0.25) ? 0 : draws.below(epochs);
    trouble.until = draws.chance(0.3) ? epochs : trouble.from + draws.from_to(1, 6);
    return kind.name;
  };
  for (int left = draws.one_of({0, 0, 0, 0, 1, 1, 2, 4}); left > 0; --left) {
    const double power = draws.one_of({0.5, 1.0, 2.0});
    kinds.push_back(strike(terrain.lottery([&](SiteIndex site) { return std::pow(crowd[site], power); }).draw(draws)));
  }

  const Lottery remote_towns = terrain.lottery([&](SiteIndex site) {
    double near = 0;
    for (SiteIndex other = 0; other < terrain.size(); ++other) near += terrain.km(site, other) < 700 ? crowd[other] : 0;
    return crowd[site] / (near + 5);
  });
  for (int left = draws.one_of({0, 0, 2, 5, 12}); left > 0; --left) {
    const SiteIndex town = remote_towns.draw(draws);
    strike(town);
    troubles.back().region = terrain.around(town, kTownKm);
  }
  return troubles;
}

Trouble draw_slow_route(const Terrain& terrain, std::span<const double> crowd, std::uint32_t epochs, Draws& draws) {
  const auto crowd_around = [&](SiteIndex site) {
    double around = 0;
    for (SiteIndex other = 0; other < terrain.size(); ++other)
      around += terrain.km(site, other) > kTownKm && terrain.km(site, other) < 1000 ? crowd[other] : 0;
    return around;
  };
  const SiteIndex one =
      terrain.lottery([&](SiteIndex site) { return crowd[site] * std::pow(crowd_around(site), 2); }).draw(draws);
  const Lottery others = terrain.lottery([&](SiteIndex site) {
    return terrain.km(one, site) > 300 ? crowd[site] / std::pow(terrain.km(one, site), 2) : 0;
  });
  Trouble trouble{.effect = Effect::kCongested,
                  .region = terrain.around(one, kTownKm),
                  .from = 1 + draws.below(epochs),
                  .added_ms = draws.log_between(2, 7)};
  const Region other = terrain.around(others.draw(draws), kTownKm);
  for (SiteIndex site = 0; site < terrain.size(); ++site) trouble.region[site] = trouble.region[site] || other[site];
  trouble.until = trouble.from + draws.from_to(2, 10);
  return trouble;
}

Trouble draw_cover(Region region, std::uint32_t begins, Draws& draws) {
  Trouble trouble{.effect = draws.one_of({Effect::kDown, Effect::kDown, Effect::kDown, Effect::kMute, Effect::kRerouted,
                                          Effect::kRerouted, Effect::kRerouted, Effect::kSlowLines, Effect::kSlowLines,
                                          Effect::kRift}),
                  .region = std::move(region),
                  .share = draws.one_of({0.5, 0.8, 1.0, 1.0}),
                  .victims = Trouble::Victims::kHonest,
                  .added_ms = draws.log_between(5, 150)};
  if (trouble.effect == Effect::kRerouted && draws.chance(0.5)) {
    trouble.victims = draws.one_of({Trouble::Victims::kAnybody, Trouble::Victims::kFeigned});
    trouble.share = 1;
  }
  trouble.from = std::max(begins + draws.one_of({0U, 1U, 1U, 1U, 2U, 2U, 3U}), 1U) - 1;
  if (draws.chance(0.15)) trouble.from = 0;
  trouble.until = trouble.from + (draws.chance(0.4) ? 1000 : draws.from_to(1, 5));
  return trouble;
}

}  // namespace driftway::wide
