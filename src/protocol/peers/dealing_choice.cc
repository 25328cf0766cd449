#include "protocol/peers/dealing_choice.h"

#include "protocol/common/items.h"

namespace driftway {

Bitmap DealingChoice::worth_asking(const Bitmap& offered, const Bitmap& held, const Bitmap& awaited, Stage stage) {
  const SteadyTime now = outbox_.now.steady;
  const std::size_t enough = context_.sharing.threshold;
  if (!first_offered_at_) first_offered_at_ = now;
  if (std::exchange(held_, held.count()) != held.count()) gained_at_ = now;

  Bitmap expected = held;
  for (const Bitmap* seats : {&offered, &awaited, &std::as_const(overdue_)}) expected |= *seats;
  const bool more_may_be_offered = now < *first_offered_at_ + outbox_.timeouts.request / 2;
  for (std::uint32_t seat = 0; more_may_be_offered && seat < context_.keys.size(); ++seat) expected.add(seat);

  Bitmap worth;
  if (held.count() < enough) {
    // While most are missing, it is more likely the line that is slow.
    const std::size_t in_a_timeout = 1 + (2 * held.count() >= enough ? enough / 4 : 0);
    worth = (overdue_ - held).lowest(in_a_timeout * ((now - gained_at_) / outbox_.timeouts.request));
  }
  worth |= first_dealings(context_, expected - worth);
  if (stage == Stage::kOpen && held.count() >= enough && (awaited - held).empty()) worth |= offered.lowest(1);
  return offered & worth;
}

}  // namespace driftway
