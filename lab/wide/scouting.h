// What the colluders know of a world: where the honest are, which towns to claim, and where to host.
#pragma once

#include "lab/wide/schemes.h"

namespace driftway::wide {

class Scout {
 public:
  Scout(const Stage& stage, Draws& draws);

  std::vector<SiteIndex> towns_for(const Scheme& scheme, SiteIndex hub, Draws& draws) const;
  std::vector<SiteIndex> offers_for(const Scheme& scheme, Draws& draws) const;  // The sites at which it can rent.

  // The offers that are far enough from the town, the best first: at most as many as the scheme wants.
  std::vector<SiteIndex> hosts_for(const Scheme& scheme, SiteIndex town, std::span<const SiteIndex> offers,
                                   SiteIndex hub, Draws& draws) const;

  // The places around a town that its liars also claim: those with few honest relays.
  std::vector<SiteIndex> outposts_for(const Scheme& scheme, SiteIndex town, SiteIndex host, Draws& draws) const;

  // A point so far from the town, with no honest relay near it if that can be.
  Position lonely_spot(SiteIndex town, double km, Draws& draws) const;

  // This share of the honest find the host at most so much later than the town.
  double lateness_ms(SiteIndex host, SiteIndex town, double share) const;

 private:
  static constexpr std::size_t kSample = 96;

  const Terrain& terrain_;
  std::vector<double> at_site_;  // By site: the honest relays, as are the next three.
  std::vector<double> in_town_;
  std::vector<double> in_region_;
  std::vector<double> in_country_;
  std::array<SiteIndex, kSample> witnesses_{};
};

}  // namespace driftway::wide
