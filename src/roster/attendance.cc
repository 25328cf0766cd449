#include "roster/attendance.h"

#include <ranges>
#include <set>

#include "base/random.h"
#include "roster/lapse.h"
#include "roster/listing.h"

namespace driftway {
namespace {

constexpr std::uint16_t kCostOfAMiss = 2;
constexpr std::uint32_t kPlacesForEachThatQualifies = 512;

bool may_have_a_place(const Attendance& attendance) { return attendance.is_qualified || attendance.credit > 0; }

enum class ClaimToAPlace : std::uint8_t { kNone, kNotYetSteady, kWasSteady, kNewcomer, kQualified };

// Those that were steady are not ranked by their reports, or colluders' dropped ids would come before honest dead ones.
std::pair<ClaimToAPlace, std::optional<Epoch>> claim_of(const Relay& relay, const Attendance& attendance) {
  using enum ClaimToAPlace;
  if (!may_have_a_place(attendance)) return {kNone, std::nullopt};
  if (is_steady(relay)) return {attendance.is_qualified ? kQualified : kNewcomer, relay.last_report};
  if (was_steady(relay)) return {kWasSteady, std::nullopt};
  return {is_listed(relay) ? kNotYetSteady : kNone, std::nullopt};
}

Participation first_participation(const Roster& roster, std::vector<Attendance> attendance, const Digest& beacon) {
  const Attendees roll{roster, attendance};
  const Bitmap chosen = regulars(roll, places_after_close(UINT32_MAX, roll), beacon);
  return {std::move(attendance), chosen, chosen};
}

}  // namespace

std::vector<Attendance> attendance_after_close(std::vector<Attendance> attendance, const Bitmap& reported,
                                               std::uint32_t places, const Digest& beacon) {
  std::vector<Attendance*> waiting;
  for (std::uint32_t relay = 0; Attendance & each : attendance) {
    const int earned = reported.has(relay++) ? 1 : -kCostOfAMiss;
    each.credit = static_cast<std::uint16_t>(std::clamp(each.credit + earned, 0, +kMostCredit));
    if (!each.is_qualified && each.credit >= kCreditToQualify) waiting.push_back(&each);
  }
  Random(beacon, "qualified").shuffle(waiting);
  for (Attendance* each : std::views::take(waiting, 1 + places / kPlacesForEachThatQualifies))
    each->is_qualified = true;
  return attendance;
}

// As in most_steady_at_once, the last day counts, so that a bad directory takes no place away.
std::uint32_t places_after_close(std::uint32_t places, const Attendees& roll) {
  std::uint32_t taking_part = 0;
  std::array<std::uint32_t, kClosesLookedBack + 1> claimants{};
  for (std::size_t relay = 0; relay < roll.roster.size(); ++relay) {
    const Attendance& attendance = roll.attendance[relay];
    if (!may_have_a_place(attendance)) continue;
    if (attendance.is_qualified && attendance.credit > 0 && is_steady(roll.roster[relay])) ++taking_part;
    for (int ago = 0; ago <= kClosesLookedBack; ++ago) claimants[ago] += is_steady(roll.roster[relay], ago) ? 1 : 0;
  }
  return std::max(std::clamp(places, taking_part, std::ranges::max(claimants)), 1U);
}

Bitmap regulars(const Attendees& roll, std::uint32_t places, const Digest& beacon) {
  std::vector<std::pair<ClaimToAPlace, std::optional<Epoch>>> claims(roll.roster.size());
  std::ranges::transform(roll.roster, roll.attendance, claims.begin(), claim_of);
  std::vector<std::uint32_t> ranked = Random(beacon, "regulars").permutation(roll.roster.size());
  std::ranges::stable_sort(ranked, std::greater{}, [&](std::uint32_t relay) { return claims[relay]; });
  Bitmap chosen;
  for (const std::uint32_t relay : std::views::take(ranked, places)) chosen.add(relay);
  return chosen;
}

Bitmap expected_to_report(const Attendees& roll, const Bitmap& regulars) {
  Bitmap expected = regulars;
  for (std::uint32_t relay = 0; relay < roll.roster.size(); ++relay) {
    if (roll.attendance[relay].credit > 0 && is_steady(roll.roster[relay])) expected.add(relay);
  }
  return expected;
}

Bitmap dormant_relays(const Attendees& roll) {
  constexpr std::uint8_t kEpochsToShowLife = 2;
  Bitmap dormant;
  for (std::uint32_t relay = 0; relay < roll.roster.size(); ++relay) {
    if (roll.attendance[relay].credit == 0 && roll.roster[relay].closes > kEpochsToShowLife) dormant.add(relay);
  }
  return dormant;
}

Participation Participation::of_founders(const Roster& founders) {
  return first_participation(founders, std::vector(founders.size(), Attendance::of_founder()), {});
}

Participation Participation::at_switch(const Roster& roster, Epoch epoch, const Digest& beacon) {
  std::vector<Attendance> first(roster.size());
  std::ranges::transform(roster, first.begin(), [&](const Relay& relay) -> Attendance {
    if (relay.last_report && was_steady(relay)) return Attendance::of_founder();
    return {.credit = relay.last_report == epoch - 1 ? std::uint16_t{1} : std::uint16_t{0}};
  });
  return first_participation(roster, std::move(first), beacon);
}

Participation Participation::after_block(const Roster& before, const Roster& after, Epoch closed, const Digest& beacon,
                                         bool places_lapse) const {
  Participation next{.attendance = std::vector<Attendance>(after.size())};
  Bitmap reported;
  Bitmap gone = regulars;
  for (std::uint32_t relay = 0, was = 0; relay < after.size(); ++relay) {
    while (was < before.size() && before[was].id() < after[relay].id()) ++was;
    if (was == before.size() || before[was].id() != after[relay].id()) continue;
    next.attendance[relay] = attendance[was];
    if (after[relay].last_report == closed) reported.add(relay);
    if (!regulars.has(was) || before[was].entry.key != after[relay].entry.key) continue;
    next.former_regulars.add(relay);
    gone.remove(was);
  }
  std::set<PublicKey> keys;
  for (const std::uint32_t was : gone.members()) keys.insert(before[was].entry.key);
  for (std::uint32_t relay = 0; relay < after.size(); ++relay) {  // A key may have gone to another id.
    if (keys.erase(after[relay].entry.key) != 0) next.former_regulars.add(relay);
  }
  next.departed.assign(keys.begin(), keys.end());
  next.attendance = attendance_after_close(std::move(next.attendance), reported, places(), beacon);
  const Attendees roll{after, next.attendance};
  const std::uint32_t kept = places_after_close(places(), roll);
  next.regulars =
      driftway::regulars(roll, places_lapse ? places_after_lapses(kept, roll, closed, beacon) : kept, beacon);
  return next;
}

}  // namespace driftway
