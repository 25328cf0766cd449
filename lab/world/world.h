// The truth that node code never sees: where machines are, and how long packets take between them.
//
// A world is a function of its key and its choices, so every process that has them derives the same delays.
#pragma once

#include "geo/sphere.h"
#include "lab/world/choices.h"
#include "lab/world/routes.h"

namespace driftway {

using SiteIndex = std::uint32_t;

// What befalls one packet's round trip on the lab's wire.
struct PacketNoise {
  double jitter_mean_ms = 1;
  double loss = 0.01;
};

// Where one machine is attached.
struct Placement {
  SiteIndex site = 0;
  std::uint32_t hall = 0;  // One provider's building at that site.
  Position position;
  double line_ms = 0;
  bool home = false;
  bool peered = false;  // Its provider is known to have no distant carrier and no backhaul.
  double luck = 0;      // The share of its routes' excess over light that this host saves.

  bool operator==(const Placement&) const = default;
};

// The choices of the same names. Their ranges are assumptions, wider than any one year of a real network.
struct Habits {
  double stretch = 0;
  double detoured = 0;
  double hall = 0;
  double homes = 0;
  double slow_homes = 0;
  double mistaken = 0;
  double churn = 0;
  double outages = 0;
  double transit = 0;
  double backhauled = 0;
  double slowed = 0;
  double evening = 0;
  double starved = 0;
  double rerouted = 0;
  double drift = 0;
  double rehomed = 0;
  double next_town = 0;
  double history = 1;
  double fleets = 0;
  double firewalled = 0;
  double peak = 0;
  double uplinks = 0;
};

// One fault that strikes many relays at once: the choices that begin with `struck`.
struct WideFault {
  enum class Kind : std::uint8_t { kPartition, kMute, kCongestion, kDown };

  double share = 0;
  Epoch from;
  std::optional<Epoch> until;  // The first epoch without it.
  bool regional = false;
  Kind kind = Kind::kPartition;
  double pairs = 1;
  double congestion_ms = 0;
};

class World {
 public:
  // With a mesh, half of the keys give a world on its routes.
  World(std::uint64_t key, const Settings& settings, const Routes* mesh = nullptr);

  std::uint64_t key() const { return key_; }
  const Settings& choices() const { return choices_.made(); }
  const Habits& habits() const { return habits_; }
  const WideFault& wide_fault() const { return wide_fault_; }
  bool strikes(std::uint32_t relay, SiteIndex site, Epoch epoch) const;  // The wide fault does.

  SiteIndex size() const { return static_cast<SiteIndex>(routes_.sites.size()); }
  const Claim& place(SiteIndex site) const { return routes_.sites[site].place; }
  const std::vector<double>& shares() const { return shares_; }  // By site: of the relays in data centres.
  double km(SiteIndex a, SiteIndex b) const { return distance_m(points_[a], points_[b]) / 1000.0; }
  double light_ms(SiteIndex a, SiteIndex b) const { return km(a, b) / kFibreKmPerMs; }
  double route_ms(SiteIndex a, SiteIndex b) const { return routes_.between(a, b); }  // Between usual providers.

  Placement machine_at(SiteIndex site, bool home, Dice& dice) const;
  std::vector<Placement> volunteers(std::size_t count, Dice& dice) const;  // In no order. Some share a rack.

  // The least round trip between two machines in one epoch: what their route allows, and with that hour's troubles.
  // Both are symmetric.
  double path_ms(const Placement& a, const Placement& b, Epoch epoch = {}) const;
  double rtt_ms(const Placement& a, const Placement& b, Epoch epoch) const;
  bool is_filtered(std::uint32_t relay, std::uint32_t other) const;  // By the firewall of either.

 private:
  void draw_shares(Dice& dice);
  void concentrate(Dice& dice);
  void draw_wide_fault();
  double carrier_ms(const Placement& machine) const;
  double backhaul_ms(const Placement& machine, const Placement& other) const;
  double slowed_ms(SiteIndex site, Epoch epoch) const;
  double uplink_ms(const Placement& machine, const Placement& other, Epoch epoch) const;
  double busy_ms(const Placement& machine, Epoch epoch) const;

  std::uint64_t key_;
  Choices choices_;
  Habits habits_;
  Routes routes_;
  std::vector<Point> points_;
  std::vector<double> shares_;
  std::vector<double> home_shares_;
  WideFault wide_fault_;
  std::vector<bool> struck_sites_;  // If it is regional.
};

}  // namespace driftway
