// A made-up network whose sizes, routes and beacons come from a seed, for tests of what must hold in any world.
#pragma once

#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"
#include "tests/attacks/setting.h"

namespace driftway::attacks {

// No other town can prove these.
inline constexpr std::array kRemoteTowns = {kJohannesburg, kSydney, kAuckland, Claim{{'C', 'L'}, {-334, -707}}};

// Each is the only town of its country, and has one abroad within 300 km.
inline constexpr std::array kBorderTowns = {Claim{{'S', 'I'}, {461, 145}}, Claim{{'E', 'E'}, {594, 248}},
                                            Claim{{'H', 'U'}, {475, 190}}, Claim{{'H', 'R'}, {458, 160}}};

class RandomWorld : public testing::TestWithParam<std::uint32_t> {
 protected:
  RandomWorld() {
    network.routes = {number(0, 30), number(80, 130)};
    network.epoch = Epoch{1 + 1000 * GetParam()};
    for (const Claim& city : kCities) network.founders(number(30, 80), city);
    elsewhere = network.all();
  }

  std::uint32_t number(std::uint32_t least, std::uint32_t most) {
    return least + static_cast<std::uint32_t>(random_.below(most - least + 1));
  }
  int ms(std::uint32_t least, std::uint32_t most) { return static_cast<int>(number(least, most)); }
  Claim one_of(std::span<const Claim> places) { return places[random_.below(places.size())]; }

  Network network{0};
  Relays elsewhere;  // All that a test has not added.

 private:
  Random random_{hash_of("random world", GetParam()), "choices"};
};

inline auto seeds() {
  return testing::Range(0U,
                        static_cast<std::uint32_t>(std::stoul(setting("ATTACK_SEEDS", RULE_VERSION == 4 ? "8" : "2"))));
}

}  // namespace driftway::attacks
