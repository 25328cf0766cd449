#include "frozen/rule1/cohorts.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "base/parallel.h"

namespace driftway::rule1 {
namespace {

constexpr int kMostPasses = 10;  // It settles in four or five. The bound is against reports made to keep it moving.
constexpr std::uint32_t kNone = std::numeric_limits<std::uint32_t>::max();

struct Link {
  std::uint32_t to = 0;
  std::int32_t gain = 0;  // Of being in one group.
};
using Graph = std::vector<std::vector<Link>>;
using Labels = std::vector<std::uint32_t>;

Labels each_alone(std::size_t nodes) {
  Labels labels(nodes);
  std::iota(labels.begin(), labels.end(), 0);
  return labels;
}

// Each node in turn takes the label with which it gains most. Returns whether any moved.
bool settle(const Graph& graph, Labels& labels) {
  std::vector<std::int64_t> gains(labels.size());
  for (int pass = 0; pass < kMostPasses; ++pass) {
    bool moved = false;
    for (std::size_t node = 0; node < graph.size(); ++node) {
      std::uint32_t best = labels[node];
      std::int64_t lead = 0;  // Of its label over the most that any other could gain. Nearly always it is enough.
      for (const Link& link : graph[node]) lead += labels[link.to] == best ? link.gain : -std::max(link.gain, 0);
      if (lead >= 0) continue;
      for (const Link& link : graph[node]) gains[labels[link.to]] += link.gain;
      for (const Link& link : graph[node]) best = gains[labels[link.to]] > gains[best] ? labels[link.to] : best;
      for (const Link& link : graph[node]) gains[labels[link.to]] = 0;
      moved |= std::exchange(labels[node], best) != best;
    }
    if (!moved) return pass > 0;
  }
  return true;
}

// Relays settle, then their groups do, and so on in turn.
Labels cluster(const Graph& relays) {
  Labels labels = each_alone(relays.size());
  for (int pass = 0; pass < kMostPasses; ++pass) {
    settle(relays, labels);
    Graph groups(relays.size());
    for (std::size_t relay = 0; relay < relays.size(); ++relay) {
      for (const Link& link : relays[relay]) {
        if (labels[link.to] != labels[relay]) groups[labels[relay]].push_back({labels[link.to], link.gain});
      }
    }
    Labels merged = each_alone(relays.size());
    if (!settle(groups, merged)) break;
    for (std::uint32_t& label : labels) label = merged[label];
  }
  return labels;
}

Graph near_pairs(const Evidence& evidence) {
  return map_indices(evidence.size(), [&](std::uint32_t relay) {
    std::vector<Link> links;
    if (!evidence.relays[relay].founded) return links;
    links.reserve(evidence.timings_of(relay).size());
    for (const Timing& timing : evidence.timings_of(relay)) {
      // On the witness's word alone, a liar would be quick with every honest relay that had no time to ask it.
      if (!timing.within(kNear) || (timing.quick && !timing.told)) continue;
      links.push_back({timing.witness, static_cast<std::int32_t>((timing.quick ? kWhole : 0) - kQuickShare)});
    }
    return links;
  });
}

// A witness with nobody near it is a cohort of one.
void form_cohorts(const Evidence& evidence, Cohorts& cohorts) {
  const Graph graph = near_pairs(evidence);
  const Labels labels = cluster(graph);
  std::vector<std::uint32_t> cohort_of_label(evidence.size(), kNone);
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    std::int64_t gain = 0;
    for (const Link& link : graph[relay]) gain += labels[link.to] == labels[relay] ? link.gain : 0;
    const bool is_member = gain > 0 || (evidence.relays[relay].founded && graph[relay].empty());
    std::uint32_t own = kNone;
    std::uint32_t& cohort = is_member ? cohort_of_label[labels[relay]] : own;
    if (cohort == kNone) {
      cohort = static_cast<std::uint32_t>(cohorts.all.size());
      cohorts.all.push_back({is_member ? Cohort::Kind::kExposed : Cohort::Kind::kStray});
    }
    cohorts.all[cohort].relays.push_back(relay);
    cohorts.cohort_of.push_back(cohort);
  }
}

void find_anchors(const Evidence& evidence, Cohorts& cohorts) {
  for (Cohort& cohort : cohorts.all) {
    if (cohort.kind == Cohort::Kind::kExposed && kWhole * cohort.size() > kAnchorShare * evidence.size()) {
      cohort.kind = Cohort::Kind::kAnchor;
    }
  }
  const auto beats_light = [&](const Timing& timing) {
    return timing.impossible && cohorts.kind_of(timing.witness) == Cohort::Kind::kAnchor;
  };
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    cohorts.outruns.push_back(cohorts.kind_of(relay) != Cohort::Kind::kAnchor &&
                              std::ranges::any_of(evidence.timings_of(relay), beats_light));
  }
}

// The line is a least time, which liars cannot lengthen if an anchor has timed the relay from nearby. From afar, an
// ordinary route can look like congestion.
void find_present(const Evidence& evidence, Cohorts& cohorts) {
  const auto by_near_anchor = [&](const Timing& timing) {
    return timing.within(kFalse) && cohorts.kind_of(timing.witness) == Cohort::Kind::kAnchor;
  };
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const bool congested = cohorts.kind_of(relay) == Cohort::Kind::kStray &&
                           evidence.relays[relay].line > ticks_of(kCongested) &&
                           std::ranges::any_of(evidence.timings_of(relay), by_near_anchor);
    cohorts.present.push_back(evidence.relays[relay].founded && !congested);
  }
}

void form_sides(const Evidence& evidence, Cohorts& cohorts) {
  std::vector<std::uint32_t> last_side(cohorts.all.size(), kNone);
  cohorts.side_of.resize(evidence.size());
  for (std::uint32_t town = 0; town < evidence.towns.relays.size(); ++town) {
    for (const std::uint32_t relay : evidence.towns.relays[town]) {
      std::uint32_t& side = last_side[cohorts.cohort_of[relay]];
      if (side == kNone || cohorts.sides[side].town != town) {
        side = static_cast<std::uint32_t>(cohorts.sides.size());
        cohorts.sides.push_back({cohorts.cohort_of[relay], town});
        cohorts.all[cohorts.cohort_of[relay]].sides.push_back(side);
      }
      ++cohorts.sides[side].size;
      cohorts.sides[side].outrunners += cohorts.outruns[relay] ? 1 : 0;
      cohorts.sides[side].verified += evidence.subjects[relay].standing.streak > 0 ? 1 : 0;
      cohorts.sides[side].families |= evidence.subjects[relay].families;
      cohorts.side_of[relay] = side;
    }
  }
}

}  // namespace

Cohorts::Cohorts(const Evidence& evidence) {
  form_cohorts(evidence, *this);
  find_anchors(evidence, *this);
  find_present(evidence, *this);
  form_sides(evidence, *this);
}

}  // namespace driftway::rule1
