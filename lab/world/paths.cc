// How long packets take between two machines. journal/rough-worlds.md says what each trouble stands for.
#include <algorithm>

#include "lab/world/world.h"

namespace driftway {
namespace {

constexpr double kSameHallMs = 0.05;
constexpr double kRoughEpochs = 0.08;  // The share in which a pair of halls gets no packet through at its best.

constexpr double kPeeredDespiteCarrier = 0.2;  // Of the pairs of halls, as is the next.
constexpr double kBackhauledPairs = 0.7;
constexpr std::uint32_t kSlowSpellEpochs = 4;
constexpr std::uint32_t kUplinkSpellEpochs = 12;
constexpr double kWholeUplinks = 0.3;  // Of the spells, those that slow every route of a provider.

constexpr std::uint32_t kHoursInDay = 24;
constexpr std::uint32_t kEveningHour = 18;
constexpr int kTenthsInCircle = 3600;
constexpr int kTenthsInHour = 150;

bool in_one_hall(const Placement& a, const Placement& b) { return a.hall == b.hall && !a.home; }

}  // namespace

double World::carrier_ms(const Placement& machine) const {
  Dice lasting{key_, 'T', machine.hall};
  return !machine.peered && lasting.chance(habits_.transit) ? lasting.lognormal(9, 0.6) : 0;
}

double World::backhaul_ms(const Placement& machine, const Placement& other) const {
  Dice lasting{key_, 'b', machine.hall};
  if (machine.peered || !lasting.chance(habits_.backhauled)) return 0;
  return Dice{key_, 'b', machine.hall, other.hall}.chance(kBackhauledPairs) ? lasting.between(3, 20) : 0;
}

double World::slowed_ms(SiteIndex site, Epoch epoch) const {
  const auto& [first, second] = place(site).country.code;
  const std::uint32_t country = first << 8 | second;
  Dice spell{key_, 'S', country, (epoch.value + country) / kSlowSpellEpochs};
  return spell.chance(habits_.slowed) ? spell.between(15, 90) : 0;
}

double World::uplink_ms(const Placement& machine, const Placement& other, Epoch epoch) const {
  const std::uint64_t phase = Dice{key_, 'U', machine.hall}.below(kUplinkSpellEpochs);
  Dice spell{key_, 'U', machine.hall, (epoch.value + phase) / kUplinkSpellEpochs};
  if (!spell.chance(habits_.uplinks)) return 0;
  const double added_ms = spell.lognormal(6, 0.7);
  const double towns = spell.chance(kWholeUplinks) ? 1 : spell.between(0.05, 0.5);
  return Dice{spell.next(), other.site}.chance(towns) ? added_ms : 0;
}

bool World::is_filtered(std::uint32_t relay, std::uint32_t other) const {
  const auto blocks = [&](std::uint32_t owner, std::uint32_t partner) {
    Dice wall{key_, 'W', owner};
    return wall.chance(habits_.firewalled) && Dice{key_, 'W', owner, partner}.chance(wall.between(0.02, 0.25));
  };
  return habits_.firewalled > 0 && (blocks(relay, other) || blocks(other, relay));
}

// What this epoch adds to every round trip of one machine.
double World::busy_ms(const Placement& machine, Epoch epoch) const {
  const std::uint64_t hour_by_sun =
      key_ % kHoursInDay + epoch.value + (machine.position.longitude_tenths + kTenthsInCircle) / kTenthsInHour;
  const bool is_evening = hour_by_sun % kHoursInDay >= kEveningHour;
  double added_ms = is_evening ? habits_.peak : 0;
  if (machine.home && habits_.evening > 0) {
    const auto home = static_cast<std::uint64_t>(machine.line_ms * 1e9);  // No two homes have the same line.
    if (is_evening && Dice{key_, 'E', home}.chance(habits_.evening)) {
      added_ms += Dice{key_, 'E', home, epoch.value}.exponential(5);
    }
  }
  if (habits_.starved > 0) {
    Dice hour{key_, 'V', machine.hall, epoch.value};
    if (hour.chance(habits_.starved)) added_ms += hour.between(20, 200);
  }
  if (habits_.drift > 0) {
    Dice lasting{key_, 'D', machine.hall};
    const double phase = lasting.uniform();
    const double turns = phase + epoch.value / lasting.between(kHoursInDay, 7 * kHoursInDay);
    added_ms += lasting.exponential(habits_.drift) * 2 * std::abs(turns - std::round(turns));
  }
  return added_ms;
}

double World::path_ms(const Placement& a, const Placement& b, Epoch epoch) const {
  const double lines_ms = a.line_ms + b.line_ms;
  if (in_one_hall(a, b)) return kSameHallMs + lines_ms;
  Dice lasting{key_, 'p', std::min(a.hall, b.hall), std::max(a.hall, b.hall)};
  if (habits_.rerouted > 0) {
    const auto era = static_cast<std::uint64_t>(lasting.uniform() + epoch.value * habits_.rerouted);
    lasting = Dice{lasting.next(), era};
  }
  const double light = light_ms(a.site, b.site);
  const double detour_ms = lasting.chance(habits_.detoured) ? lasting.between(4, 28) : 0;
  const double excess_ms = lasting.lognormal(route_ms(a.site, b.site) - light, 0.17) * ((1 - a.luck) * (1 - b.luck));
  double path = light + excess_ms + detour_ms + lines_ms;
  if (a.hall == b.hall) return path;
  if (habits_.transit > 0 && !lasting.chance(kPeeredDespiteCarrier)) path += carrier_ms(a) + carrier_ms(b);
  if (habits_.backhauled > 0) path += backhaul_ms(a, b) + backhaul_ms(b, a);
  return path;
}

double World::rtt_ms(const Placement& a, const Placement& b, Epoch epoch) const {
  const double path = path_ms(a, b, epoch);
  double trouble_ms = busy_ms(a, epoch) + busy_ms(b, epoch);
  if (habits_.slowed > 0 && place(a.site).country != place(b.site).country) {
    trouble_ms += slowed_ms(a.site, epoch) + slowed_ms(b.site, epoch);
  }
  if (habits_.uplinks > 0 && a.hall != b.hall) trouble_ms += uplink_ms(a, b, epoch) + uplink_ms(b, a, epoch);
  Dice hour{key_, 'e', epoch.value, std::min(a.hall, b.hall), std::max(a.hall, b.hall)};
  if (in_one_hall(a, b) || !hour.chance(kRoughEpochs)) return path + trouble_ms;
  return path + trouble_ms + hour.exponential(2.5) * std::clamp((path - (a.line_ms + b.line_ms)) / 20, 0.1, 1.5);
}

}  // namespace driftway
