#include "frozen/rule1/rule1.h"

namespace driftway::rule1 {

Committee draw_committee(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon) {
  const std::size_t drawn = std::min<std::size_t>(seats, roster.size());
  const std::size_t least_pool = std::max(drawn, (3 * roster.size() + 3) / 4);
  std::vector<std::optional<Epoch>> latest(roster.size());
  std::ranges::transform(roster, latest.begin(), &Relay::last_report);
  std::ranges::sort(latest, std::greater{});
  const std::optional<Epoch> recent = epoch - std::min(epoch.value, 3U);
  const std::optional<Epoch> bar = std::min(recent, latest[least_pool - 1]);

  std::vector<const Relay*> pool;
  for (const Relay& relay : roster) {
    if (relay.last_report >= bar) pool.push_back(&relay);
  }
  return seat_from(std::move(pool), seats, beacon);
}

Bitmap suspended_relays(const Roster& roster) {
  Bitmap suspended;
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (roster[relay].unlisted_epochs > 0 && roster[relay].arrears > kArrearsOfAnEpoch) suspended.add(relay);
  }
  return suspended;
}

void remember(FormerRelays& former, const Relay& relay) {
  if (relay.standing == KeptStanding{}) return;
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

}  // namespace driftway::rule1
