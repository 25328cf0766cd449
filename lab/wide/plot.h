// A plan fitted to one world: who claims what from where, and from which epoch.
#pragma once

#include "lab/wide/scouting.h"

namespace driftway::wide {

class Plot {
 public:
  // Gives the stage's colluders their parts, and the stage its squads, slander and cover.
  Plot(const Plan& plan, Stage& stage, Draws& draws);

  // Moves machines, claims and keys for the stage's epoch. The last verdict is by relay, or empty.
  void direct(Stage& stage, const std::vector<bool>& verified, Draws& draws) const;

  bool is_asleep(const Stage& stage, std::uint32_t relay) const { return waits(stage, relay, Start::kWake); }
  bool keeps_quiet(const Stage& stage, std::uint32_t relay) const { return waits(stage, relay, Start::kSpeakUp); }

 private:
  struct Part {
    Start start = Start::kAtLaunch;
    Machine face;
    Claim claim;
  };

  void cast_squad(const Scheme& scheme, std::uint32_t size, std::uint32_t begins, const Scout& scout, Stage& stage,
                  Draws& draws);
  void give_part(Actor& actor, const Part& part, Draws& draws);
  bool waits(const Stage& stage, std::uint32_t relay, Start start) const;

  std::vector<Part> parts_;  // Of the first relays of the cast.
  Region claimed_;
  std::uint32_t epochs_away_;  // Of those who shuttle, as is the next.
  std::uint32_t epochs_back_;
};

}  // namespace driftway::wide
