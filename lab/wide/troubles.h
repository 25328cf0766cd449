// Faults that strike many machines at once. Each looks like some attack, and some attacks wait for one.
#pragma once

#include "lab/wide/terrain.h"

namespace driftway::wide {

struct Trouble {
  enum class Effect : std::uint8_t {
    kDown,
    kMute,       // The struck answer probes, but file no report.
    kCutOff,     // No packet passes between the struck and the rest.
    kRerouted,   // The routes between the struck and the rest change.
    kSlowLines,  // Each struck end adds the delay.
    kCongested,  // The long routes among the struck change.
    kRift,       // The struck providers are of two parties, and the routes between those change.
  };
  enum class Victims : std::uint8_t { kAnybody, kHonest, kFeigned };  // Only liars' pretence shows a feigned one.
  enum class Grain : std::uint8_t { kProvider, kMachine, kMachineAndHour };  // What is struck or spared as one.

  Effect effect = Effect::kDown;
  Region region;
  double share = 1;
  Grain grain = Grain::kMachine;
  Victims victims = Victims::kAnybody;
  std::uint32_t from = 0;
  std::uint32_t until = 0;  // The first epoch without it.

  // How a route changes.
  double stretch = 1;   // Of its excess over light.
  double added_ms = 0;  // Infinite if it is cut.
  double pairs = 1;     // The share of pairs of providers whose route does.
};

// Those of a world with or without an attacker. `crowd` is the honest of each site. Some strike only one town, and are
// as likely for a small one as for a hub. Otherwise a rule would learn that a small town's trouble is an attack.
std::vector<Trouble> draw_troubles(const Terrain& terrain, std::span<const double> crowd, std::uint32_t epochs,
                                   Draws& draws, Kinds& kinds);

// The routes between two towns gain a few ms, and no other time changes. The first has other neighbours, or it
// might as well have moved.
Trouble draw_slow_route(const Terrain& terrain, std::span<const double> crowd, std::uint32_t epochs, Draws& draws);

// One that hides an attack on the region: it silences or slows the honest there, or the liars feign it.
Trouble draw_cover(Region region, std::uint32_t begins, Draws& draws);

}  // namespace driftway::wide
