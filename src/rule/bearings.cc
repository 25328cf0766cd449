#include "rule/bearings.h"

#include "base/parallel.h"

namespace driftway::rule5 {
namespace {

constexpr std::uint16_t kVoiceForAParty = scoring::Rivals::kFullVoice / 8;  // Its pairs share their routes.
constexpr Ticks kSlowestVoter = 7 * kMs;

void add_votes(const Evidence& evidence, std::span<const Footing> footings, std::uint32_t relay, std::uint16_t voice,
               scoring::Tally& tally) {
  const std::vector<Point>& centres = evidence.draw.towns.centres;
  for (const Timing timing : evidence.timings_of(relay, {kNextTownKm, scoring::kRegion.value - 1})) {
    const Footing& voter = footings[timing.partner];
    if (!timing.theirs.asked() || !evidence.may_speak(timing.partner) || voter.in_doubt() || voter.line > kSlowestVoter)
      continue;
    const Point& there = centres[evidence.town_of(timing.partner)];
    tally.add(scoring::Offset::between(centres[evidence.town_of(relay)], there, {timing.km}),
              timing.theirs.unmarked().units, voice);
  }
}

}  // namespace

std::int16_t bearing_of(const Evidence& evidence, std::span<const Footing> footings, std::uint32_t relay) {
  scoring::Tally tally(evidence.rivals);
  add_votes(evidence, footings, relay, scoring::Rivals::kFullVoice, tally);
  return static_cast<std::int16_t>(tally.proof());
}

std::vector<std::int16_t> party_bearings(const Evidence& evidence, std::span<const Footing> footings) {
  std::vector<std::int16_t> bearings(evidence.size());
  std::vector<std::vector<std::uint32_t>> parties(2 * std::size_t{evidence.draw.towns.size()});
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay)
    parties[2 * evidence.town_of(relay) + (footings[relay].estranged ? 1 : 0)].push_back(relay);
  for_each_index(parties.size(), [&](std::uint32_t party) {
    if (parties[party].empty()) return;
    scoring::Tally tally(evidence.rivals);
    for (const std::uint32_t relay : parties[party]) {
      if (evidence.may_speak(relay) && footings[relay].has_good_line())
        add_votes(evidence, footings, relay, kVoiceForAParty, tally);
    }
    const auto share = static_cast<std::int16_t>(tally.proof());
    for (const std::uint32_t relay : parties[party]) bearings[relay] = share;
  });
  return bearings;
}

}  // namespace driftway::rule5
