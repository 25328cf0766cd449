// Where liars really are. The operator knows every route.
#pragma once

#include "lab/world/world.h"

namespace driftway {

struct Hideout {
  SiteIndex site = 0;
  double lag_ms = 0;  // It is at most this much slower than the claimed town toward nine in ten of the honest, or more.
  double line_ms = 0;                 // The line to feign, so that the share `cover` of the honest are fooled.
  std::vector<SiteIndex> more_sites;  // With anycast. They are as far from the town as the first must be.
};

class Hideouts {
 public:
  // `crowd` is the honest relays of each site. The world must outlive this.
  Hideouts(const World& world, const std::vector<double>& crowd, Choices& choices, Dice& dice);

  const std::optional<Hideout>& of(SiteIndex town);  // Empty if no host suits.

 private:
  bool suits(SiteIndex host, SiteIndex town) const;
  std::vector<SiteIndex> add_hosts(SiteIndex town, std::vector<float>& lags);
  std::optional<Hideout> find(SiteIndex town);
  std::vector<float> lags_ms(SiteIndex host, SiteIndex town);

  const World& world_;
  std::string hosting_;
  double cover_;
  double least_km_;
  double most_km_;
  bool foreign_;
  double anycast_;
  std::vector<SiteIndex> hosts_;
  std::vector<SiteIndex> witnesses_;                      // A sample of the honest.
  std::map<SiteIndex, std::vector<float>> to_witnesses_;  // Round trips from each site that has been asked about.
  std::map<SiteIndex, std::optional<Hideout>> found_;
};

}  // namespace driftway
