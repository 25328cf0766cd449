// What other towns say of a set of relays. One relay's pairs are few and noisy, but a set has hundreds.
#pragma once

#include <functional>
#include <vector>

#include "frozen/rule3/cohorts.h"

namespace driftway::rule3 {

struct Word {
  Share lateness = 0;  // As their region finds it.
  Share silence = 0;   // Of their region's probes, those that got no answer.
  Share shift = 0;     // Of their kept pairs, those that are slower than they were.

  Share lag() const { return lateness + shift; }
};

// Its arguments must outlive it. Only the believed are heard.
class OtherTowns {
 public:
  using Heed = std::function<Share(const Timing&)>;  // How far a pair counts.

  OtherTowns(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts,
             const std::vector<std::uint8_t>& believed)
      : evidence_(evidence), changes_(changes), cohorts_(cohorts), believed_(believed), voices_(cohorts.sides.size()) {}

  Word word_on(std::span<const std::uint32_t> relays, const Heed& heed);
  Share vote_on(std::span<const std::uint32_t> relays, const Heed& heed);  // Against their worst rival.

 private:
  void hear(std::span<const std::uint32_t> relays, const Heed& heed, const auto& visit);

  const Evidence& evidence_;
  const Changes& changes_;
  const Cohorts& cohorts_;
  const std::vector<std::uint8_t>& believed_;
  std::vector<std::int64_t> voices_;  // By side. Zero between calls.
};

}  // namespace driftway::rule3
