#include "frozen/rule3/cohorts.h"

#include <map>
#include <numeric>
#include <tuple>

namespace driftway::rule3 {
namespace {

constexpr int kMostRounds = 8;  // Labels nearly always settle in fewer.

struct Tie {
  std::uint32_t other = 0;
  std::int32_t gain = 0;
};
using Ties = std::vector<std::vector<Tie>>;  // By node.
using Labels = std::vector<std::uint32_t>;   // By node.

Labels each_alone(std::size_t nodes) {
  Labels labels(nodes);
  std::iota(labels.begin(), labels.end(), 0);
  return labels;
}

// Each node in turn takes the label with which it gains most, or a new one. Labels are then numbered from 0.
Labels settle(Labels labels, const Ties& ties) {
  std::vector<std::int64_t> gains(labels.size());
  bool changed = true;
  for (int round = 0; round < kMostRounds && std::exchange(changed, false); ++round) {
    for (std::size_t node = 0; node < labels.size(); ++node) {
      std::uint32_t best = labels[node];
      for (const Tie tie : ties[node]) gains[labels[tie.other]] += tie.gain;
      for (const Tie tie : ties[node]) best = gains[labels[tie.other]] > gains[best] ? labels[tie.other] : best;
      if (gains[best] < 0) {
        best = static_cast<std::uint32_t>(gains.size());
        gains.push_back(0);
      }
      for (const Tie tie : ties[node]) gains[labels[tie.other]] = 0;
      changed |= std::exchange(labels[node], best) != best;
    }
  }
  Labels numbers(gains.size(), Cohorts::kNone);
  for (std::uint32_t next = 0; std::uint32_t& label : labels) {
    if (numbers[label] == Cohorts::kNone) numbers[label] = next++;
    label = numbers[label];
  }
  return labels;
}

// Relays settle, and then whole groups do, until no two groups gain by merging.
Labels cluster(const Ties& ties) {
  Labels labels = each_alone(ties.size());
  for (int round = 0; round < kMostRounds && !labels.empty(); ++round) {
    labels = settle(std::move(labels), ties);
    Ties between(std::ranges::max(labels) + 1);
    for (std::size_t node = 0; node < ties.size(); ++node) {
      for (const Tie tie : ties[node]) {
        if (labels[tie.other] != labels[node]) between[labels[node]].push_back({labels[tie.other], tie.gain});
      }
    }
    const Labels merged = settle(each_alone(between.size()), between);
    if (merged == each_alone(between.size())) break;
    for (std::uint32_t& label : labels) label = merged[label];
  }
  return labels;
}

// A pair gains if it is quick, and costs less the farther apart its ends are. One end alone may be boasting. So a relay
// without a report follows those who find it quick, too faintly to join two cohorts, and not if they were refused.
Ties ties_of(const Evidence& evidence, const Changes& changes) {
  const auto may_join = [&](std::uint32_t relay) {
    return evidence.standing(relay).witness && evidence.relays[relay].valid;
  };
  Ties ties(evidence.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (timing.km >= kNearKm || !may_join(relay) || !may_join(timing.partner)) continue;
      if (!timing.quick && changes.is_set_aside(relay, timing)) continue;
      const Share cost = kQuick - kQuick * timing.km / (2 * kNearKm);
      const bool filed = evidence.relays[relay].filed;
      if (!filed && evidence.standing(timing.partner).misses > evidence.standing(relay).misses) continue;
      const Share gain = !timing.quick ? -cost : timing.heard && timing.asked == filed ? kWhole - cost : 0;
      ties[relay].push_back({timing.partner, static_cast<std::int32_t>(filed ? gain : gain / square(kFew))});
    }
  }
  return ties;
}

}  // namespace

Cohorts::Cohorts(const Evidence& evidence, const Changes& changes)
    : cohort_of(evidence.size(), kNone), side_of(evidence.size(), kNone) {
  const Ties ties = ties_of(evidence, changes);
  const Labels labels = cluster(ties);
  Labels cohort_of_label(evidence.size(), kNone);
  std::map<std::tuple<std::uint32_t, std::uint32_t, Kind>, std::uint32_t> side_at;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const Evidence::Relay& seen = evidence.relays[relay];
    if (!evidence.standing(relay).witness || !seen.valid || !seen.up) continue;
    std::int64_t gain = 0;
    for (const Tie tie : ties[relay]) gain += labels[tie.other] == labels[relay] ? tie.gain : 0;
    if (gain <= 0 && !ties[relay].empty()) continue;  // One with no neighbour at all is a cohort by itself.

    std::uint32_t& cohort = cohort_of_label[labels[relay]];
    if (cohort == kNone) {
      cohort = size();
      members.emplace_back();
    }
    const auto [side, is_new] =
        side_at.try_emplace({cohort, evidence.towns.town_of[relay], changes.kinds[relay]}, sides.size());
    if (is_new) sides.push_back({cohort});
    cohort_of[relay] = cohort;
    side_of[relay] = side->second;
    members[cohort].push_back(relay);
    sides[side->second].relays.push_back(relay);
  }
}

}  // namespace driftway::rule3
