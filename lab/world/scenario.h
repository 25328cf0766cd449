// A world, its relays and the colluders' conduct: all that decides what one relay measures and reports about another.
// The wire injects these delays into real packets, and `measure` computes the same in one process.
#pragma once

#include <limits>
#include <memory>

#include "frozen/rule4/rule4.h"
#include "lab/world/world.h"

namespace driftway {

inline constexpr double kFalseClaimKm = 1000;  // The promise is about claims farther off than this.
inline constexpr double kPromisedColludingShare = 0.15;

inline Microseconds time_of_ms(double ms) { return Microseconds{std::llround(ms * 1000)}; }
inline RoundTrip round_trip_of(double ms) { return RoundTrip::of(time_of_ms(ms)); }

// What a liar reports about an honest partner: what that partner saw, what suits its claim, or nothing if they differ.
enum class Tale : std::uint8_t { kEcho, kBoast, kWithhold };

// What a liar does in an epoch in which it has drawn an honest neighbour: nothing, file no report, or go offline.
enum class Dodge : std::uint8_t { kNone, kMute, kOffline };

// Before a liar moves, it slows its answers to the honest toward those that it will give from its host.
struct Rehearsal {
  Placement host;
  double line_ms = 0;                                        // That it will feign.
  double most_ms = std::numeric_limits<double>::infinity();  // That it adds in this epoch.
  bool spares_neighbours = false;
  std::vector<std::uint32_t> spared;  // Partners who know its true time. Ascending.

  bool operator==(const Rehearsal&) const = default;
};

struct Actor {
  std::uint32_t generation = 0;  // How many relays have had this place in the cast, this one included.
  bool listed = true;
  bool dark = false;     // It is listed, but down.
  bool veteran = false;  // It has a history that is older than the audit.
  bool colludes = false;
  bool mistaken = false;  // It is honest, but its claim is another town's.
  Claim claim;
  Placement body;                      // Where it is.
  std::vector<Placement> more_bodies;  // With anycast. Whichever is quickest answers.
  Placement face;                      // The machine that it imitates.

  double haste = 1;       // It imitates this share of the face's excess over light. Below 0 it adds no delay at all.
  double forge = 1;       // Toward its circle, only this share of that.
  bool shy = false;       // It ignores probers whom it cannot answer in time.
  double feigned_ms = 0;  // A slow line that it feigns toward the honest, and not toward its circle.
  Tale tale = Tale::kEcho;
  Dodge dodge = Dodge::kNone;  // Only without packets.
  std::int32_t circle = 0;     // Colluders forge times only within one.
  double stall_ms = 0;         // Toward every partner that is over 500 km away.
  double feint_ms = 0;         // Toward every partner that claims another country.
  std::optional<Rehearsal> rehearsal;
  bool slanders = false;
  bool victim = false;

  double lie_km() const { return distance(claim.position, body.position).value; }
  bool operator==(const Actor&) const = default;
};

// What those who slander do to victims within reach. With no delay, decoy or haste, they ignore them.
struct Slander {
  double reach_km = 0;
  std::optional<double> delay_ms;
  std::optional<Placement> decoy;  // They time the victim as if it were here.
  bool hasty = false;              // They report a time that beats light.
  bool by_report = false;          // They add the delay to their reports, and answer promptly.
};

// Relays are indices into the cast. Toward an honest prober, a colluder can only add delay or stay silent.
struct Scenario {
  std::shared_ptr<const World> world;
  std::vector<Actor> cast;
  Slander slander;

  // Volunteers, of whom these collude, but have done nothing yet.
  static Scenario of(std::shared_ptr<const World> world, const std::vector<bool>& colludes, Dice& dice);
  void join(std::uint32_t relay, const Placement& body);  // A new and truthful relay, on the side of the last one.
  void pose(std::uint32_t relay, const Placement& face);
  void rehome(std::uint32_t relay, Dice& dice);                       // To another provider of its site.
  void volunteer(std::span<const std::uint32_t> relays, Dice& dice);  // New relays, anywhere. A few are mistaken.

  const Claim& claim(std::uint32_t relay) const { return cast[relay].claim; }
  bool claims_falsely(std::uint32_t relay) const { return cast[relay].listed && cast[relay].lie_km() > kFalseClaimKm; }
  std::vector<std::uint32_t> listed() const;     // The roster.
  std::vector<rule4::Subject> founders() const;  // Of the roster.
  bool is_up(std::uint32_t relay, Epoch epoch) const;
  bool is_struck(std::uint32_t relay, Epoch epoch) const;  // By the world's wide fault, which spares the colluders.

  // The least round trip that their route allows, from any of the second's machines.
  double path_ms(std::uint32_t a, std::uint32_t b, Epoch epoch = {}) const;

  // The least round trip of a probe in this epoch, with what a colluding target adds. Empty if no answer comes.
  std::optional<double> probe_ms(std::uint32_t prober, std::uint32_t target, Epoch epoch) const;

  // What the prober puts in its report. An honest one reports what it measured.
  RoundTrip reported(std::uint32_t prober, std::uint32_t target, RoundTrip measured, Epoch epoch) const;

  // One epoch's reports without packets. The schedule is of the roster.
  Measurements measure(const Schedule& schedule, Epoch epoch) const;
};

}  // namespace driftway
