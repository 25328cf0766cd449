#include "frozen/rule3/other_towns.h"

namespace driftway::rule3 {

// Calls visit(relay, timing, voice). The n pairs with one side share their routes, so they weigh √n, and no more than
// that side has relays.
void OtherTowns::hear(std::span<const std::uint32_t> relays, const Heed& heed, const auto& visit) {
  std::vector<std::tuple<std::uint32_t, const Timing*, Share>> pairs;
  std::vector<std::uint32_t> met;
  for (const std::uint32_t relay : relays) {
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km < kTownKm || believed_[timing.partner] == 0) continue;
      const Share weight = heed(timing);
      if (weight == 0) continue;
      pairs.emplace_back(relay, &timing, weight);
      if (voices_[cohorts_.side_of[timing.partner]]++ == 0) met.push_back(cohorts_.side_of[timing.partner]);
    }
  }
  for (const std::uint32_t side : met) {
    const std::int64_t most = kVoice * std::ssize(cohorts_.sides[side].relays);
    voices_[side] =
        std::min(static_cast<std::int64_t>(square_root(voices_[side] * kVoice * kVoice)), most) / voices_[side];
  }
  for (const auto& [relay, timing, weight] : pairs) {
    visit(relay, *timing, times(voices_[cohorts_.side_of[timing->partner]], weight));
  }
  for (const std::uint32_t side : met) voices_[side] = 0;
}

// Colluders nearby can make anybody seem to have shifted. They cannot stack an anchor, or the rest of the world.
Word OtherTowns::word_on(std::span<const std::uint32_t> relays, const Heed& heed) {
  Mean lateness;
  Mean silence;
  Mean shift;
  hear(relays, heed, [&](std::uint32_t relay, const Timing& timing, std::int64_t voice) {
    if (timing.km < kRegionKm && !(timing.abroad && changes_.in_fault[timing.partner])) {
      lateness.add(changes_.lateness(relay, timing), voice);
      silence.add(timing.said == kSilence ? kWhole : 0, voice);
    }
    if (changes_.kinds[relay] == Kind::kNew || !timing.has_past()) return;
    const bool is_excused = changes_.in_fault[relay];  // It still counts, or the few who are not would speak for all.
    if (!is_excused && changes_.is_set_aside(relay, timing)) return;
    if (timing.km >= kRegionKm || cohorts_.is_anchor(cohorts_.cohort_of[timing.partner])) {
      shift.add(!is_excused && changes_.is_slower(timing.said, timing) ? kWhole : 0, voice);
    }
  });
  return {lateness.share(), silence.share(), shift.share()};
}

Share OtherTowns::vote_on(std::span<const std::uint32_t> relays, const Heed& heed) {
  scoring::Tally tally(evidence_.faint_rivals);
  hear(relays, heed, [&](std::uint32_t relay, const Timing& timing, std::int64_t voice) {
    if (timing.km >= kRegionKm || changes_.is_set_aside(relay, timing)) return;
    tally.add(timing.offset, evidence_.testimony(timing), static_cast<std::uint16_t>(voice));
  });
  return tally.proof();
}

}  // namespace driftway::rule3
