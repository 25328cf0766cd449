#include "rule/dissent.h"

#include <algorithm>

#include "base/parallel.h"

namespace driftway::rule5 {
namespace {

using Flags = std::vector<std::uint8_t>;  // By relay.

// A third of the witnesses, but never one alone. Any fewer, and colluders could split every town at once.
std::uint32_t dissenters_to_split(std::uint32_t witnesses) { return std::max((witnesses + 2) / 3, 2U); }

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
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const std::uint32_t town = evidence.town_of(relay);
    footings[relay].in_split_town = dissenters[town] >= dissenters_to_split(witnesses[town]);
    // With IPv6 alone it could keep out of the sight of a town that lacks it.
    footings[relay].estranged |= lack_ipv6[town] > 0 && evidence.subjects[relay].families == kIpv6;
  }
  return footings;
}

}  // namespace driftway::rule5
