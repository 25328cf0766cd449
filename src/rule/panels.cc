#include "rule/panels.h"

#include "base/parallel.h"
#include "fitted/log_scale.h"

namespace driftway::rule6 {
namespace {

constexpr std::uint32_t kOffset = 64;  // Below 1.3 ms the steps are even.
constexpr std::uint32_t kCodeStep = 42;

// A tag that is new or that two relays have is replaced by the least that is free. Beyond 65,535 relays none is, and
// the rest are on nobody's panel for more than an epoch.
std::vector<std::uint16_t> tags_of(std::span<const Subject> subjects) {
  std::vector<bool> taken(UINT16_MAX + 1);
  std::vector<std::uint16_t> tags;
  for (const Subject& subject : subjects) {
    tags.push_back(taken[subject.standing.tag] ? 0 : subject.standing.tag);
    taken[subject.standing.tag] = true;
  }
  for (std::uint32_t next = 1; std::uint16_t& tag : tags) {
    while (next <= UINT16_MAX && taken[next]) ++next;
    if (tag == 0 && next <= UINT16_MAX) tag = next++;
  }
  return tags;
}

}  // namespace

std::uint8_t time_code(RoundTrip time) {
  return (on_log_scale(time.units + kOffset) - on_log_scale(kOffset) + kCodeStep / 2) / kCodeStep;
}

Ticks time_of_code(std::uint8_t code) {
  return static_cast<Ticks>(from_log_scale(code * kCodeStep + on_log_scale(kOffset)) - kOffset);
}

std::vector<Standing> aged_standings(const Evidence& evidence) {
  const std::vector<std::uint16_t> tags = tags_of(evidence.subjects);
  return map_indices(evidence.size(), [&](std::uint32_t relay) {
    Standing standing = evidence.subjects[relay].standing;
    standing.age = std::min(standing.age + 1, int{Standing::kOldest});
    standing.tag = tags[relay];
    if (evidence.bar(relay)) return standing;  // Nobody sheds its past by keeping out of sight.
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      Slot& kept = standing.panel[slot] = evidence.docket.remembered(relay, slot);
      const std::optional<Timing> timing = evidence.with_panel(relay, slot);
      if (!timing) continue;
      kept.tag = tags[timing->partner];
      const RoundTrip time = timing->slower();
      if (timing->has_silence()) {
        if (!evidence.bar(timing->partner)) kept.last = Slot::kSilent;
      } else if (time.answered()) {
        kept.last = time_code(time);
        kept.least = std::min(kept.least, kept.last);
      }
    }
    return standing;
  });
}

}  // namespace driftway::rule6
