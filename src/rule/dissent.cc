#include "rule/dissent.h"

#include <algorithm>
#include <numeric>

#include "base/parallel.h"

namespace driftway::rule5 {
namespace {

constexpr std::uint64_t kColludingPercent = 15;
using Flags = std::vector<std::uint8_t>;  // By relay.

struct Tally {
  std::uint64_t witnesses = 0;
  std::uint64_t dissenters = 0;
};

// A third of a town's witnesses always split it. But a flood of keys can outnumber any town, so a few do if the rest
// could all collude. Colluders could then split every town at once, so it takes more the more dissent is elsewhere.
bool is_split(const Tally& town, const Tally& all, std::uint64_t relays) {
  if (town.dissenters < 2) return false;
  if (3 * town.dissenters >= town.witnesses) return true;
  if (100 * (town.witnesses - town.dissenters) > kColludingPercent * relays) return false;
  const std::uint64_t usual =
      town.witnesses * (all.dissenters - town.dissenters) / std::max<std::uint64_t>(all.witnesses - town.witnesses, 1);
  return town.dissenters >= 2 + square_root(town.witnesses) / 6 + 5 * usual;
}

// By town: how many of its witnesses pass a test.
std::vector<std::uint32_t> count_witnesses(const Evidence& evidence, const auto& passes) {
  std::vector<std::uint32_t> counts(evidence.draw.towns.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay)
    counts[evidence.town_of(relay)] += evidence.record(relay).witness && passes(relay) ? 1 : 0;
  return counts;
}

// The main party is the witnesses who are not yet estranged, and who call somebody quick. Only those could prove
// anything, and that leaves out the slow and the absent. At a tie, or if it met none, a relay stays as it was.
Flags estranged_after(const Evidence& evidence, const Flags& vouches, const Flags& estranged) {
  return map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
    int met = 0;
    int quick = 0;
    for (const Timing timing : evidence.timings_of(relay)) {
      const std::uint32_t partner = timing.partner;
      if (evidence.town_of(partner) != evidence.town_of(relay) || vouches[partner] == 0 || estranged[partner] != 0)
        continue;
      met += timing.theirs.asked() || timing.own.asked() ? 1 : 0;
      quick += !timing.has_silence() && evidence.is_quick(timing.km, timing.slower()) ? 1 : 0;
    }
    if (2 * quick == met) return estranged[relay];
    return 2 * quick < met ? 1 : 0;
  });
}

// Each relay meets only some twenty of its town, so one count can flatter a liar. In the second its friends are out.
Flags find_estranged(const Evidence& evidence) {
  const Flags vouches = map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
    const auto calls_quick = [&](const Timing& timing) { return evidence.is_quick(timing.km, timing.own); };
    return evidence.may_speak(relay) && std::ranges::any_of(evidence.timings_of(relay), calls_quick);
  });
  const auto party = count_witnesses(evidence, [&](std::uint32_t relay) { return !evidence.record(relay).estranged; });
  const auto others = count_witnesses(evidence, [&](std::uint32_t relay) { return evidence.record(relay).estranged; });
  Flags estranged = map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
    const std::uint32_t town = evidence.town_of(relay);
    return evidence.record(relay).estranged && 2 * party[town] >= others[town];
  });
  estranged = estranged_after(evidence, vouches, estranged);
  std::ranges::transform(estranged, estranged_after(evidence, vouches, estranged), estranged.begin(), std::bit_or{});
  return estranged;
}

Ticks line_of(const Evidence& evidence, std::uint32_t relay) {
  Ticks line = RoundTrip::kSlowest;
  for (const Timing timing : evidence.timings_of(relay)) {
    const RoundTrip time = timing.slower();
    if (time.answered()) line = std::min(line, time.units - evidence.curve.fastest(timing.km));
  }
  return line;
}

}  // namespace

std::vector<Footing> footings_of(const Evidence& evidence) {
  const Flags estranged = find_estranged(evidence);
  std::vector<Footing> footings = map_indices(evidence.size(), [&](std::uint32_t relay) {
    Footing footing{.line = line_of(evidence, relay), .estranged = estranged[relay] != 0};
    const bool can_tell = evidence.may_speak(relay) && footing.has_good_line();
    footing.dissents = footing.estranged && (can_tell || evidence.record(relay).dissents);
    return footing;
  });
  const auto witnesses = count_witnesses(evidence, [](std::uint32_t /*relay*/) { return true; });
  const auto dissenters = count_witnesses(evidence, [&](std::uint32_t relay) { return footings[relay].dissents; });
  const auto lack_ipv6 =
      count_witnesses(evidence, [&](std::uint32_t relay) { return evidence.subjects[relay].families == kIpv4; });
  const Tally all{std::reduce(witnesses.begin(), witnesses.end()), std::reduce(dissenters.begin(), dissenters.end())};
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const std::uint32_t town = evidence.town_of(relay);
    footings[relay].in_split_town = is_split({witnesses[town], dissenters[town]}, all, evidence.size());
    // With IPv6 alone it could keep out of the sight of a town that lacks it.
    footings[relay].estranged |= lack_ipv6[town] > 0 && evidence.subjects[relay].families == kIpv6;
  }
  return footings;
}

}  // namespace driftway::rule5
