// The thin ladder of journal/rule-5-attacked.md. Fits verify from 0 to 8 of its ten liars, so this asks the proof.
#include <gtest/gtest.h>

#include "geo/zone_map.h"
#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace outside_ladder_test {
namespace {

constexpr int kSettlingEpochs = 5;
constexpr std::array kRungsKm = {108, 216, 324};

struct Ladder {
  Claim base;
  int northward;  // 1, or -1 for the south.

  Claim at(int km) const {
    const auto [latitude, longitude] = base.position;
    const Position position{static_cast<std::int16_t>(latitude + northward * km * 9 / 100), longitude};
    const std::vector<Country> countries = all_countries();
    return {std::ranges::max(countries, {}, [&](Country each) { return in_country({each, position}); }), position};
  }
};

constexpr std::array<Ladder, 10> kLadders = {{{kMontreal, 1},
                                              {kHelsinki, 1},
                                              {kMadrid, -1},
                                              {kMadrid, 1},
                                              {kLosAngeles, 1},
                                              {kWarsaw, -1},
                                              {kParis, -1},
                                              {kLondon, 1},
                                              {kVienna, -1},
                                              {kCities[12], 1}}};

// A truthful founder runs in each base, and one key claims each rung from there. The last has only hosts over 1,000 km
// from its claim. All pose as data centres with direct routes, as far as the quickest of their hosts allows.
TEST(Adversary, AThinLadderProvesNoFarLiar) {
  Network network(3);
  for (const Claim& hub : {kFrankfurt, kAmsterdam, kNewYork, kTokyo}) network.founders(45, hub);
  const Relays honest = network.all();
  std::vector<std::vector<Position>> hosts(network.size());  // By relay.
  const auto add = [&](int km) {
    const Relays before = network.all();
    for (const Ladder& ladder : kLadders) {
      network.hide(km == 0 ? network.founders(1, ladder.base) : network.add(1, ladder.at(km)), ladder.base);
      std::vector<Position>& own = hosts.emplace_back();
      if (km < kRungsKm.back()) own.push_back(ladder.base.position);
      for (const Claim& city : kCities) {
        if (distance(city.position, ladder.at(kRungsKm.back()).position).value > 1030) own.push_back(city.position);
      }
    }
    return network.after(before);
  };
  const Tamper posing = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [first, second] = std::minmax(from, to);
    if (among(honest, second)) return;
    const Position there = network.subjects[first].claim.position;
    Microseconds told{1000 + 20 * distance(there, network.subjects[second].claim.position).value};
    if (among(honest, first)) {
      const auto from_host = [&](Position host) { return network.model.at(distance(there, host)).fastest * 6 / 5; };
      told = std::max(told, std::ranges::min(hosts[second] | std::views::transform(from_host)));
    }
    time = RoundTrip::of(told);
  };
  Relays last = add(0);
  for (const int km : kRungsKm) {
    network.run(kSettlingEpochs, posing);
    last = add(km);
  }
  network.run(kSettlingEpochs, posing);
  const auto is_witness = [&](std::uint32_t relay) { return network.is_witness(relay); };
  KNOWN_BUG("version-5-climbs-a-thin-ladder", std::ranges::none_of(last, is_witness));
}

}  // namespace
}  // namespace outside_ladder_test
}  // namespace driftway::attacks
