// What other towns say of a set of relays. One relay's pairs are few and noisy, but a set has hundreds.
#pragma once

#include <functional>
#include <vector>

#include "frozen/rule4/cohorts.h"

namespace driftway::rule4 {

struct Word {
  Share lateness = 0;         // As their region finds it.
  Share silence = 0;          // Of their region's probes, those that got no answer.
  Share shift = 0;            // Of their kept pairs, those that are slower than they were.
  Share lateness_nearby = 0;  // Within kReachKm, where a far host can hide least.

  Share lag() const { return lateness + shift; }

  // Less the shift that colluders can give anybody by stalling.
  Word unframed() const { return {lateness, silence, ramp(shift - kFramed, kWhole - kFramed), lateness_nearby}; }
};

// Its arguments must outlive it. Only the believed are heard.
class OtherTowns {
 public:
  using Heed = std::function<Share(const Timing&)>;  // How far a pair counts.

  OtherTowns(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts,
             const std::vector<std::uint8_t>& believed)
      : evidence_(evidence), changes_(changes), cohorts_(cohorts), believed_(believed), voices_(cohorts.sides.size()) {}

  Word word_on(std::span<const std::uint32_t> relays, const Heed& heed);
  // Against their worst rival, with `grace` taken off each time.
  Share vote_on(std::span<const std::uint32_t> relays, const Heed& heed, Ticks grace = 0);

  // Other towns come near enough to proving them that they would have seen them leave. Where they would not, those who
  // leave could shift the blame by having their friends stall those who stay.
  bool watch(std::span<const std::uint32_t> relays, const Heed& heed) {
    return vote_on(relays, heed, kShift) >= kColluders;
  }

 private:
  void hear(std::span<const std::uint32_t> relays, const Heed& heed, const auto& visit);

  const Evidence& evidence_;
  const Changes& changes_;
  const Cohorts& cohorts_;
  const std::vector<std::uint8_t>& believed_;
  std::vector<std::int64_t> voices_;  // By side. Zero between calls.
};

}  // namespace driftway::rule4
