#include "roster/lapse.h"

#include "base/random.h"
#include "roster/listing.h"

namespace driftway {
namespace {

constexpr std::uint32_t kEpochsOfADay = 24;
constexpr std::uint32_t kEpochsUntilLapse = 50 * kEpochsOfADay;
constexpr std::uint32_t kLeastTurnoutPercent = 80;
constexpr std::uint32_t kPlacesForEachThatLapses = 4096;

}  // namespace

// A restart skips numbers, so silence is also measured by credit, which only closes use up.
std::uint32_t places_after_lapses(std::uint32_t places, const Attendees& roll, Epoch closed, const Digest& beacon) {
  const std::uint32_t rounding = Random(beacon, "lapse").below(kPlacesForEachThatLapses);
  const std::uint32_t allowed = (places + rounding) / kPlacesForEachThatLapses;
  std::uint32_t heard = 0;
  std::uint32_t present = 0;
  for (std::size_t relay = 0; relay < roll.roster.size(); ++relay) {
    const Relay& each = roll.roster[relay];
    const Attendance& attendance = roll.attendance[relay];
    if (!attendance.is_qualified || !was_steady(each)) continue;
    if (is_steady(each) && each.last_report && closed < *each.last_report + kEpochsOfADay) ++heard;
    if (attendance.credit > 0 || closed < each.last_report.value_or(Epoch{0}) + kEpochsUntilLapse) ++present;
  }
  if (100 * heard < kLeastTurnoutPercent * places) return places;
  return places - std::min(allowed, places - std::min(places, present));
}

}  // namespace driftway
