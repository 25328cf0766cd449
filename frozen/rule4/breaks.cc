#include "frozen/rule4/breaks.h"

#include <boost/container/flat_set.hpp>

#include "base/parallel.h"
#include "frozen/rule4/rifts.h"

namespace driftway::rule4 {
namespace {

struct BreakCount {
  std::int64_t broken = 0;
  std::int64_t pairs = 0;

  void add(bool is_broken) {
    broken += is_broken ? 1 : 0;
    ++pairs;
  }
  bool exceeds(Share share) const { return broken >= kChance && share_of(broken, pairs) > share; }
};

// Lost probes are commoner than late answers, and are counted apart.
struct KeptPairs {
  std::array<BreakCount, kDepths.size() + 1> at_home;  // Answers at each depth, and then silence too.
  std::int64_t peers_lead = 0;                         // Among the broken of those, of the neighbours who pass.
  std::int64_t deep_lead = 0;                          // And of the deep or silent.
  BreakCount silent;
  BreakCount silent_in_reach;
  BreakCount silent_outside;
  BreakCount outside;
};

KeptPairs kept_pairs_of(const Hearing& hearing, std::uint32_t relay) {
  KeptPairs kept;
  for (const Timing& timing : hearing.evidence.timings_of(relay)) {
    if (!timing.heard || !timing.has_past()) continue;
    const bool is_set_aside = hearing.changes.is_set_aside(relay, timing);
    if (hearing.is_heard(timing.partner)) {
      kept.silent.add(timing.said == kSilence);
      if (timing.km >= kTownKm && timing.km < kReachKm) kept.silent_in_reach.add(timing.said == kSilence);
      if (timing.km < kRegionKm && hearing.is_outsider(hearing.evidence.towns.town_of[relay], timing)) {
        kept.silent_outside.add(timing.said == kSilence);
        if (!is_set_aside) kept.outside.add(hearing.changes.is_far_slower(timing.said, timing));
      }
    }
    if (is_set_aside || timing.km >= kNearKm || !hearing.changes.has_stayed(timing.partner)) continue;
    const Ticks rift = std::min(hearing.rift_of(timing.partner, relay, timing.said, timing), timing.said - timing.best);
    for (std::size_t depth = 0; depth < kDepths.size(); ++depth)
      kept.at_home[depth].add(rift > kDepths[depth] && timing.said != kSilence);
    kept.at_home.back().add(rift > kDepths.front());
    if (rift > kDepths.front()) {
      const bool is_framed = hearing.changes.has_left[timing.partner];
      kept.peers_lead += hearing.passes[timing.partner] || is_framed ? 1 : -1;
      kept.deep_lead += rift > kDepths[1] ? 1 : -1;
    }
  }
  return kept;
}

// One that has left a town breaks a pair with everybody in it.
bool is_slow_to_one_who_is_heard(const Hearing& hearing, std::uint32_t relay) {
  return std::ranges::any_of(hearing.evidence.timings_of(relay), [&](const Timing& timing) {
    return timing.heard && timing.km < kNearKm && timing.said - timing.best > kSlowestLine &&
           hearing.is_heard(timing.partner);
  });
}

}  // namespace

std::vector<Breaks> find_breaks(const Hearing& hearing) {
  const Evidence& evidence = hearing.evidence;
  const auto kept = map_indices(evidence.size(), [&](std::uint32_t relay) { return kept_pairs_of(hearing, relay); });
  const auto usual_rate = [&](const auto& count_in) {
    return evidence.towns.usual_rate([&](std::uint32_t relay) {
      const BreakCount count = count_in(kept[relay]);
      return std::pair(count.broken, count.pairs);
    });
  };
  std::vector<Breaks> breaks(evidence.size());
  for (std::size_t sort = 0; sort <= kDepths.size(); ++sort) {
    const Share rate = usual_rate([sort](const KeptPairs& own) { return own.at_home[sort]; });
    const bool is_mild = sort == 0 || sort == kDepths.size();  // One of those shows nothing.
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      const auto [broken, pairs] = kept[relay].at_home[sort];
      if (broken == 0 || (broken == 1 && (is_mild || !is_slow_to_one_who_is_heard(hearing, relay)))) continue;
      breaks[relay].at_home |= is_unlikely(broken, pairs, rate, kProofOdds);
    }
  }
  const Share loss = usual_rate([](const KeptPairs& own) { return own.silent; });
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const KeptPairs& own = kept[relay];
    breaks[relay].gravely = breaks[relay].at_home && own.peers_lead > 0 && own.deep_lead >= 0;
    breaks[relay].outside = own.outside.exceeds(kFaint);
    breaks[relay].shuns = is_unusual(own.silent.broken, own.silent.pairs * std::max(loss, kLeastRate)) &&
                          (own.silent_in_reach.exceeds(kBar) ||
                           kWhole * own.silent_outside.broken >= kShifted * own.silent_outside.pairs);
  }
  return breaks;
}

bool is_split(const Hearing& hearing, std::uint32_t town) {
  const Evidence& evidence = hearing.evidence;
  boost::container::flat_set<std::uint32_t> ends;
  const auto is_free = [&](std::uint32_t relay) {
    return hearing.passes[relay] && evidence.relays[relay].seated && !ends.contains(relay);
  };
  for (const std::uint32_t relay : evidence.towns.relays[town]) {
    for (const Timing& timing : evidence.timings_of(relay)) {
      const std::uint32_t witness = timing.partner;
      if (!timing.heard || timing.said == kSilence || timing.said - timing.best <= kDepths[1]) continue;
      if (evidence.towns.town_of[witness] == town && is_free(relay) && is_free(witness) &&
          hearing.rift_of(witness, relay, timing.said, timing) > kDepths[1])
        ends.insert({relay, witness});
    }
  }
  return kWhole * std::ssize(ends) / 2 >=
         std::max(kWhole * kFew / 2, 2 * least_allowance(kWhole * evidence.turnouts[town]));
}

}  // namespace driftway::rule4
