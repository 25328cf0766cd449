#include "rule/stranded.h"

#include <numeric>

#include "base/parallel.h"

namespace driftway::rule6 {
namespace {

constexpr std::int16_t kLeastBearing = 200;  // More than the colluders' share.

// As wide as the median of its times with its neighbours allows. Even the widest lets it prove its own town.
std::uint16_t radius_km_of(const Evidence& evidence, std::uint32_t relay) {
  constexpr std::int32_t kWidestKm = kFalseKm - kTownRadius.value;
  std::vector<std::int32_t> bounds_km;
  for (const Timing timing : evidence.timings_of(relay, {-1, kNextTownKm})) {
    if (evidence.may_speak(timing.partner) && timing.theirs.answered())
      bounds_km.push_back(timing.km + fibre_reach(timing.slower().time()).value);
  }
  return static_cast<std::uint16_t>(
      std::min(scoring::quantile(std::move(bounds_km), 2).value_or(kWidestKm), kWidestKm));
}

}  // namespace

std::vector<std::optional<Anchor>> regained_anchors(const Evidence& evidence, std::span<const Footing> footings) {
  const std::vector anchored = count_witnesses(evidence, [&](std::uint32_t relay) {
    const Record& record = evidence.record(relay);
    return record.anchor && (record.best_line <= kGoodLine || record.best_line == Record::kUntimed) &&
           record.absence < kDay;
  });
  const auto is_stranded = [&](std::uint32_t relay) {
    return !evidence.record(relay).anchor && anchored[evidence.town_of(relay)] == 0 && evidence.may_speak(relay);
  };
  const std::vector stranded = count_witnesses(evidence, is_stranded);
  const bool are_many = !could_collude(std::reduce(stranded.begin(), stranded.end()), evidence);
  return map_indices(evidence.size(), [&](std::uint32_t relay) -> std::optional<Anchor> {
    const Footing& footing = footings[relay];
    if (!is_stranded(relay) || !footing.has_good_line() || footing.in_doubt() || footing.is_contested()) return {};
    if (!are_many && footing.bearing < kLeastBearing) return {};
    return Anchor{evidence.subjects[relay].claim.position, radius_km_of(evidence, relay)};
  });
}

}  // namespace driftway::rule6
