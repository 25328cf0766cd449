#include "frozen/rule1/veto.h"

#include "base/parallel.h"

namespace driftway::rule1 {
namespace {

// By relay: its mean lag toward believed witnesses who are not near, less its own line.
std::vector<std::int64_t> find_lags(const Evidence& evidence, const std::vector<bool>& believed) {
  return map_indices(evidence.size(), [&](std::uint32_t relay) {
    std::int64_t sum = 0;
    std::int64_t pairs = kPresumedPairs;
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!believed[timing.witness] || !timing.votes() || timing.within(kNear)) continue;
      sum += evidence.lag(timing, evidence.line_of(relay));
      ++pairs;
    }
    return sum / pairs;
  });
}

// A relay that is slow with most of its neighbours has a bad route, and no escort.
bool is_suspect(std::uint32_t relay, const Evidence& evidence, const std::vector<bool>& believed,
                const std::vector<std::int64_t>& lags) {
  std::int64_t near = 0;
  std::int64_t quick = 0;
  std::int64_t objectors = 0;
  std::int64_t their_lag = 0;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!believed[timing.witness] || !timing.heard || !timing.within(kNear)) continue;
    ++near;
    quick += timing.quick ? 1 : 0;
    const Ticks net = timing.time - evidence.line_of(timing.witness) - evidence.line_of(relay);
    if (net < evidence.typical(timing) + ticks_of(kSlowestLine)) continue;
    ++objectors;
    their_lag += lags[timing.witness];
  }
  if (evidence.subjects[relay].standing.was_refused_within(kMemoryEpochs) && lags[relay] > kLagBar) return true;
  return objectors > 0 && 2 * quick > near && lags[relay] - their_lag / objectors > kLagBar;
}

}  // namespace

std::vector<bool> find_vetoed(const Evidence& evidence, const Cohorts& cohorts, const std::vector<bool>& believed) {
  const std::vector<std::int64_t> lags = find_lags(evidence, believed);
  const std::vector<int> suspect = map_indices(evidence.size(), [&](std::uint32_t relay) {
    return cohorts.kind_of(relay) != Cohort::Kind::kStray && is_suspect(relay, evidence, believed, lags) ? 1 : 0;
  });
  std::vector<std::int64_t> suspects(cohorts.sides.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) suspects[cohorts.side_of[relay]] += suspect[relay];
  std::vector<bool> vetoed(evidence.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const std::uint32_t side = cohorts.side_of[relay];
    vetoed[relay] = suspect[relay] != 0 && suspects[side] >= kLeastSplit &&
                    kWhole * suspects[side] >= kSplitShare * cohorts.sides[side].size;
  }
  return vetoed;
}

}  // namespace driftway::rule1
