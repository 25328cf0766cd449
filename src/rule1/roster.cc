#include "rule1/rule1.h"

namespace driftway::scoring::rule1 {

Bitmap suspended_relays(const Roster& roster) {
  Bitmap suspended;
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (roster[relay].unlisted_epochs > 0 && roster[relay].arrears > kArrearsOfAnEpoch) suspended.add(relay);
  }
  return suspended;
}

void remember(FormerRelays& former, const Relay& relay) {
  if (relay.standing == Standing{}) return;
  if (std::ranges::count(former, relay.id(), &FormerRelay::id) >= 3) {
    former.erase(std::ranges::find(former, relay.id(), &FormerRelay::id));
  }
  driftway::remember(former, relay);
}

std::optional<Upgrade> upgrade_after(const std::optional<Upgrade>& pending, const Signals& signals) {
  if (pending) return pending;
  const bool backed = signals.complete && signals.ready > 0 && 100 * signals.ready >= 80 * signals.reports;
  return backed ? std::optional(signals.proposed) : std::nullopt;
}

}  // namespace driftway::scoring::rule1
