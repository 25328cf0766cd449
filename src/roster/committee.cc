#include "roster/committee.h"

#include "base/random.h"
#include "roster/absence.h"
#include "roster/listing.h"

namespace driftway {
namespace {

std::vector<const Relay*> all_of(const Roster& roster) {
  std::vector<const Relay*> all(roster.size());
  std::ranges::transform(roster, all.begin(), [](const Relay& relay) { return &relay; });
  return all;
}

std::size_t three_quarters_of(std::size_t relays) { return (3 * relays + 3) / 4; }

enum class Fitness : std::uint8_t { kNew, kWasSteady, kSteady, kFit };

// Those that were steady are not ranked by their reports, or colluders' dropped ids would come before honest dead ones.
std::pair<Fitness, std::optional<Epoch>> rank_of(const Relay& relay, Epoch epoch) {
  const bool is_up = is_listed(relay) && relay.last_report && *relay.last_report + 1 >= epoch;
  if (is_steady(relay)) return {is_up ? Fitness::kFit : Fitness::kSteady, relay.last_report};
  if (was_steady(relay)) return {Fitness::kWasSteady, std::nullopt};
  return {Fitness::kNew, is_listed(relay) ? relay.last_report : std::nullopt};
}

// The fit, topped up to `least` by rank.
std::vector<const Relay*> pool_of(const std::vector<const Relay*>& relays, Epoch epoch, std::size_t least,
                                  const Digest& beacon) {
  const auto lots = Random(beacon, "pool").permutation(relays.size());  // They break ties, since an id can be ground.
  std::vector<std::tuple<std::pair<Fitness, std::optional<Epoch>>, std::uint32_t, const Relay*>> ranked;
  ranked.reserve(relays.size());
  for (const Relay* relay : relays) ranked.emplace_back(rank_of(*relay, epoch), lots[ranked.size()], relay);
  std::ranges::sort(ranked, std::greater{});
  std::vector<const Relay*> pool;
  for (const auto& [rank, lot, relay] : ranked) {
    if (rank.first == Fitness::kFit || pool.size() < least) pool.push_back(relay);
  }
  return pool;
}

std::vector<const Relay*> usual_pool(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon) {
  return pool_of(all_of(roster), epoch, std::max<std::size_t>(seats, least_pool(roster)), beacon);
}

// Empty if too few do.
std::vector<const Relay*> pool_that_knows(RuleVersion version, const Roster& roster, Epoch epoch,
                                          const Digest& beacon) {
  std::vector<const Relay*> ready = all_of(roster);
  std::erase_if(ready, [&](const Relay* relay) { return relay->last_signal < version || !is_steady(*relay); });
  const std::size_t least = least_pool(roster);
  return ready.size() < least ? std::vector<const Relay*>{} : pool_of(ready, epoch, least, beacon);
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
  return seat_from(usual_pool(roster, epoch, seats, beacon), seats, beacon);
}

Committee draw_committee_under(RuleVersion rules, const Roster& roster, Epoch epoch, std::uint32_t seats,
                               const Digest& beacon) {
  const std::size_t least = least_pool(roster);
  if (seats <= least) return draw_committee(roster, epoch, seats, beacon);
  const Bitmap replaced = replaced_relays(roster, beacon);
  std::size_t left = roster.size() - replaced.count();
  std::vector<const Relay*> relays;
  for (std::uint32_t index = 0; const Relay& relay : roster) {
    if (replaced.has(index++)) continue;
    const bool has_halted = relay.last_report && *relay.last_report + 1 < epoch && relay.last_signal < rules;
    if (has_halted && left > std::max<std::size_t>(least, 1)) {
      --left;
    } else {
      relays.push_back(&relay);
    }
  }
  return seat_from(pool_of(relays, epoch, seats, beacon), seats, beacon);
}

std::optional<Committee> draw_committee_that_knows(RuleVersion version, const Roster& roster, Epoch epoch,
                                                   std::uint32_t seats, const Digest& beacon) {
  std::vector<const Relay*> pool = pool_that_knows(version, roster, epoch, beacon);
  return pool.empty() ? std::nullopt : std::optional(seat_from(std::move(pool), seats, beacon));
}

std::size_t least_pool(const Roster& roster) { return three_quarters_of(most_steady_at_once(roster)); }

std::vector<const Relay*> pool_among(const Bitmap& regulars, const Roster& roster, const Digest& beacon) {
  std::vector<const Relay*> relays;
  for (const std::uint32_t relay : regulars.members()) relays.push_back(&roster[relay]);
  const std::optional<Epoch> attended = last_attended_close(regulars, roster);
  return attended ? pool_of(relays, *attended + 1, three_quarters_of(relays.size()), beacon) : relays;
}

std::vector<const Relay*> pool_that_knows(RuleVersion version, const Bitmap& regulars, const Roster& roster,
                                          Epoch epoch, const Digest& beacon) {
  std::vector<const Relay*> pool = pool_among(regulars, roster, beacon);
  std::erase_if(pool, [&](const Relay* relay) {
    return relay->last_signal < version || rank_of(*relay, epoch).first != Fitness::kFit;
  });
  if (pool.size() < three_quarters_of(regulars.count())) pool.clear();
  return pool;
}

bool would_seat_more_dead(RuleVersion version, const Roster& roster, Epoch epoch, std::uint32_t seats) {
  constexpr int kBearablePercent = 10;  // Of a least pool, of which silent colluders may be a fifth.
  constexpr int kClearlyMorePercent = 5;
  std::vector<const Relay*> usual = usual_pool(roster, epoch, seats, {});
  const std::vector<const Relay*> knowing = pool_that_knows(version, roster, epoch, {});
  std::ranges::sort(usual, {}, &Relay::last_report);
  // By the median, since nobody reports in the epoch after a stall.
  const auto is_dead = [&](const Relay* relay) { return relay->last_report < usual[usual.size() / 2]->last_report; };
  const auto percent_dead = [&](const std::vector<const Relay*>& pool) {
    return pool.empty() ? 0 : 100 * std::ranges::count_if(pool, is_dead) / std::ssize(pool);
  };
  return percent_dead(knowing) > kBearablePercent && percent_dead(knowing) > percent_dead(usual) + kClearlyMorePercent;
}

}  // namespace driftway
