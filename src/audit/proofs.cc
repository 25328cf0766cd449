#include "audit/proofs.h"

#include <limits>

namespace driftway::rule3 {
namespace {

// Each of the colluders may be among a relay's picks, or pick it.
std::int64_t needed(const Evidence& evidence, std::int64_t picks, std::int64_t pool, std::int64_t odds) {
  if (pool == 0) return std::numeric_limits<std::int64_t>::max();
  return unlikely_count((2 * picks * kColluders * evidence.size() + pool - 1) / pool, odds);
}

}  // namespace

// Beyond its mean and 1, such a sum has a thinner tail than the Poisson law (Anderson and Samuels, 1967).
std::int64_t unlikely_count(Share mean, std::int64_t odds) {
  constexpr std::int64_t kMode = std::int64_t{1} << 36;  // The weight of the likeliest count.
  const std::int64_t mode = mean / kWhole;
  if (mode >= std::int64_t{kMostPartners}) return mode + 2;
  std::int64_t total = 0;
  for (std::int64_t count = mode, weight = kMode; count > 0; --count) total += weight = weight * count * kWhole / mean;
  std::vector<std::int64_t> weights{kMode};  // From the mode upward.
  while (weights.back() > 0) weights.push_back(weights.back() * mean / (kWhole * (mode + std::ssize(weights))));
  std::int64_t tail = 0;
  for (const std::int64_t weight : weights) tail += weight;
  total += tail;
  std::int64_t count = mode;
  while (tail * odds > total) tail -= weights[count++ - mode];
  return std::max(count, mode + 2);
}

Proofs::Proofs(const Evidence& evidence, const Draw& draw)
    : evidence_(evidence),
      jurors_needed_(needed(evidence, kJurors, draw.jury_pool, kProofOdds)),
      strangers_needed_(needed(
          evidence, kStrangers,
          std::ranges::count_if(evidence.subjects, [](const Subject& subject) { return subject.standing.witness; }),
          kRejectionOdds)) {}

// The host and the juror may each be half a direction off, so the host is taken to be a whole one nearer to the juror.
// No place beyond the circle is nearer to a juror inside it.
bool Proofs::is_proven(std::uint32_t relay) const {
  constexpr std::size_t kWays = scoring::kDirections;
  constexpr std::array<Share, kWays> kCosines = {1000, 1000, 924,  708, 383, 0,   -382, -707,
                                                 -923, -707, -382, 0,   383, 708, 924,  1000};
  const auto is_juror = [](const Timing& timing) { return timing.juror && timing.heard && timing.km < kFalseKm; };
  if (std::ranges::count_if(evidence_.timings_of(relay), is_juror) < jurors_needed_) return false;
  std::array<std::int64_t, kWays> jurors{};
  for (const Timing& timing : evidence_.timings_of(relay)) {
    if (!is_juror(timing)) continue;
    const std::int64_t reach = square(evidence_.reach_km(timing.said) + kRoundingKm);
    for (std::size_t turn = 0; turn < kWays; ++turn) {
      const std::int64_t apart =
          square(timing.km) + square(kFalseKm) - times(2 * std::int64_t{kFalseKm} * timing.km, kCosines[turn]);
      jurors[(timing.offset.direction + turn) % kWays] += apart > reach ? 1 : 0;
    }
  }
  return std::ranges::min(jurors) >= jurors_needed_;
}

bool Proofs::beats_light(std::uint32_t relay) const {
  const auto accuses = [](const Timing& timing) { return timing.stranger && timing.heard && timing.early; };
  return std::ranges::count_if(evidence_.timings_of(relay), accuses) >= strangers_needed_;
}

}  // namespace driftway::rule3
