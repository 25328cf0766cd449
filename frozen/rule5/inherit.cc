#include "frozen/rule5/inherit.h"

#include <algorithm>
#include <unordered_map>

#include "frozen/rule5/panels.h"
#include "frozen/rule5/proof.h"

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

// Version 4 verifies lies of under 1,000 km, so a claim's anchor must be as wide as its times allow: by the median of
// its pairs with neighbours, or else by its best pair. Even the widest lets it prove its own town.
std::uint16_t radius_km_of(std::span<const Subject> subjects, std::span<const std::uint32_t> by_tag,
                           const Subject& own) {
  constexpr std::int32_t kWidestKm = kFalseKm - kTownRadius.value;
  std::int32_t best_km = kWidestKm;
  std::vector<std::int32_t> near_km;
  for (const Slot& slot : own.standing.panel) {
    if (slot.tag == 0) continue;
    const std::int32_t km = distance(own.claim.position, subjects[by_tag[slot.tag]].claim.position).value;
    const std::int32_t bound_km = km + fibre_reach(time_of_code(slot.least) * RoundTrip::kUnit).value;
    best_km = std::min(best_km, bound_km);
    if (km <= kNextTownKm) near_km.push_back(std::min(bound_km, kWidestKm));
  }
  std::ranges::sort(near_km);
  return static_cast<std::uint16_t>(near_km.empty() ? best_km : near_km[near_km.size() / 2]);
}

}  // namespace

std::vector<Subject> inherited(std::span<const rule4::Subject> roster) {
  std::vector<Subject> subjects;
  std::unordered_map<std::uint32_t, std::uint16_t> tags;  // By version 4's.
  std::vector<std::uint32_t> by_tag(1);
  for (const rule4::Subject& subject : roster) {
    subjects.push_back({subject.claim, subject.families, standing_after(subject)});
    const auto tag = static_cast<std::uint16_t>(tags.size() + 1);
    if (subject.standing.tag != 0 && tags.size() < UINT16_MAX && tags.try_emplace(subject.standing.tag, tag).second) {
      subjects.back().standing.tag = tag;
      by_tag.push_back(subjects.size() - 1);
    }
  }
  for (std::size_t relay = 0; relay < roster.size(); ++relay) {
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      const rule4::Slot old = roster[relay].standing.panel[slot];
      const auto partner = tags.find(old.tag());
      if (partner == tags.end() || old.steps() == rule4::Slot::kUntimed) continue;
      const std::uint8_t code = time_code({static_cast<std::uint16_t>(old.steps() * rule4::Slot::kStep)});
      subjects[relay].standing.panel[slot] = {partner->second, code, code};
    }
    std::optional<Anchor>& anchor = subjects[relay].standing.record.anchor;
    if (anchor && roster[relay].standing.tag != 0) anchor->radius_km = radius_km_of(subjects, by_tag, subjects[relay]);
  }
  return subjects;
}

}  // namespace driftway::rule5
