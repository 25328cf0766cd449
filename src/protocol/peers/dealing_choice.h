// On thin lines, and after a stall, every seat deals, since none sees the others' dealings in time. A block takes only
// the first f + 1 in turn. So a node asks for the rest only one by one, when nothing else is on its way, and after the
// close only in place of those that seem lost.
#pragma once

#include "protocol/common/outbox.h"

namespace driftway {

class DealingChoice {
 public:
  DealingChoice(const Outbox& outbox, const Context& context) : outbox_(outbox), context_(context) {}

  void on_answer(Milliseconds took) { quick_less_slow_ += took <= 2 * outbox_.timeouts.hedge ? 1 : -1; }
  // If most come quickly, the line has room for all, and the missing ones are being withheld.
  bool is_needed() const { return quick_less_slow_ <= 0; }
  void on_overdue(const Bitmap& seats) { overdue_ |= seats; }
  const Bitmap& overdue() const { return overdue_; }
  Bitmap worth_asking(const Bitmap& offered, const Bitmap& held, const Bitmap& awaited, Stage stage);

 private:
  const Outbox& outbox_;
  const Context& context_;
  int quick_less_slow_ = 0;
  Bitmap overdue_;
  std::optional<SteadyTime> first_offered_at_;
  std::optional<std::size_t> held_;
  SteadyTime gained_at_;
};

}  // namespace driftway
