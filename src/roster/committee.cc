#include "roster/committee.h"

#include "base/random.h"

namespace driftway {
namespace {

constexpr std::uint32_t kRecentBlocks = 3;

}  // namespace

CommitteeKeys keys_of(const Committee& committee) {
  CommitteeKeys keys(committee.size());
  std::ranges::transform(committee, keys.begin(), &Entry::key);
  return keys;
}

Digest committee_hash(const CommitteeKeys& keys) { return hash_of("committee", keys); }

Committee draw_committee(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon) {
  const std::size_t drawn = std::min<std::size_t>(seats, roster.size());
  const std::size_t least_pool = std::max(drawn, (3 * roster.size() + 3) / 4);
  std::vector<std::optional<Epoch>> latest(roster.size());
  std::ranges::transform(roster, latest.begin(), &Relay::last_report);
  std::ranges::sort(latest, std::greater{});
  // Relays that tie at the bar are all in: breaking ties by id would reward grinding one.
  const std::optional<Epoch> recent = epoch - std::min(epoch.value, kRecentBlocks);
  const std::optional<Epoch> bar = std::min(recent, latest[least_pool - 1]);

  std::vector<const Relay*> pool;
  for (const Relay& relay : roster) {
    if (relay.last_report >= bar) pool.push_back(&relay);
  }
  Random(beacon, "committee").shuffle(pool);
  Committee committee(drawn);
  for (std::size_t seat = 0; seat < drawn; ++seat) committee[seat] = pool[seat]->entry;
  return committee;
}

}  // namespace driftway
