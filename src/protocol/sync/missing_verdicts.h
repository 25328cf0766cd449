// An archive serves every verdict. But before it became one, its node may have skipped epochs and then fetched them
// whole, without judging them. This judges those, from its own store. Any node also judges the orphans
// that it holds, since only the replaced committee has.
#pragma once

#include "log/gaps.h"
#include "protocol/common/outbox.h"

namespace driftway {

class MissingVerdicts {
 public:
  MissingVerdicts(const Archive& archive, const Gaps& gaps, Outbox& outbox, bool is_archive);

  // Looks at one more epoch before `end`, if its turn has come. After one that it judges, it rests for `rest`.
  void advance(const std::shared_ptr<const Network>& network, Epoch end, Milliseconds rest);
  void look_again_at(Epoch epoch);  // It is stored in this step, without its verdict.

 private:
  std::optional<Epoch> take_next(Epoch end);
  void judge(const std::shared_ptr<const Network>& network, Epoch epoch);
  void note_search();

  const Archive& archive_;
  const Gaps& gaps_;
  Outbox& outbox_;
  bool is_archive_;
  Epoch next_;
  std::map<Epoch, SteadyTime> again_;  // Other epochs, each with the time from which it is looked at again.
  std::optional<Epoch> being_judged_;
  SteadyTime next_turn_at_;
  Lifetime lifetime_;
};

}  // namespace driftway
