// Gets the verdicts that were sealed while `watch` was stopped or cut off.
#pragma once

#include "cli/operators/watch_folder.h"
#include "client/system/session.h"

namespace driftway {

// A session's state forgets the committees before its newest, so this keeps that of the last verdict seen in a file of
// its own.
class MissedVerdicts {
 public:
  MissedVerdicts(client::SessionOptions session, WatchFolder& folder);

  // Gives `take` the checked verdicts between the two, in order. Those that cannot be had are counted in a notice, and
  // the verdict that follows any, which may be the newest, first goes to `after_gap`.
  using Take = std::function<void(const Verdict&)>;
  void between(Epoch seen, const client::Snapshot& newest, const Take& after_gap, const Take& take);

  // To be called before the session refreshes, and once each verdict is saved as seen.
  void note_committee(Epoch seen);

 private:
  client::SessionOptions session_;
  WatchFolder& folder_;
  SystemClock clock_;
  std::optional<client::Checkpoint> trusted_;
};

}  // namespace driftway
