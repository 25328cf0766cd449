// For heirs.py: writes the sites, routes and rosters of `driftway-lab longrun --seed ARGUMENT` as floats.
#include <cstdio>
#include <string>

#include "lab/world/scenario.h"

int main(int /*count*/, char** arguments) {
  using namespace driftway;
  constexpr std::size_t kRelays = 9000;
  const std::uint64_t seed = std::stoull(arguments[1]);
  Scenario scenario = Scenario::draw({.seed = seed}, kRelays, 0, Attack{});
  const World& world = *scenario.world;
  const auto put = [](std::initializer_list<double> numbers) {
    for (const float number : numbers) std::fwrite(&number, sizeof number, 1, stdout);
  };
  put({1.0 * world.sites().size()});
  for (const Site& site : world.sites()) {
    put({site.share, 256.0 * site.place.country.text()[0] + site.place.country.text()[1]});
  }
  for (SiteIndex a = 0; a < world.sites().size(); ++a) {
    for (SiteIndex b = 0; b < world.sites().size(); ++b) put({world.km(a, b), world.route_ms(a, b)});
  }
  for (std::uint64_t epoch = 1; epoch <= 500; ++epoch) {
    Dice dice{seed, epoch};
    std::vector<bool> joined;
    while (joined.size() < kRelays) joined.push_back(dice.chance(epoch == 1 ? 0 : 0.005));
    for (std::size_t relay = 0; relay < kRelays; ++relay) dice.chance(0.01);  // Who is offline.
    const Cast fresh = draw_cast(world, kRelays, 0, dice);
    for (std::size_t relay = 0; relay < kRelays; ++relay) {
      if (joined[relay]) scenario.cast[relay] = fresh[relay];
      put({1.0 * scenario.cast[relay].site, joined[relay] ? 1.0 : 0.0, scenario.cast[relay].access_ms});
    }
  }
}
