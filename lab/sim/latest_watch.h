// Holds each honest node that says it is caught up to the evidence that it could have. It looks a few times a second.
#pragma once

#include "lab/sim/reference_log.h"

namespace driftway::sim {

class LatestWatch {
 public:
  LatestWatch(Timeline& timeline, const ReferenceLog& reference, const std::deque<Machine>& machines);

 private:
  struct Sightings {
    Epoch open;                     // By its disk.
    Time absent_at{};               // When it was last down or paused.
    std::map<Epoch, Time> open_at;  // When it last ran with each epoch open.
  };

  void look();  // Throws Violation.
  void check(const Machine& machine, Epoch open);
  bool could_have_proved(Epoch epoch, Time since) const;
  bool could_have_vouched(const PublicKey& key, Epoch epoch, Time since) const;

  Timeline& timeline_;
  const ReferenceLog& reference_;
  const std::deque<Machine>& machines_;
  std::map<Host, Sightings> seen_;
};

}  // namespace driftway::sim
