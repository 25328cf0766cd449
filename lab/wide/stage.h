// The relays of one world and the colluders' conduct: all that decides what one reports about another.
#pragma once

#include <optional>

#include "geo/sphere.h"
#include "lab/wide/internet.h"

namespace driftway::wide {

// How a squad of liars answers and reports. Its default is to imitate a machine at the claim without a flaw.
struct Conduct {
  enum class Model : std::uint8_t { kMachine, kTypicalCurve, kQuickCurve };  // The times that it imitates.
  enum class Dodge : std::uint8_t { kNone, kMute, kOffline };  // In an epoch in which it has an honest neighbour.

  Model model = Model::kMachine;
  // The honest beyond this distance from the claim cannot catch it, since it has a host that is nearer to them. So it
  // is for a remote town that is claimed from a hub.
  double hidden_beyond_km = kSilence;
  bool pads = true;              // It holds back an answer that would come sooner than its model's.
  double haste = 1;              // It imitates this share of the model's excess over light.
  double forge = 1;              // Toward its circle, only this share of that.
  double roughness = 0;          // The spread that it gives a curve.
  double jitter = 1;             // Of the usual, in forged times.
  bool feigns_to_circle = true;  // Its circle too reports the line that it feigns.
  double shy = 0;                // The share of the squad that ignores whom it cannot answer in time.
  double slack_ms = 0;           // How late is still in time.
  bool boasts = false;           // It reports the time that suits its claim, whatever its partner saw.
  bool withholds = false;        // It reports no answer from those whom it could not answer in time.
  bool omits = false;            // It reports a partner that it finds silent as not asked.
  double mute = 0;               // The chance that it files no report.
  double naps = 0;               // The chance that the whole squad is offline.
  Dodge dodge = Dodge::kNone;
  std::uint32_t circle = 0;  // Colluders forge times only within one.
};

// How a mover prepares: it slows its answers to the honest to those that it will give from its host.
// With the last, its line seems to everybody to grow slower until it is the one that it will feign.
enum class Rehearsal : std::uint8_t { kNone, kTowardAll, kTowardOtherTowns, kTowardItsTown, kByDegrees, kAsALine };

// What all colluders do to their victims.
struct Slander {
  enum class Means : std::uint8_t { kStall, kIgnore, kReportSlow, kReportSilence, kReportQuick, kReportDecoy };

  Means means = Means::kStall;
  Region region;       // The victims are there.
  double victims = 1;  // Their share of the honest there.
  bool newcomers_only = false;
  double pairs = 1;   // The share of its victims that one colluder slanders.
  double epochs = 1;  // The share of epochs.
  double reach_km = 0;
  std::uint32_t from = 0;
  double delay_ms = 0;
  double delay_spread = 0;  // Between pairs, as a share of the delay.
  Machine decoy;            // They report the times to this.
};

// Truthful colluders report that slow neighbours are just quick enough. Liars who pose as slow lines need no more.
struct Flattery {
  double ms = 0;
  double spread = 0;
  double reach_km = 0;
  bool by_both_ends = false;  // The liar says so too.
  double honest = 0;          // The share of the honest whom they flatter too.
};

struct Actor {
  Machine body;  // Where it is.
  Claim claim;
  Point claimed;
  std::uint32_t generation = 0;
  std::uint32_t joins = 0;  // The first epoch in which it is listed.
  bool founder = false;
  bool colludes = false;

  // In this epoch.
  bool up = true;
  bool reports = true;
  double skips = 0;  // The share of its partners that it does not ask.
  bool is_victim = false;
  bool lies = false;
  std::uint32_t down_until = 0;

  // Of a colluder.
  std::uint32_t squad = 0;     // Squad 0 has those who take no part.
  Machine face;                // The machine that it imitates.
  std::vector<Machine> hosts;  // Where it is while it lies. Whichever is quickest answers.
  double feigned_ms = 0;       // A slow line that it feigns.
  bool shy = false;
  Rehearsal rehearsal = Rehearsal::kNone;
  std::uint32_t begins = 0;

  const Machine& seeming() const { return colludes ? face : body; }

  void name(const Claim& place) {
    claim = place;
    claimed = point_at(place.position);
  }
  void renew() {  // It takes a new key, or changes its claim.
    ++generation;
    founder = false;
  }
  void settle(const Machine& machine) {
    body = face = machine;
    name(machine.place);
  }
};

inline double km_between(const Actor& a, const Actor& b) { return distance_m(a.claimed, b.claimed) / 1000.0; }

struct Stage {
  std::uint64_t key = 0;
  Internet internet;
  std::vector<Actor> cast;
  std::vector<Conduct> squads{1};
  std::optional<Slander> slander;
  std::optional<Flattery> flattery;
  std::uint32_t epoch = 0;  // The launch is 0.

  std::vector<double> honest_by_site() const {
    std::vector<double> crowd(internet.terrain().size());
    for (const Actor& actor : cast) crowd[actor.body.site] += actor.colludes ? 0 : 1;
    return crowd;
  }
  double rtt_ms(const Machine& a, const Machine& b) const { return internet.rtt_ms(a, b, epoch); }
};

}  // namespace driftway::wide
