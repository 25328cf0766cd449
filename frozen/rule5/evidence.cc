#include "frozen/rule5/evidence.h"

#include <algorithm>
#include <numeric>

#include "audit/pairs.h"
#include "base/error.h"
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
      km_(reports.size()),
      outward_(reports.size()),
      rows_(size()) {
  const auto points =
      map_indices(size(), [&](std::uint32_t relay) { return point_at(subjects[relay].claim.position); });
  for (const Subject& subject : subjects)
    traits_.push_back(
        {{}, subject.standing.record.witness, subject.is_unlisted, subject.families, subject.standing.tag});
  in_batches(size(), [&](std::uint32_t first, std::uint32_t end) {
    std::vector<Column> columns(size(), kNoColumn);
    for (std::uint32_t relay = first; relay < end; ++relay) {
      rows_[relay] = lay_out(relay, points, columns);
      traits_[relay].bar = find_bar(relay);
    }
  });
  bar_rare_families();
}

// `columns` is by relay, and is left as it was, with no column for anybody.
Evidence::Row Evidence::lay_out(std::uint32_t relay, std::span<const Point> points, std::span<Column> columns) {
  static const std::vector kBeltByKm = map_indices(kFarthest.value + 1, [](std::int32_t km) -> std::uint8_t {
    return std::ranges::lower_bound(Belt::kEdgesKm, km) - Belt::kEdgesKm.begin() - 1;
  });
  const std::span partners = draw.schedule.partners_of({relay});
  require(partners.size() < kNoColumn, "a relay has over 65,534 partners");
  const std::span km = std::span(km_).subspan(draw.schedule.first[relay], partners.size());
  const std::span outward = std::span(outward_).subspan(draw.schedule.first[relay], partners.size());
  Row row{};
  for (std::size_t column = 0; column < partners.size(); ++column) {
    km[column] = distance(points[relay], points[partners[column].value]).value;
    columns[partners[column].value] = column;
  }
  for (const std::uint16_t each : km) ++row.edges[kBeltByKm[each]];
  std::partial_sum(row.edges.begin(), row.edges.end(), row.edges.begin());
  for (std::size_t column = partners.size(); column-- > 0;) outward[--row.edges[kBeltByKm[km[column]]]] = column;

  const auto column_of = [&](std::uint32_t other) { return other == Draw::kNobody ? kNoColumn : columns[other]; };
  std::ranges::transform(draw.panels[relay], row.panel.begin(), column_of);
  std::ranges::transform(draw.strangers[relay], row.strangers.begin(), column_of);
  for (const RelayIndex partner : partners) columns[partner.value] = kNoColumn;
  return row;
}

// A relay meets only those who share an address family with it. With IPv6 alone it could so keep out of the sight of
// all but its friends. So a quarter of the witnesses around it with IPv4 must be there to time it over IPv6.
void Evidence::bar_rare_families() {
  std::vector<std::int64_t> leads(draw.towns.size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    const Families families = subjects[relay].families;
    if (counts_as_witness(relay) && families != kIpv6)
      leads[town_of(relay)] += families != kIpv4 && may_speak(relay) ? 3 : -1;
  }
  const std::int64_t around = chord_squared(Kilometres{2 * kNextTownKm});
  std::vector<std::optional<bool>> is_rare(draw.towns.size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    if (subjects[relay].families != kIpv6 || traits_[relay].bar) continue;
    const std::uint32_t own = town_of(relay);
    if (!is_rare[own]) {
      std::int64_t lead = 0;
      for (std::uint32_t town = 0; town < leads.size(); ++town)
        lead += chord_squared(draw.towns.centres[town], draw.towns.centres[own]) <= around ? leads[town] : 0;
      is_rare[own] = lead < 0;
    }
    if (*is_rare[own]) traits_[relay].bar = Reason::kTooFewWitnesses;
  }
}

std::optional<Reason> Evidence::find_bar(std::uint32_t relay) const {
  if (!in_country(subjects[relay].claim)) return Reason::kOutsideCountry;
  int asked = 0;
  int answered = 0;
  bool has_filed = false;
  for (const Timing timing : timings_of(relay)) {
    asked += timing.theirs.asked() ? 1 : 0;
    has_filed |= timing.own.answered();
    answered += timing.theirs.answered() ? 1 : 0;
  }
  const int accusers = count_strangers(relay, [&](const Timing& timing) {
    return timing.beats_light() && !traits_[timing.partner].is_unlisted;  // The unlisted can be any number.
  });
  if (accusers >= kAccusers) return Reason::kContradicted;
  if (asked == 0 || 4 * asked < std::ssize(draw.schedule.partners_of({relay}))) return Reason::kTooFewWitnesses;
  // Colluders can report answers from the dead, and after a large loss they are over a sixth of those who ask.
  if ((has_filed ? 6 : 2) * answered < asked) return Reason::kOffline;
  // If reports are missing, too few accusers may be left to reject a claim. An outage must not get it verified.
  const auto has_timed = [](const Timing& timing) { return timing.theirs.answered(); };
  if (2 * accusers >= kAccusers && 3 * accusers > 2 * count_strangers(relay, has_timed))
    return Reason::kTooFewWitnesses;
  if (subjects[relay].is_resting()) return Reason::kTooFewWitnesses;
  return std::nullopt;
}

}  // namespace driftway::rule5
