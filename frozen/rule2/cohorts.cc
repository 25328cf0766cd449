#include "frozen/rule2/cohorts.h"

#include <algorithm>
#include <limits>
#include <map>
#include <numeric>
#include <utility>

#include "base/parallel.h"
#include "frozen/rule2/record.h"

namespace driftway::rule2 {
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

Graph pairs_within(const Evidence& evidence, Kilometres reach) {
  return map_indices(evidence.size(), [&](std::uint32_t relay) {
    std::vector<Link> links;
    if (!evidence.relays[relay].founded) return links;
    links.reserve(evidence.timings_of(relay).size());
    for (const Timing& timing : evidence.timings_of(relay)) {
      // On the witness's word alone, a liar would be quick with every honest relay that had no time to ask it.
      if (!timing.within(reach) || (timing.quick && !timing.told)) continue;
      links.push_back({timing.witness, static_cast<std::int32_t>((timing.quick ? kWhole : 0) - kQuickShare)});
    }
    return links;
  });
}

// A witness with nobody near it is a cohort of one.
void form_cohorts(const Evidence& evidence, Cohorts& cohorts) {
  const Graph graph = pairs_within(evidence, kNear);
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

// Friends in other towns can join liars to the cohort of their town's honest, but not to their party.
void form_parties(const Evidence& evidence, Cohorts& cohorts) {
  Graph graph = pairs_within(evidence, kNextTown);
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    std::erase_if(graph[relay],
                  [&](const Link& link) { return cohorts.cohort_of[link.to] != cohorts.cohort_of[relay]; });
  }
  cohorts.party_of = cluster(graph);
}

void find_anchors(const Evidence& evidence, Cohorts& cohorts) {
  for (Cohort& cohort : cohorts.all) {
    if (cohort.kind == Cohort::Kind::kExposed && kWhole * cohort.size() > kAnchorShare * evidence.size()) {
      cohort.kind = Cohort::Kind::kAnchor;
    }
  }
  // Either end of such a pair may be misplaced. It is not the anchor's, if most of its neighbours are nearer to it than
  // light could make them from the other claim.
  const auto beats_light = [&](const Timing& timing) {
    if (!timing.impossible || cohorts.kind_of(timing.witness) != Cohort::Kind::kAnchor) return false;
    std::int64_t lead = 0;
    for (const Timing& own : evidence.timings_of(timing.witness)) {
      if (own.within(kNextTown)) lead += own.time < evidence.light(timing) ? 1 : -1;
    }
    return lead > 0;
  };
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    cohorts.outruns.push_back(cohorts.kind_of(relay) != Cohort::Kind::kAnchor &&
                              std::ranges::any_of(evidence.timings_of(relay), beats_light));
  }
}

// The line is a least time, which liars cannot lengthen if an anchor has timed the relay from nearby. From afar, an
// ordinary route can look like congestion. Its outlying towns may be a chain of colluders.
void find_present(const Evidence& evidence, Cohorts& cohorts) {
  const auto by_near_anchor = [&](const Timing& timing) {
    return timing.within(kFalse) && cohorts.kind_of(timing.witness) == Cohort::Kind::kAnchor &&
           !cohorts.sides[cohorts.side_of[timing.witness]].outlying;
  };
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const bool congested = cohorts.kind_of(relay) == Cohort::Kind::kStray &&
                           evidence.relays[relay].line > ticks_of(kCongested) &&
                           std::ranges::any_of(evidence.timings_of(relay), by_near_anchor);
    cohorts.present.push_back(evidence.relays[relay].founded && !congested);
  }
}

void form_sides(const Evidence& evidence, Cohorts& cohorts) {
  cohorts.side_of.resize(evidence.size());
  for (std::uint32_t town = 0; town < evidence.towns.relays.size(); ++town) {
    std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> sides;  // By cohort and party.
    for (const std::uint32_t relay : evidence.towns.relays[town]) {
      const std::uint32_t cohort = cohorts.cohort_of[relay];
      const auto [found, is_new] = sides.try_emplace({cohort, cohorts.party_of[relay]}, cohorts.sides.size());
      const std::uint32_t side = found->second;
      if (is_new) {
        cohorts.sides.push_back({cohort, town, cohorts.party_of[relay]});
        cohorts.all[cohort].sides.push_back(side);
      }
      ++cohorts.sides[side].size;
      cohorts.sides[side].outrunners += cohorts.outruns[relay] ? 1 : 0;
      const Standing& standing = evidence.subjects[relay].standing;
      cohorts.sides[side].in_credit += has_credit(standing) ? 1 : 0;
      cohorts.sides[side].in_debt += has_debt(standing) ? 1 : 0;
      cohorts.side_of[relay] = side;
    }
  }
}

// Escorts join liars to the party of the honest, who still cannot be quick with them.
void find_rifts(const Evidence& evidence, Cohorts& cohorts) {
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    std::int64_t pairs = 0;
    std::int64_t slow = 0;
    std::int64_t silent = 0;
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!timing.within(kNextTown) || !timing.told || cohorts.party_of[timing.witness] != cohorts.party_of[relay])
        continue;
      ++pairs;
      slow += evidence.without_lines(relay, timing) >= ticks_of(kRift) ? 1 : 0;
      silent += timing.time == Timing::kSilence ? 1 : 0;
    }
    const auto are_many = [&](std::int64_t some) {
      return evidence.relays[relay].testifies && some >= kLeastRifts && kWhole * some >= kRiftShare * pairs;
    };
    Side& side = cohorts.sides[cohorts.side_of[relay]];
    side.objectors += are_many(slow) ? 1 : 0;
    side.shunned += are_many(silent) ? 1 : 0;
    cohorts.shunned.push_back(are_many(silent));
  }
}

// The middle is the town from which the anchor's members are nearest in sum. Colluders can be most of them, so a core
// counts only if it is itself too large to be all liars.
void find_outlying(const Towns& towns, const Cohort& anchor, std::vector<Side>& sides) {
  const auto apart = [&](std::uint32_t from, std::uint32_t to) {
    return distance(towns.centres[sides[from].town], towns.centres[sides[to].town]);
  };
  std::pair middle{std::numeric_limits<std::int64_t>::max(), kNone};
  for (const std::uint32_t side : anchor.sides) {
    std::int64_t sum = 0;
    for (const std::uint32_t other : anchor.sides) sum += sides[other].size * apart(side, other).value;
    middle = std::min(middle, {sum, side});
  }
  const auto is_near = [&](std::uint32_t side) { return apart(middle.second, side) < kCore; };
  std::int64_t core = 0;
  for (const std::uint32_t side : anchor.sides) core += is_near(side) ? sides[side].size : 0;
  const bool has_core = kWhole * core > kAnchorShare * std::ssize(towns.town_of);
  for (const std::uint32_t side : anchor.sides) sides[side].outlying = !has_core || !is_near(side);
}

}  // namespace

Cohorts::Cohorts(const Evidence& evidence) {
  form_cohorts(evidence, *this);
  form_parties(evidence, *this);
  find_anchors(evidence, *this);
  form_sides(evidence, *this);
  find_rifts(evidence, *this);
  for (const Cohort& cohort : all) {
    if (cohort.kind == Cohort::Kind::kAnchor) find_outlying(evidence.towns, cohort, sides);
  }
  find_present(evidence, *this);
}

void Cohorts::cut_off(const Evidence& evidence, std::uint32_t side) {
  const auto number = static_cast<std::uint32_t>(all.size());
  Cohort& former = all[std::exchange(sides[side].cohort, number)];
  Cohort branch{.kind = Cohort::Kind::kExposed, .sides = {side}, .is_branch = former.kind == Cohort::Kind::kAnchor};
  for (const std::uint32_t relay : evidence.towns.relays[sides[side].town]) {
    if (side_of[relay] != side) continue;
    branch.relays.push_back(relay);
    cohort_of[relay] = number;
  }
  std::erase(former.sides, side);
  std::erase_if(former.relays, [&](std::uint32_t relay) { return side_of[relay] == side; });
  all.push_back(std::move(branch));
}

}  // namespace driftway::rule2
