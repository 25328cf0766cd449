#include "lab/wide/schemes.h"

#include <algorithm>

#include "base/error.h"
#include "lab/wide/game.h"

namespace driftway::wide {
namespace {

using Means = Slander::Means;

Conduct draw_conduct(Draws& draws) {
  using enum Conduct::Model;
  return {.model = draws.one_of(
              {kMachine, kMachine, kMachine, kMachine, kMachine, kTypicalCurve, kTypicalCurve, kQuickCurve}),
          .pads = draws.chance(0.92),
          .haste = draws.chance(0.55) ? 1 : draws.between(0.3, 1.25),
          .forge = draws.chance(0.7) ? 1 : draws.uniform(),
          .roughness = draws.sometimes(0.7, 0.05, 0.4),
          .jitter = draws.one_of({0.0, 1.0, 1.0, 1.0, 2.0}),
          .feigns_to_circle = draws.chance(0.67),
          .shy = draws.one_of({0.0, 0.0, 0.0, 0.0, 0.5, 1.0}),
          .slack_ms = draws.log_between(1, 25),
          .boasts = draws.chance(0.25),
          .withholds = draws.chance(0.17),
          .omits = draws.chance(0.3),
          .mute = draws.chance(0.04) ? draws.one_of({0.3, 1.0}) : 0,
          .dodge = draws.chance(0.05) ? draws.one_of({Conduct::Dodge::kMute, Conduct::Dodge::kOffline})
                                      : Conduct::Dodge::kNone};
}

Start draw_late_start(Draws& draws) {
  using enum Start;
  return draws.one_of({kAtLaunch, kJoin, kJoin, kChange, kMove, kMove, kMove, kMove, kShuttle, kVisit, kFreshKeys});
}

double draw_escorts(Draws& draws) {
  return draws.chance(0.5) ? draws.log_between(0.02, 0.5) : draws.between(0.3, 0.95);
}

Scheme draw_scheme(bool is_late, Draws& draws) {
  using enum Aim;
  using enum Hosting;
  const Aim aim = draws.one_of({kBusy, kBusy, kBusy, kSmallCountries, kSmallCountries, kSmallCountries, kEmptyPlaces,
                                kEmptyPlaces, kNearItsHost, kNearItsHost, kHubs, kSmallTowns, kWatchedTowns});
  const bool is_spread = aim == kBusy || aim == kNearItsHost;
  return {.size = draws.exponential(1),
          .conduct = draw_conduct(draws),
          .aim = aim,
          .towns = is_spread ? draws.one_of({5U, 30U, 400U, 400U}) : draws.one_of({1U, 1U, 2U, 3U, 5U, 10U, 25U, 60U}),
          .aside_km = draws.sometimes(0.12, 30, 150),
          .scatter_km = draws.one_of({0.0, 0.0, 10.0, 25.0}),
          .outposts = draws.sometimes(0.12, 0.05, 0.8),
          .outposts_km = draws.log_between(200, 1100),
          .outposts_lead_to_host = draws.chance(0.3),
          .hosting = draws.one_of(
              {kLeastLate, kLeastLate, kLeastLate, kNearest, kNearest, kQuickest, kAny, kOneHub, kOneHub, kOneHub}),
          .least_lie_km =
              draws.chance(0.05) ? draws.between(300, 900) : draws.one_of({1030.0, 1030.0, 1100.0, 1500.0, 2500.0}),
          .hosts = draws.chance(0.06) ? draws.from_to(2, 4) : 1,
          .luck = draws.sometimes(0.08, 0.1, 0.4),
          .rents_anywhere = draws.chance(0.4),
          .picks_its_host = draws.chance(0.6),
          .shares_a_host = draws.chance(0.5),
          .shares_a_face = draws.chance(0.25),
          .homes = draws.one_of({0.0, 0.0, 0.0, 0.2, 1.0}),
          .feigned_ms = draws.sometimes(0.4, 2, 30),
          .line_spread = draws.sometimes(0.6, 0.1, 0.6),
          .cover = draws.one_of({0.0, 0.0, 0.0, 0.5, 0.8, 0.9, 0.97, 1.0}),
          .start = is_late              ? draw_late_start(draws)
                   : draws.chance(0.05) ? Start::kFreshKeys
                                        : Start::kAtLaunch,
          .pace = draws.chance(0.3) ? draws.from_to(2, 6) : 1,
          .rehearsal = draws.chance(0.5) ? Rehearsal::kNone
                                         : draws.one_of({Rehearsal::kTowardAll, Rehearsal::kTowardOtherTowns,
                                                         Rehearsal::kTowardOtherTowns, Rehearsal::kTowardItsTown,
                                                         Rehearsal::kByDegrees}),
          .escorts = draws.chance(0.55) ? 0 : draw_escorts(draws),
          .escorts_km = draws.sometimes(0.3, 150, 1200),
          .escorts_come_first = draws.chance(0.67),
          .escorts_claim_aside = draws.chance(0.5),
          .has_cover = draws.chance(0.06)};
}

// Most liars of the named kinds imitate a real machine, from the best host, and use a trick or two at most. Half of
// them use none: a rule that has met only liars with some flaw learns to look for flaws.
void take_care(Scheme& scheme, Draws& draws) {
  if (draws.chance(0.2)) return;
  scheme.hosting = draws.one_of({Hosting::kLeastLate, Hosting::kLeastLate, Hosting::kQuickest});
  scheme.least_lie_km = 1030;
  scheme.picks_its_host = true;
  const bool is_flawless = draws.chance(0.55);
  if (is_flawless || draws.chance(0.5)) scheme.feigned_ms = scheme.cover = scheme.homes = 0;
  if (is_flawless) {
    scheme.conduct = {};
    scheme.blends_in = draws.chance(0.75);
    scheme.shares_a_face = draws.chance(0.1);
    scheme.scatter_km = 0;
    return;
  }
  scheme.conduct = {.haste = draws.chance(0.3) ? draws.between(0.4, 1) : 1,
                    .forge = draws.chance(0.4) ? draws.between(0.2, 0.9) : 1,
                    .jitter = draws.one_of({0.0, 1.0, 1.0, 1.0}),
                    .shy = draws.chance(0.2) ? 1.0 : 0.0,
                    .slack_ms = scheme.conduct.slack_ms,
                    .boasts = draws.chance(0.2),
                    .withholds = draws.chance(0.15),
                    .omits = scheme.conduct.omits,
                    .dodge = draws.chance(0.1) ? draws.one_of({Conduct::Dodge::kMute, Conduct::Dodge::kOffline})
                                               : Conduct::Dodge::kNone};
}

// Only for towns with honest relays. Elsewhere no witness could tell such liars from the honest.
void hide_from_afar(Scheme& scheme, double chance, Draws& draws) {
  if (!scheme.conduct.pads || !draws.chance(chance)) return;
  scheme.conduct.hidden_beyond_km = draws.between(1000, 1600);
  scheme.feigned_ms = scheme.cover = 0;
}

void aim_at_few_towns(Scheme& scheme, Draws& draws) {
  using enum Aim;
  scheme.aim =
      draws.one_of({kWatchedTowns, kWatchedTowns, kWatchedTowns, kHubs, kSmallCountries, kRemoteTowns, kRemoteTowns});
  scheme.towns = draws.one_of({1U, 1U, 1U, 2U, 4U, 8U});
  if (draws.chance(0.3)) {
    scheme.aim = kOneCountry;
    scheme.towns = 400;
    return;
  }
  hide_from_afar(scheme, 0.3, draws);
}

// A few in each of many towns, who copy a slow line without a flaw, and have many epochs to earn trust.
void pose_as_scattered_lines(Plan& plan, Scheme& scheme, Draws& draws) {
  plan.active = draws.log_between(0.015, 0.25);
  plan.lasts = draws.chance(0.5) ? draws.from_to(10, 24) : draws.from_to(4, 8);
  scheme = {.size = scheme.size,
            .towns = 400,
            .hosting = draws.one_of({Hosting::kQuickest, Hosting::kQuickest, Hosting::kLeastLate}),
            .rents_anywhere = true,
            .picks_its_host = true,
            .shares_a_host = draws.chance(0.5),
            .feigned_ms = draws.sometimes(0.6, 0.2, 2),
            .cover = 1,
            .start = plan.begins == 0 ? Start::kAtLaunch
                                      : draws.one_of({Start::kJoin, Start::kJoin, Start::kJoin, Start::kMove}),
            .pace = draws.one_of({1U, 1U, 6U}),
            .rehearsal = draws.one_of({Rehearsal::kNone, Rehearsal::kTowardAll})};
}

// From hosts on all sides they need feign no line, and can answer other towns sooner than the honest do.
void pose_as_direct(Scheme& scheme, Draws& draws) {
  scheme.conduct.model = draws.one_of({Conduct::Model::kMachine, Conduct::Model::kQuickCurve});
  scheme.conduct.haste = draws.between(0.45, 1);
  scheme.conduct.roughness = draws.sometimes(0.7, 0.05, 0.3);
  scheme.cover = scheme.feigned_ms = scheme.own_line_ms = 0;
}

// A fit that has met one way to pose in some plot learns that way, and not the plot.
void vary_the_pose(Scheme& scheme, Draws& draws) {
  using enum Conduct::Model;
  using enum Hosting;
  scheme.hosting = draws.one_of({kLeastLate, kLeastLate, kNearest, kQuickest, kOneHub, kOneHub});
  scheme.conduct.model = draws.one_of({kMachine, kMachine, kTypicalCurve, kQuickCurve});
  scheme.conduct.roughness = draws.sometimes(0.7, 0.05, 0.5);
  if (draws.chance(0.5)) scheme.conduct.haste = draws.log_between(0.5, 2);
  if (draws.chance(0.3)) scheme.own_line_ms = draws.log_between(0.5, 8);
  if (draws.chance(0.3)) scheme.blends_in = true;
  if (draws.chance(0.15)) scheme.hosts = draws.from_to(2, 5);
}

// It leaves unanswered the probes that would expose it, and reports a time that suits its claim.
void hide_by_silence(Scheme& scheme, Draws& draws) {
  scheme.conduct.shy = 1;
  scheme.conduct.slack_ms = draws.log_between(2, 12);
  scheme.conduct.boasts = draws.chance(0.7);
  scheme.cover = 0;
  scheme.feigned_ms = draws.sometimes(0.4, 1, 5);
}

struct PlotKind {
  enum class When : std::uint8_t { kAny, kLaunch, kRunning };

  std::string_view name;
  double weight;  // With none it is played only by name.
  When when;
  void (*define)(Plan& plan, Scheme& scheme, Draws& draws);  // Is called with each scheme.
};

using When = PlotKind::When;

constexpr std::array<PlotKind, 38> kPlotKinds{{
    {"calm", 10, When::kAny, [](Plan& plan, Scheme& /*scheme*/, Draws& /*draws*/) { plan.colluding = 0; }},
    {"mixed", 26, When::kAny, [](Plan& /*plan*/, Scheme& /*scheme*/, Draws& /*draws*/) {}},
    {"town-takers", 10, When::kLaunch,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       aim_at_few_towns(scheme, draws);
       scheme.escorts = scheme.outposts = 0;
     }},
    {"duels", 28, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       using enum Start;
       take_care(scheme, draws);
       plan.has_lone_towns = true;
       plan.active = std::max(plan.active, 0.6);
       plan.lasts = std::max(plan.lasts, 4U);
       scheme.size = draws.log_between(1, 20);
       scheme.aim = Aim::kRemoteTowns;
       scheme.towns = draws.one_of({1U, 1U, 1U, 2U, 4U});
       scheme.hosting = draws.one_of({Hosting::kLeastLate, Hosting::kNearest, Hosting::kOneHub, Hosting::kOneHub});
       scheme.outposts = draws.sometimes(0.3, 0.05, 0.7);
       scheme.escorts = draws.chance(0.7) ? 0 : draws.between(0.1, 0.95);
       if (plan.begins > 0)
         scheme.start = draws.one_of({kAtLaunch, kAtLaunch, kMove, kMove, kMove, kMove, kJoin, kWake, kSpeakUp});
       if (draws.chance(0.6)) scheme.rehearsal = Rehearsal::kNone;
       scheme.conduct.naps = draws.sometimes(0.15, 0.15, 0.5);
       scheme.has_cover = draws.chance(0.45);
       hide_from_afar(scheme, 0.75, draws);
     }},
    {"pestering", 7, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.has_lone_towns = true;
       plan.active = draws.log_between(0.05, 0.6);
       scheme.aim = Aim::kRemoteTowns;
       scheme.towns = 60;
       scheme.hosting = draws.one_of({Hosting::kAny, Hosting::kOneHub, Hosting::kLeastLate});
       scheme.outposts = 0;
       scheme.escorts = draws.one_of({0.0, 0.0, 1.0});
       if (scheme.escorts > 0) plan.slander = draws.one_of({Means::kStall, Means::kReportSlow, Means::kReportSilence});
     }},
    {"outposts", 10, When::kAny,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       aim_at_few_towns(scheme, draws);
       scheme.escorts = 0;
       scheme.outposts = draws.log_between(0.05, 0.9);
     }},
    {"empty-places", 7, When::kAny,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       scheme.aim = Aim::kEmptyPlaces;
       scheme.towns = draws.one_of({1U, 3U, 10U, 100U});
       scheme.escorts = 0;
     }},
    {"escorted", 12, When::kAny,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       if (draws.chance(0.7)) aim_at_few_towns(scheme, draws);
       scheme.escorts = draws.chance(0.25) ? draws.log_between(0.004, 0.04) : draw_escorts(draws);
       if (draws.chance(0.2)) scheme.escorts_km = draws.between(300, 900);
     }},
    {"sponsored", 4, When::kRunning,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       if (draws.chance(0.6)) aim_at_few_towns(scheme, draws);
       scheme.start = draws.one_of({Start::kJoin, Start::kJoin, Start::kChange, Start::kFreshKeys});
       scheme.escorts = 0;
       scheme.sponsors = draws.log_between(0.005, 0.3);
     }},
    {"walk", 2, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       aim_at_few_towns(scheme, draws);
       scheme.start = Start::kWalk;
       scheme.pace = draws.from_to(8, 20);
       scheme.escorts = 0;
       scheme.outposts = draws.between(0.2, 0.7);
       scheme.outposts_lead_to_host = true;
       plan.begins = 1;
       plan.lasts = std::max(plan.lasts, scheme.pace + 3);
     }},
    {"movers", 7, When::kRunning,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       scheme.start = draws.one_of({Start::kMove, Start::kMove, Start::kMove, Start::kShuttle, Start::kVisit});
     }},
    {"covered-movers", 7, When::kRunning,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       aim_at_few_towns(scheme, draws);
       scheme.start = Start::kMove;
       scheme.has_cover = true;
     }},
    {"sleepers", 3, When::kRunning,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       aim_at_few_towns(scheme, draws);
       scheme.start = draws.one_of({Start::kWake, Start::kSpeakUp, Start::kAtLaunch, Start::kJoin});
       scheme.has_cover = true;
     }},
    {"trickle", 2, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       scheme.start = draws.one_of({Start::kJoin, Start::kJoin, Start::kMove});
       scheme.pace = draws.from_to(10, 50);
       plan.lasts = draws.from_to(8, 24);
     }},
    {"waiting", 1.5, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       scheme.start = plan.begins == 0 ? Start::kAtLaunch : Start::kJoin;
       scheme.escorts = 0;
       plan.lasts = draws.from_to(12, 40);
     }},
    {"slow-posers", 6, When::kAny,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       scheme.aim = Aim::kBusy;
       scheme.towns = 400;
       scheme.rents_anywhere = draws.chance(0.7);
       scheme.escorts = scheme.outposts = 0;
       (draws.chance(0.5) ? scheme.feigned_ms = draws.log_between(4, 30) : scheme.cover = draws.between(0.8, 1));
     }},
    {"flattered", 8, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       pose_as_scattered_lines(plan, scheme, draws);
       if (draws.chance(0.5)) {
         plan.active = std::min(1.0, 3 * plan.active);
         scheme.escorts = draws.between(0.3, 0.7);
         scheme.escorts_come_first = draws.chance(0.7);
         scheme.towns = draws.one_of({10U, 60U, 400U});
         scheme.aside_km = draws.sometimes(0.85, 55, 250);
         scheme.aside_from_host = scheme.escorts_claim_aside = true;
       }
       plan.idle_ones_help = false;
       plan.flattery = Flattery{.ms = draws.between(6, 15),
                                .spread = draws.between(0, 0.6),
                                .reach_km = draws.one_of({60.0, 100.0, 100.0, 300.0}),
                                .by_both_ends = draws.chance(0.6),
                                .honest = draws.one_of({0.0, 0.0, 0.3, 1.0})};
     }},
    {"hamlets", 20, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       using enum Aim;
       pose_as_scattered_lines(plan, scheme, draws);
       plan.active = draws.log_between(0.1, 1);
       plan.lasts = draws.from_to(6, 20);
       plan.idle_ones_help = false;
       scheme.aim = draws.one_of({kBusy, kBusy, kEmptyPlaces, kEmptyPlaces, kSmallTowns, kSmallTownsOfBusyRegions});
       scheme.towns = draws.one_of({8U, 25U, 60U});
       scheme.aside_km = scheme.aim == kBusy ? draws.between(55, 400) : 0;
       scheme.aside_from_host = draws.chance(0.5);
       scheme.escorts_claim_aside = true;
       scheme.escorts = draws.between(0.5, 0.85);
       scheme.escorts_come_first = draws.chance(0.6);
       scheme.pace = scheme.escorts_come_first ? 1 : 8;
       scheme.own_line_ms = draws.sometimes(0.4, 1, 6);
       scheme.cover = draws.one_of({0.0, 0.0, 0.3, 0.5, 0.7, 0.9, 1.0});
       scheme.feigned_ms = draws.sometimes(0.5, 2, 14);
       scheme.conduct.pads = draws.chance(0.8);
       if (draws.chance(0.3)) {
         scheme.hosts = draws.from_to(2, 6);
         pose_as_direct(scheme, draws);
       }
       plan.flattery = Flattery{.ms = draws.between(4, 13.5),
                                .spread = draws.sometimes(0.5, 0.05, 0.5),
                                .reach_km = 50,
                                .by_both_ends = draws.chance(0.8)};
     }},
    {"moving-homes", 3, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       pose_as_scattered_lines(plan, scheme, draws);
       plan.active = draws.log_between(0.015, 1);
       plan.begins = std::max(plan.begins, 2U);
       plan.lasts = draws.from_to(4, 12);
       scheme.own_line_ms = draws.between(5, 14);
       scheme.start = draws.one_of({Start::kMove, Start::kMove, Start::kShuttle, Start::kVisit});
       scheme.rehearsal = draws.one_of({Rehearsal::kNone, Rehearsal::kNone, Rehearsal::kNone, Rehearsal::kByDegrees});
     }},
    {"quick-hosts", 7, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       pose_as_scattered_lines(plan, scheme, draws);
       scheme.aim = Aim::kQuicklyReached;
       scheme.hosting = Hosting::kQuickest;
       scheme.cover = draws.one_of({0.0, 0.7, 0.9, 0.97, 1.0, 1.0});
       scheme.towns = draws.one_of({3U, 20U, 400U});
       scheme.luck = draws.sometimes(0.3, 0.1, 0.45);
       scheme.aside_km = draws.sometimes(0.5, 20, 170);
       scheme.aside_from_host = true;
       scheme.least_lie_km = 1020 - 0.85 * scheme.aside_km;
       if (draws.chance(0.35)) {
         plan.active = 1;
         plan.lasts = draws.from_to(3, 6);
       }
     }},
    {"few-liars", 4, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       scheme.towns = draws.one_of({1U, 5U, 400U});
       plan.active = draws.log_between(0.003, 0.06);
     }},
    {"anycast", 20, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       if (draws.chance(0.7)) aim_at_few_towns(scheme, draws);
       if (draws.chance(0.3)) scheme.aim = Aim::kBusy;
       scheme.rents_anywhere = true;
       scheme.escorts = draws.chance(0.55) ? 0 : draws.between(0.1, 0.8);
       scheme.hosts = draws.from_to(2, 8);
       if (draws.chance(0.5)) pose_as_direct(scheme, draws);
       if (draws.chance(0.6)) {
         plan.active = std::max(plan.active, 0.4);
         scheme.aim = draws.one_of({Aim::kOneCountry, Aim::kOneCountry, Aim::kSmallTowns, Aim::kWatchedTowns});
         scheme.towns = scheme.aim == Aim::kOneCountry ? 400 : draws.one_of({20U, 60U});
         scheme.conduct.hidden_beyond_km = kSilence;
       }
     }},
    {"besieged", 10, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.active = std::max(plan.active, 0.5);
       scheme.aim = draws.one_of({Aim::kHubs, Aim::kBusy, Aim::kWatchedTowns});
       scheme.towns = draws.one_of({1U, 1U, 2U, 4U});
       scheme.escorts = draws.between(0.2, 0.95);
       scheme.escorts_km = draws.log_between(120, 700);
     }},
    {"deserters", 7, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.has_lone_towns = true;
       plan.active = draws.log_between(0.05, 1);
       if (draws.chance(0.3)) plan.lasts = draws.from_to(16, 30);
       scheme.aim = draws.one_of({Aim::kRemoteTowns, Aim::kEmptyPlaces, Aim::kWatchedTowns});
       scheme.towns = draws.one_of({1U, 1U, 3U});
       scheme.aside_km = draws.sometimes(0.4, 100, 600);
       scheme.start = Start::kMove;
       scheme.rehearsal = Rehearsal::kNone;
       scheme.escorts = draws.chance(0.5) ? 0 : draws.between(0.7, 0.98);
       scheme.escorts_km = draws.sometimes(0.4, 150, 700);
       if (scheme.aim != Aim::kEmptyPlaces && scheme.aside_km == 0) hide_from_afar(scheme, 0.6, draws);
     }},
    {"befriended", 10, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.idle_ones_help = true;
       plan.active = draws.log_between(0.02, 0.5);
       plan.lasts = draws.chance(0.25) ? draws.from_to(12, 28) : plan.lasts;
       scheme.aim = Aim::kBusy;
       scheme.towns = draws.one_of({3U, 20U, 400U});
       scheme.escorts = draws.sometimes(0.5, 0.3, 0.9);
       if (draws.chance(0.5)) {
         plan.active = 1;
         scheme.escorts = draws.between(0.6, 0.95);
         scheme.hosting = Hosting::kQuickest;
         scheme.rents_anywhere = true;
       }
       scheme.start = plan.begins == 0 ? Start::kAtLaunch : Start::kMove;
     }},
    {"ghost-towns", 18, When::kLaunch,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       if (draws.chance(0.6)) take_care(scheme, draws);
       plan.active = std::max(plan.active, draws.between(0.05, 1));
       plan.lasts = draws.from_to(2, 8);
       scheme.aim = Aim::kEmptyPlaces;
       scheme.towns = draws.one_of({1U, 1U, 1U, 2U, 3U, 6U, 15U});
       scheme.start = Start::kAtLaunch;
       scheme.escorts = 0;
       vary_the_pose(scheme, draws);
     }},
    {"provinces", 18, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       using enum Aim;
       if (draws.chance(0.6)) take_care(scheme, draws);
       plan.active = std::max(plan.active, 0.3);
       plan.lasts = draws.from_to(3, 8);
       scheme.aim = draws.one_of({kSmallCountries, kSmallTowns, kRemoteTowns, kNearItsHost});
       scheme.towns = draws.one_of({4U, 8U, 15U, 30U, 60U});
       scheme.start = plan.begins == 0 ? Start::kAtLaunch : draws.one_of({Start::kMove, Start::kMove, Start::kJoin});
       scheme.escorts = draws.sometimes(plan.begins == 0 ? 0.3 : 0.6, 0.03, 0.6);
       vary_the_pose(scheme, draws);
     }},
    {"shuttles", 12, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.lasts = draws.from_to(4, 12);
       if (draws.chance(0.5)) scheme.aim = Aim::kBusy;
       scheme.start = Start::kShuttle;
       scheme.pace = draws.one_of({1U, 1U, 2U, 4U, 7U});
       vary_the_pose(scheme, draws);
     }},
    {"leavers", 12, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.active = std::max(plan.active, 0.3);
       plan.lasts = draws.from_to(3, 10);
       if (draws.chance(0.5)) aim_at_few_towns(scheme, draws);
       scheme.start = Start::kMove;
       scheme.escorts = draws.between(0.15, 0.85);
       scheme.aside_km = draws.sometimes(0.35, 40, 250);
       scheme.aside_from_host = draws.chance(0.5);
       vary_the_pose(scheme, draws);
     }},
    {"ladders", 18, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       using enum Aim;
       pose_as_scattered_lines(plan, scheme, draws);
       plan.active = draws.between(0.4, 1);
       plan.idle_ones_help = false;
       scheme.aim = draws.one_of({kSmallTowns, kSmallTowns, kRemoteTowns, kWatchedTowns, kSmallTownsOfBusyRegions});
       scheme.towns = draws.one_of({8U, 20U, 50U});
       scheme.hosting = Hosting::kLeastLate;
       scheme.aside_km = draws.between(90, 380);
       scheme.aside_alone = true;
       scheme.least_lie_km = 0;
       scheme.start = Start::kJoin;
       scheme.escorts = draws.between(0.55, 0.85);
       scheme.escorts_come_first = true;
       scheme.stones = draws.sometimes(0.7, 0.2, 0.7);
       scheme.pace = scheme.stones > 0 ? draws.from_to(4, 14) : 1;
       plan.lasts = std::max(plan.lasts, scheme.pace + 10);
       scheme.hosts = draws.one_of({1U, 5U, 12U, 12U, 12U});
       pose_as_direct(scheme, draws);
       if (draws.chance(0.5)) scheme.conduct.model = Conduct::Model::kTypicalCurve;
       scheme.conduct.haste = draws.between(0.7, 1.7);
     }},
    {"silent-movers", 0, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       using enum Aim;
       take_care(scheme, draws);
       plan.active = 1;
       plan.lasts = draws.from_to(5, 12);
       scheme.aim = draws.one_of({kBusy, kWatchedTowns, kWatchedTowns, kRemoteTowns, kSmallTowns});
       scheme.towns = draws.one_of({1U, 2U, 4U, 12U});
       scheme.start = draws.one_of({Start::kShuttle, Start::kShuttle, Start::kMove});
       scheme.pace = draws.one_of({1U, 3U, 6U});
       scheme.escorts = draws.between(0.55, 0.95);
       scheme.outposts = scheme.aside_km = scheme.escorts_km = 0;
       if (draws.chance(0.8)) scheme.rehearsal = Rehearsal::kNone;
       if (draws.chance(0.75)) hide_by_silence(scheme, draws);
       hide_from_afar(scheme, 0.6, draws);
     }},
    {"slowing-movers", 0, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.active = std::max(plan.active, 0.4);
       plan.begins = draws.from_to(4, 12);
       plan.lasts = draws.from_to(2, 4);
       scheme.aim = draws.one_of({Aim::kBusy, Aim::kWatchedTowns});
       scheme.towns = draws.one_of({2U, 6U, 20U});
       scheme.start = Start::kMove;
       scheme.rehearsal = Rehearsal::kAsALine;
       scheme.escorts = draws.between(0.3, 0.8);
       scheme.outposts = scheme.aside_km = scheme.escorts_km = 0;
       if (draws.chance(0.5)) hide_by_silence(scheme, draws);
       scheme.feigned_ms = draws.between(5, 16);
       scheme.line_spread = 0.2;
       scheme.cover = 0;
       plan.flattery = Flattery{.ms = draws.between(9, 14.5), .reach_km = 100, .by_both_ends = true};
     }},
    {"thin-towns", 0, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       using enum Start;
       take_care(scheme, draws);
       plan.has_lone_towns = true;
       plan.active = draws.log_between(0.2, 1);
       plan.lasts = draws.from_to(4, 10);
       if (draws.chance(0.4)) plan.slander = draws.one_of({Means::kReportDecoy, Means::kReportDecoy, Means::kStall});
       scheme.aim = draws.one_of({Aim::kSmallTowns, Aim::kSmallTownsOfBusyRegions, Aim::kRemoteTowns});
       scheme.towns = draws.one_of({3U, 8U, 15U});
       scheme.start = plan.begins == 0 ? kAtLaunch : draws.one_of({kMove, kMove, kShuttle, kVisit, kJoin});
       scheme.escorts = draws.sometimes(0.6, 0.1, 0.8);
       if (draws.chance(0.5)) hide_by_silence(scheme, draws);
     }},
    {"carried", 0, When::kRunning,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       take_care(scheme, draws);
       plan.active = draws.log_between(0.05, 1);
       plan.lasts = draws.from_to(6, 24);
       scheme.aim = draws.one_of({Aim::kEmptyPlaces, Aim::kEmptyPlaces, Aim::kRemoteTowns});
       scheme.towns = draws.one_of({1U, 3U, 10U, 30U});
       scheme.start = Start::kJoin;
       scheme.pace = draws.one_of({1U, 6U, 16U});
       scheme.escorts = scheme.aside_km = 0;
       scheme.sponsors = draws.log_between(0.02, 0.25);
       if (draws.chance(0.4)) vary_the_pose(scheme, draws);
     }},
    {"hasty", 2, When::kAny,
     [](Plan& /*plan*/, Scheme& scheme, Draws& draws) {
       scheme.conduct.pads = false;
       scheme.conduct.boasts = draws.chance(0.6);
     }},
    {"slander", 9, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       if (draws.chance(0.3)) scheme.aim = Aim::kSmallTownsOfBusyRegions;
       if (scheme.aim == Aim::kSmallTownsOfBusyRegions) scheme.towns = 400;
       scheme.escorts = 1;
       plan.slander = draws.one_of({Means::kStall, Means::kStall, Means::kReportSlow, Means::kReportSlow,
                                    Means::kReportQuick, Means::kReportDecoy});
       plan.slanders_newcomers = draws.chance(0.25);
       if (!plan.slanders_newcomers) return;
       plan.lasts = draws.from_to(5, 14);
       scheme.escorts_km = draws.sometimes(0.6, 100, 300);
     }},
    {"dead-keys", 3, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       plan.has_lone_towns = true;
       plan.lasts = draws.chance(0.5) ? draws.from_to(10, 30) : draws.from_to(3, 8);
       scheme.aim = draws.one_of({Aim::kRemoteTowns, Aim::kRemoteTowns, Aim::kWatchedTowns});
       scheme.towns = draws.one_of({3U, 20U, 60U});
       scheme.start = plan.begins == 0 ? Start::kAtLaunch : Start::kJoin;
       scheme.escorts = scheme.outposts = 0;
       scheme.conduct.naps = 1;
     }},
    {"false-silence", 3, When::kAny,
     [](Plan& plan, Scheme& scheme, Draws& draws) {
       scheme.escorts = 1;
       plan.slander = draws.one_of({Means::kIgnore, Means::kReportSilence, Means::kReportSilence});
       plan.slanders_newcomers = draws.chance(0.35);
       if (plan.slanders_newcomers) plan.lasts = draws.from_to(5, 14);
     }},
}};

const PlotKind& plot_kind(std::string_view name, Draws& draws) {
  std::vector<double> weights(kPlotKinds.size());
  std::ranges::transform(kPlotKinds, weights.begin(), &PlotKind::weight);
  const PlotKind& drawn = kPlotKinds[Lottery(weights).draw(draws)];
  const PlotKind* named = std::ranges::find(kPlotKinds, name.empty() ? drawn.name : name, &PlotKind::name);
  if (named == kPlotKinds.end()) throw Error("there is no plot {}", name);
  return *named;
}

}  // namespace

std::vector<std::string> plot_names() {
  std::vector<std::string> names;
  names.reserve(kPlotKinds.size());
  for (const PlotKind& kind : kPlotKinds) names.emplace_back(kind.name);
  return names;
}

Plan draw_plan(std::string_view name, Draws& draws) {
  const PlotKind& kind = plot_kind(name, draws);
  const bool is_late = kind.when == When::kAny ? draws.chance(0.55) : kind.when == When::kRunning;
  const bool is_long = draws.chance(0.08);
  Plan plan{.name = kind.name,
            .colluding = draws.chance(0.85) ? 0.15 : draws.between(0.03, 0.15),
            .active = draws.chance(0.45) ? 1 : draws.log_between(0.03, 1),
            .idle_ones_help = draws.chance(0.5),
            .begins = is_late ? draws.from_to(1, is_long ? 16 : 5) : 0,
            .lasts = is_long ? draws.from_to(8, 24) : draws.from_to(2, 5),
            .has_lone_towns = draws.chance(0.15)};
  if (draws.chance(kind.name == "mixed" ? 0.35 : 0.15)) {
    plan.slander =
        draws.one_of({Means::kStall, Means::kStall, Means::kStall, Means::kIgnore, Means::kIgnore, Means::kReportSlow,
                      Means::kReportSlow, Means::kReportSilence, Means::kReportQuick, Means::kReportDecoy});
  }
  const bool is_discreet = draws.chance(0.25);  // Squads do not forge times with each other.
  const std::uint32_t squads =
      kind.name == "duels" ? draws.one_of({1, 1, 2, 3, 5, 8, 12}) : draws.one_of({1, 1, 1, 1, 2, 3, 5, 9});
  for (std::uint32_t left = squads; left > 0; --left) {
    Scheme scheme = draw_scheme(is_late, draws);
    kind.define(plan, scheme, draws);
    scheme.conduct.circle = is_discreet ? left : 0;
    plan.schemes.push_back(scheme);
  }
  return plan;
}

}  // namespace driftway::wide
