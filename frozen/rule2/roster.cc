#include "frozen/rule2/roster.h"

#include "base/random.h"

namespace driftway::rule2 {
namespace {

constexpr std::uint8_t kMostUnlistedEpochs = 24;
constexpr std::uint8_t kMostArrears = kMostUnlistedEpochs * kArrearsOfAnEpoch;
constexpr std::uint32_t kRecentBlocks = 3;

// In thousandths of the roster.
constexpr std::size_t kHarmlessSwap = 5;   // It leaves the colluders short of an anchor.
constexpr std::size_t kLargestSwap = 200;  // They cannot drop more relays at once, so the directories did.

// Of the roster. With fewer reports a partition could leave the colluders to vote among themselves. The epoch need not
// be complete, since a defect in the rules may be the reason for the upgrade.
constexpr std::size_t kTurnoutPercent = 60;
// Of the reports. The honest can reach it alone, even while a fifth of them are down.
constexpr std::size_t kBackingPercent = 80;

void note_close(Relay& relay, bool listed, std::optional<SavedReport> report) {
  if (report && listed && relay.arrears == 0) relay.last_report = report->epoch;
  relay.unlisted_epochs = listed ? 0 : std::min<std::uint8_t>(relay.unlisted_epochs + 1, kMostUnlistedEpochs);
  relay.arrears = std::clamp<int>(relay.arrears + (listed ? -1 : kArrearsOfAnEpoch), 0, kMostArrears);
}

Bitmap suspended_relays(const Roster& roster) {
  const auto is_new_drop = [](const Relay& relay) {
    return relay.unlisted_epochs > 0 && relay.arrears <= kArrearsOfAnEpoch;
  };
  const auto is_back = [](const Relay& relay) { return relay.unlisted_epochs == 0 && relay.arrears > 0; };
  const auto dropped = static_cast<std::size_t>(std::ranges::count_if(roster, is_new_drop));
  const auto back = static_cast<std::size_t>(std::ranges::count_if(roster, is_back));
  const bool is_swap =
      1000 * std::min(dropped, back) > kHarmlessSwap * roster.size() && 1000 * dropped <= kLargestSwap * roster.size();
  Bitmap suspended;
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (roster[relay].unlisted_epochs > 0 && (is_swap || !is_new_drop(roster[relay]))) suspended.add(relay);
  }
  return suspended;
}

}  // namespace

ListingRules listing_rules() {
  return {.note_close = note_close,
          .note_new_listing = [](Relay& relay, bool /*has_joined*/) { relay.unlisted_epochs = relay.arrears = 0; },
          .is_due_for_eviction =
              [](const Relay& relay) { return relay.unlisted_epochs > 0 && relay.arrears == kMostArrears; },
          .has_had_its_warning = [](const Relay& relay) { return relay.arrears != 0; },
          .suspended_relays = suspended_relays};
}

Committee draw_committee(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon) {
  const std::size_t least_pool = std::max(std::min<std::size_t>(seats, roster.size()), (3 * roster.size() + 3) / 4);
  const std::optional<Epoch> recent = epoch - std::min(epoch.value, kRecentBlocks);
  const auto is_fit = [&](const Relay* relay) { return relay->unlisted_epochs == 0 && relay->last_report >= recent; };
  std::vector<const Relay*> pool(roster.size());
  std::ranges::transform(roster, pool.begin(), [](const Relay& relay) { return &relay; });
  const auto lots = Random(beacon, "pool").permutation(roster.size());  // They break ties, since an id can be ground.
  std::ranges::sort(pool, std::greater{}, [&](const Relay* relay) {
    return std::tuple(is_fit(relay), relay->last_report, lots[relay - roster.data()]);
  });
  const auto fit = std::ranges::count_if(pool, is_fit);
  pool.resize(std::max(static_cast<std::size_t>(fit), least_pool));
  return seat_from(std::move(pool), seats, beacon);
}

std::optional<Upgrade> upgrade_after(const std::optional<Upgrade>& pending, const Signals& signals) {
  const bool counts = 100 * signals.reports >= kTurnoutPercent * signals.enrolled;
  const bool backed = counts && 100 * signals.ready >= kBackingPercent * signals.reports;
  if (!pending) return backed ? std::optional(signals.proposed) : std::nullopt;
  if (counts && 2 * signals.ready < signals.reports) return std::nullopt;  // The release was withdrawn.
  if (pending->starts != signals.next_epoch || (backed && signals.quorum_is_ready)) return pending;
  return Upgrade{pending->version, pending->starts + 1};
}

}  // namespace driftway::rule2
