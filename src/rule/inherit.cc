#include "rule/inherit.h"

#include <unordered_map>

#include "rule/panels.h"
#include "rule/proof.h"

namespace driftway::rule5 {
namespace {

// What the network would remember of a relay that it is fairly sure of, either way: see Opinion.
constexpr std::array<std::int8_t, 2 * kOutputs> kGoodMemory = {64, -80, -32, 0, 4, 64, -80, -32, 0, 4};
constexpr std::array<std::int8_t, 2 * kOutputs> kBadMemory = {-64, 32, 32, 24, 8, -64, 32, 32, 24, 8};

Standing standing_after(const rule4::Subject& subject) {
  const rule4::Standing& old = subject.standing;
  if (!old.witness) return {.repute = {.verified_since = old.verified_since}};
  Standing standing = Standing::of_founder(subject.claim.position);
  if (old.tag == 0) return standing;  // It has yet to be judged.
  const bool is_sound = old.seated && !old.moved && old.misses == 0;
  standing.age = Standing::kOldest;
  if (!is_sound) standing.record.anchor.reset();
  standing.record.streak = is_sound ? kProbation : 0;
  standing.repute = {
      .trusted = is_sound, .verified_since = old.verified_since, .memory = is_sound ? kGoodMemory : kBadMemory};
  return standing;
}

}  // namespace

std::vector<Subject> inherited(std::span<const rule4::Subject> roster) {
  std::vector<Subject> subjects;
  std::unordered_map<std::uint32_t, std::uint16_t> tags;  // By version 4's.
  for (const rule4::Subject& subject : roster) {
    subjects.push_back({subject.claim, subject.families, standing_after(subject)});
    const auto tag = static_cast<std::uint16_t>(tags.size() + 1);
    if (subject.standing.tag != 0 && tags.size() < UINT16_MAX && tags.try_emplace(subject.standing.tag, tag).second)
      subjects.back().standing.tag = tag;
  }
  for (std::size_t relay = 0; relay < roster.size(); ++relay) {
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      const rule4::Slot old = roster[relay].standing.panel[slot];
      const auto partner = tags.find(old.tag());
      if (partner == tags.end() || old.steps() == rule4::Slot::kUntimed) continue;
      const std::uint8_t code = time_code({static_cast<std::uint16_t>(old.steps() * rule4::Slot::kStep)});
      subjects[relay].standing.panel[slot] = {partner->second, code, code};
    }
  }
  return subjects;
}

}  // namespace driftway::rule5
