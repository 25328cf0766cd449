// What a run's verdicts would have been without its faults. The twin has the run's own beacons, pairs and times, so
// chance is the same for both. But its founders never change, nobody joins them, and its spoilt times are mended.
#pragma once

#include "lab/cluster/layout.h"
#include "log/context.h"

namespace driftway::lab {

class Twin {
 public:
  // With the run's pairs, chance cancels out, but so does harm that a fault did through them. A twin's own are drawn
  // from its own roster and standings. Where they differ from the run's, `draw`s also differ in their beacons.
  enum class Pairs : std::uint8_t { kOfTheRun, kOwn };

  // The epochs before `first_fault` are left as they are, and show how late a time may be with no fault.
  // Twins with different `draw`s differ in the noise of their mended times.
  Twin(const Layout& layout, const Genesis& genesis, const std::vector<std::uint32_t>& unhosted, Epoch first_fault,
       std::uint32_t draw, Pairs pairs = Pairs::kOfTheRun);

  // Call it for each complete epoch, in order: a fault may cost time, and so the twin skips the same hours. By founder.
  std::vector<Finding> judge(const Context& context, const Measurements& measurements);

 private:
  // The run's pairs among founders, and their times. Relays are numbered as in the cast.
  struct Evidence {
    Draw draw;
    Measurements measurements;
  };

  Evidence among_founders(const Context& context, const Measurements& measurements) const;
  Evidence with_own_pairs(const Context& context, Evidence run) const;
  RoundTrip due(std::uint32_t prober, std::uint32_t target, Epoch epoch) const;  // By the world, with no noise.
  void note_noise(const Evidence& evidence, Epoch epoch);
  void mend(Evidence& evidence, Epoch epoch) const;

  const Layout& layout_;
  const Roster& founders_;
  const Epoch first_fault_;
  const std::uint32_t draw_;
  const Pairs pairs_;
  std::vector<Auditee> subjects_;
  std::vector<bool> runs_;           // Whether some node runs the founder.
  std::vector<Microseconds> noise_;  // How late honest probers' times were before the faults. Ascending.
};

}  // namespace driftway::lab
