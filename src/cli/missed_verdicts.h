// Gets the verdicts that were sealed while `watch` was stopped or cut off.
#pragma once

#include "client/session.h"

namespace driftway {

class MissedVerdicts {
 public:
  // To be made before the session refreshes, since its state then forgets the committee that sealed them.
  explicit MissedVerdicts(client::SessionOptions session);

  // Gives `take` the checked verdicts between the two, in order. Those that cannot be had are named in a notice.
  void between(Epoch seen, const client::Snapshot& newest, const std::function<void(const Verdict&)>& take);
  void note_committee(Epoch seen);  // To follow each verdict that is seen.

 private:
  client::SessionOptions session_;
  SystemClock clock_;
  std::optional<client::Checkpoint> trusted_;
};

}  // namespace driftway
