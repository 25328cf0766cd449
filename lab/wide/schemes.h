// What the colluders mean to do, before it is fitted to a world. Every choice is drawn, and then the kind of plot fixes
// the few that define it. So no kind is a single case.
#pragma once

#include "lab/wide/stage.h"

namespace driftway::wide {

// The towns that a squad claims.
enum class Aim : std::uint8_t {
  kBusy,  // As the honest are spread.
  kSmallCountries,
  kEmptyPlaces,
  kNearItsHost,  // Just over 1,000 km from one hub.
  kHubs,
  kSmallTowns,
  kWatchedTowns,    // Of any size, so long as they have honest relays.
  kRemoteTowns,     // Watched, but by few from outside.
  kQuicklyReached,  // Some host over 1,000 km off has a route there that nearly beats the fastest curve, or does.
  kOneCountry,      // All of its places, most of all the busy ones.
  kSmallTownsOfBusyRegions,
};

// How it chooses a far host for each.
enum class Hosting : std::uint8_t { kLeastLate, kNearest, kQuickest, kAny, kOneHub };

enum class Start : std::uint8_t {
  kAtLaunch,
  kJoin,
  kChange,     // It was truthful elsewhere, and changes its claim.
  kMove,       // It was at its claim from the launch.
  kShuttle,    // The same, and it comes back now and then.
  kVisit,      // It joins at its claim after the launch, and then moves.
  kFreshKeys,  // It takes a new key whenever it is refused.
  kWalk,       // It joins the later, the farther its claim is from its host.
  kWake,       // It is listed from the launch, but down.
  kSpeakUp,    // It lies from the launch, but files no report.
};

struct Scheme {
  double size = 1;  // Its share of the colluders who take part.
  Conduct conduct;

  Aim aim = Aim::kBusy;
  std::uint32_t towns = 1;
  double aside_km = 0;           // It claims a point so far from each.
  bool aside_from_host = false;  // Away from its host, which can then be nearer to the town.
  bool aside_alone = false;      // Away from the honest. Its hosts need then be far only from that point.
  double scatter_km = 0;         // Each claim differs by up to so much.
  double outposts = 0;  // The share of the liars who claim the places around the town, to prove it and each other.
  double outposts_km = 0;
  bool outposts_lead_to_host = false;  // They are a chain of smaller lies.

  Hosting hosting = Hosting::kLeastLate;
  double least_lie_km = 1030;
  std::uint32_t hosts = 1;  // For each town, under one address.
  double luck = 0;          // The share of their routes' excess over light that the hosts save.
  bool rents_anywhere = false;
  bool picks_its_host = false;
  bool shares_a_host = false;

  bool blends_in = false;  // It imitates the mix of lines that the honest have, and not the best.
  bool shares_a_face = false;
  double homes = 0;        // The share who imitate a home line.
  double own_line_ms = 0;  // What it imitates, or had before it moved, has a line of about so much more.
  double feigned_ms = 0;   // The median of a line that all feign.
  double line_spread = 0;
  double cover = 0;  // They feign a line that hides their lateness from this share of the honest.

  Start start = Start::kAtLaunch;
  std::uint32_t pace = 1;  // Over so many epochs.
  Rehearsal rehearsal = Rehearsal::kNone;
  double sponsors = 0;  // The share of the liars who lie from the launch, to vouch for the rest.

  double escorts = 0;     // The share who are really at their claims.
  double escorts_km = 0;  // They stand around the town, within so far.
  bool escorts_come_first = false;
  bool escorts_claim_aside = false;  // As the liars do, whose only neighbours they then are.
  double stones = 0;  // The share of the escorts who claim points on the way to the liars', and join one after another.

  bool has_cover = false;  // A trouble strikes the towns that it claims.
};

struct Plan {
  std::string_view name;
  double colluding = 0;  // Of all relays.
  double active = 1;     // Of the colluders.
  bool idle_ones_help = false;
  std::vector<Scheme> schemes;
  std::uint32_t begins = 0;
  std::uint32_t lasts = 0;
  bool has_lone_towns = false;  // Small groups of the honest stand far from all others.
  std::optional<Slander::Means> slander;
  bool slanders_newcomers = false;
  std::optional<Flattery> flattery;
};

// Of the kind that is named, or of any. Throws Error if there is no such kind.
Plan draw_plan(std::string_view name, Draws& draws);

}  // namespace driftway::wide
