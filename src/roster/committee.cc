#include "roster/committee.h"

#include "base/random.h"

namespace driftway {
namespace {

constexpr std::uint32_t kRecentBlocks = 3;

std::vector<const Relay*> all_of(const Roster& roster) {
  std::vector<const Relay*> all(roster.size());
  std::ranges::transform(roster, all.begin(), [](const Relay& relay) { return &relay; });
  return all;
}

}  // namespace

CommitteeKeys keys_of(const Committee& committee) {
  CommitteeKeys keys(committee.size());
  std::ranges::transform(committee, keys.begin(), &Entry::key);
  return keys;
}

Digest committee_hash(const CommitteeKeys& keys) { return hash_of("committee", keys); }

Committee seat_from(std::vector<const Relay*> pool, std::uint32_t seats, const Digest& beacon) {
  Random(beacon, "committee").shuffle(pool);
  Committee committee(std::min<std::size_t>(seats, pool.size()));
  for (std::size_t seat = 0; seat < committee.size(); ++seat) committee[seat] = pool[seat]->entry;
  return committee;
}

Committee first_committee(const Roster& founders, std::uint32_t seats, const Digest& seed) {
  return seat_from(all_of(founders), seats, seed);
}

Committee draw_committee(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon) {
  const std::size_t least_pool = std::max(std::min<std::size_t>(seats, roster.size()), (3 * roster.size() + 3) / 4);
  const std::optional<Epoch> recent = epoch - std::min(epoch.value, kRecentBlocks);
  const auto is_fit = [&](const Relay* relay) { return relay->unlisted_epochs == 0 && relay->last_report >= recent; };
  std::vector<const Relay*> pool = all_of(roster);
  const auto lots = Random(beacon, "pool").permutation(roster.size());  // They break ties, since an id can be ground.
  std::ranges::sort(pool, std::greater{}, [&](const Relay* relay) {
    return std::tuple(is_fit(relay), relay->last_report, lots[relay - roster.data()]);
  });
  const auto fit = std::ranges::count_if(pool, is_fit);
  pool.resize(std::max(static_cast<std::size_t>(fit), least_pool));
  return seat_from(std::move(pool), seats, beacon);
}

}  // namespace driftway
