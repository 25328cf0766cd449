#include "log/restart.h"

#include "base/random.h"

namespace driftway {
namespace {

// The old committee may yet seal the stalled epoch, and open the next.
constexpr std::uint32_t kLeastSkipped = 2;
constexpr Epoch kLatestFirstEpoch{1 << 25};  // Some thousand years of hours, and far from any overflow.

std::size_t seats_among(const Electorate& electorate) {
  return std::min<std::size_t>(kRestartSeats, electorate.current.count() / 2 + 1);
}

}  // namespace

Digest RestartRecord::parent_hash() const {
  if (attempts.size() == 1) return base_hash;
  return RestartRecord{base, base_hash, {attempts.begin(), attempts.end() - 1}}.hash();
}

void RestartRecord::check(std::uint32_t term_epochs) const {
  require(!attempts.empty(), "the record names no committee");
  require(base < kLatestFirstEpoch, "the record's base is out of range");
  for (Epoch stalled = base + 1; const Attempt& attempt : attempts) {
    const Epoch first = attempt.first_epoch;
    require(first.value % term_epochs == 0 && first <= kLatestFirstEpoch, "the record does not begin with a term");
    require(first >= stalled + kLeastSkipped, "the record begins too soon after the stalled epoch");
    require(attempt.draw < kRestartDraws && attempt.struck_out.bound() <= kRestartCandidates,
            "the record names a draw or a candidate that does not exist");
    stalled = first;
  }
}

Scope endorsement_scope(const NetworkId& network, const RestartRecord& record) {
  return {network, Purpose::kEndorsement, record.first_epoch()};
}

std::vector<std::uint32_t> restart_candidates(const Electorate& electorate, const Digest& beacon, std::uint8_t draw) {
  std::vector<std::uint32_t> relays = electorate.current.members();
  Random(hash_of("restart-draw", beacon, draw), "committee").shuffle(relays);
  relays.resize(std::min<std::size_t>(relays.size(), kRestartCandidates));
  return relays;
}

std::vector<std::uint32_t> seated_by(const Attempt& attempt, const Electorate& electorate, const Digest& beacon) {
  const std::vector<std::uint32_t> candidates = restart_candidates(electorate, beacon, attempt.draw);
  std::vector<std::uint32_t> seated;
  for (std::uint32_t position = 0; position < candidates.size(); ++position) {
    if (!attempt.struck_out.has(position)) seated.push_back(candidates[position]);
  }
  require(attempt.struck_out.bound() <= candidates.size() && seated.size() == seats_among(electorate),
          "the record does not fill exactly the seats");
  return seated;
}

Attempt best_attempt(const Electorate& electorate, const Digest& beacon, const Bitmap& alive, Epoch first_epoch) {
  const auto is_alive = [&](std::uint32_t relay) { return alive.has(relay); };
  Attempt best{first_epoch};
  std::vector<std::uint32_t> chosen;
  for (std::uint8_t draw = 0; draw < kRestartDraws; ++draw) {
    std::vector<std::uint32_t> candidates = restart_candidates(electorate, beacon, draw);
    if (draw != 0 && std::ranges::count_if(candidates, is_alive) <= std::ranges::count_if(chosen, is_alive)) continue;
    best.draw = draw;
    chosen = std::move(candidates);
  }
  const std::size_t seats = seats_among(electorate);
  for (const bool spares_the_living : {true, false}) {
    for (auto position = static_cast<std::uint32_t>(chosen.size()); position-- > 0;) {
      if (chosen.size() - best.struck_out.count() <= seats) return best;
      if (!spares_the_living || !is_alive(chosen[position])) best.struck_out.add(position);
    }
  }
  return best;
}

Epoch least_first_epoch(Epoch stalled, Epoch floor, std::uint32_t term_epochs) {
  const std::uint32_t least = std::max(stalled + kLeastSkipped, floor + 1).value;
  return {(least + term_epochs - 1) / term_epochs * term_epochs};
}

void Restart::check(const NetworkId& network, std::uint32_t term_epochs, const Electorate& electorate,
                    const Digest& beacon) const {
  record.check(term_epochs);
  require(electorate.is_quorum(endorsers), "under 60% of the relays have endorsed the record");
  endorsements.check(electorate.keys, endorsers, endorsement_scope(network, record), record.hash());
  for (const Attempt& attempt : record.attempts) seated_by(attempt, electorate, beacon);
}

}  // namespace driftway
