#include "rule/evidence.h"

#include <algorithm>

#include "audit/pairs.h"
#include "base/parallel.h"
#include "geo/zone_map.h"

namespace driftway::rule5 {
namespace {

constexpr std::int32_t kMisplacedKm = 115;  // A claim may be 100 km off, and a stranger's 15.

// Of its 12 strangers. If 15% of the roster collude, so many of them do in under one epoch in 10,000.
constexpr int kAccusers = 8;
static_assert(kRings == 6);

}  // namespace

Curve::Curve(const LatencyModel& model) {
  for (Kilometres km; km <= kFarthest; ++km.value) {
    ticks_by_km_.push_back(model.at(km).fastest / RoundTrip::kUnit);
    if (km.value <= kFalseKm) km_by_ticks_.resize(ticks_by_km_.back(), km.value);
  }
  km_by_ticks_.push_back(kFalseKm);
}

// A time in one byte may be 2% less than was measured.
bool Timing::beats_light() const {
  return theirs.answered() && theirs.unmarked().time() * 51 / 50 < fibre_time({km - kMisplacedKm});
}

Evidence::Evidence(const LatencyModel& model, std::span<const Subject> roster, const Draw& drawn,
                   const Measurements& reports)
    : curve(model),
      rivals(model, scoring::Rivals::Subject::kCohort),
      subjects(roster),
      draw(drawn),
      own_(reports),
      theirs_(incoming(drawn.schedule, reports)),
      km_(reports.size()) {
  const auto points =
      map_indices(size(), [&](std::uint32_t relay) { return point_at(subjects[relay].claim.position); });
  bars_ = map_indices(size(), [&](std::uint32_t relay) {
    for (std::uint32_t entry = draw.schedule.first[relay]; entry < draw.schedule.first[relay + 1]; ++entry)
      km_[entry] = distance(points[relay], points[draw.schedule.partners[entry].value]).value;
    return find_bar(relay);
  });
  bar_rare_families();
}

// A relay meets only those who share an address family with it. With IPv6 alone it could so keep out of the sight of
// all but its friends. So a third of the witnesses around it who have IPv4 must be there to time it over IPv6.
void Evidence::bar_rare_families() {
  std::vector<std::int64_t> leads(draw.towns.size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    const Families families = subjects[relay].families;
    if (counts_as_witness(relay) && families != kIpv6)
      leads[town_of(relay)] += families != kIpv4 && may_speak(relay) ? 2 : -1;
  }
  const std::int64_t around = chord_squared(Kilometres{2 * kNextTownKm});
  std::vector<std::optional<bool>> is_rare(draw.towns.size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    if (subjects[relay].families != kIpv6 || bars_[relay]) continue;
    const std::uint32_t own = town_of(relay);
    if (!is_rare[own]) {
      std::int64_t lead = 0;
      for (std::uint32_t town = 0; town < leads.size(); ++town)
        lead += chord_squared(draw.towns.centres[town], draw.towns.centres[own]) <= around ? leads[town] : 0;
      is_rare[own] = lead < 0;
    }
    if (*is_rare[own]) bars_[relay] = Reason::kTooFewWitnesses;
  }
}

std::optional<Reason> Evidence::find_bar(std::uint32_t relay) const {
  if (!in_country(subjects[relay].claim)) return Reason::kOutsideCountry;
  int asked = 0;
  int answered = 0;
  int accusers = 0;
  bool has_filed = false;
  for (const Timing timing : timings_of(relay)) {
    asked += timing.theirs.asked() ? 1 : 0;
    has_filed |= timing.own.answered();
    answered += timing.theirs.answered() ? 1 : 0;
    if (subjects[timing.partner].is_unlisted) continue;  // Their number has no bound.
    accusers += timing.beats_light() && std::ranges::count(draw.strangers[relay], timing.partner) != 0 ? 1 : 0;
  }
  if (accusers >= kAccusers) return Reason::kContradicted;
  if (asked == 0 || 4 * asked < std::ssize(draw.schedule.partners_of({relay}))) return Reason::kTooFewWitnesses;
  // Colluders can report answers from the dead, and after a large loss they are over a sixth of those who ask.
  if ((has_filed ? 6 : 2) * answered < asked) return Reason::kOffline;
  if (subjects[relay].is_resting()) return Reason::kTooFewWitnesses;
  return std::nullopt;
}

}  // namespace driftway::rule5
