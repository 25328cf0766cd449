// Where relays can stand, how many do, and the routes between those sites.
#pragma once

#include "lab/wide/luck.h"
#include "lab/world/routes.h"

namespace driftway::wide {

using SiteIndex = std::uint32_t;
using Region = std::vector<bool>;             // By site.
using Kinds = std::vector<std::string_view>;  // Names of what was drawn.

struct Terrain {
  Routes routes;  // A site's relays are its share of all. Many have none, but a liar may claim them or host there.
  std::vector<float> kms;            // In step with the routes.
  std::vector<SiteIndex> hubs;       // By site: the large town of its country to which a home's traffic may be hauled.
  std::vector<SiteIndex> exchanges;  // By site: the large town elsewhere through which its detours lead.

  SiteIndex size() const { return static_cast<SiteIndex>(routes.sites.size()); }
  const Claim& place(SiteIndex site) const { return routes.sites[site].place; }
  double share(SiteIndex site) const { return routes.sites[site].relays; }
  double km(SiteIndex a, SiteIndex b) const { return kms[a * size() + b]; }
  double light_ms(SiteIndex a, SiteIndex b) const { return km(a, b) / kFibreKmPerMs; }
  double route_ms(SiteIndex a, SiteIndex b) const { return routes.between(a, b); }

  Region around(SiteIndex centre, double radius_km) const;
  Region country_of(SiteIndex site) const;

  // Draws sites by a function of their index.
  template <typename Appeal>
  Lottery lottery(const Appeal& appeal) const {
    constexpr double kLeast = 1e-15;  // So that it is never empty.
    std::vector<double> weights(size());
    for (SiteIndex site = 0; site < size(); ++site) weights[site] = kLeast + appeal(site);
    return Lottery(weights);
  }
};

// A plain one has few towns and smooth routes, as a study or a test would make it up.
Terrain draw_terrain(const Routes* mesh, bool is_plain, Draws& draws, Kinds& kinds);

// The built-in latency model.
double fastest_ms(double km);
double typical_ms(double km);

inline std::uint32_t key_of(Country country) { return country.code[0] * 256 + country.code[1]; }

}  // namespace driftway::wide
