#include "rule/docket.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/error.h"
#include "base/parallel.h"
#include "geo/zone_map.h"

namespace driftway::rule6 {

Curve::Curve(const LatencyModel& model) {
  for (Kilometres km; km <= kFarthest; ++km.value) {
    ticks_by_km_.push_back(model.at(km).fastest / RoundTrip::kUnit);
    if (km.value <= kFalseKm) km_by_ticks_.resize(ticks_by_km_.back(), km.value);
  }
  km_by_ticks_.push_back(kFalseKm);
}

Docket::Docket(const LatencyModel& model, std::span<const Subject> roster, const Draw& drawn)
    : curve(model),
      rivals(model, scoring::Rivals::Subject::kCohort),
      subjects(roster),
      draw(drawn),
      edges(roster.size()),
      rows(roster.size()),
      pairings(drawn.schedule.partners.size()),
      places(drawn.schedule.partners.size()) {
  require(roster.size() <= 1U << Pairing::kRelayBits, "there are over 8,388,608 relays");
  for (std::map<Country, std::uint32_t> numbers; const Subject& subject : subjects) {
    points.push_back(point_at(subject.claim.position));
    countries.push_back(numbers.try_emplace(subject.claim.country, numbers.size()).first->second);
    is_in_country.push_back(in_country(subject.claim) ? 1 : 0);
    tags_.push_back(subject.standing.tag);
  }
  in_batches(roster.size(), [&](std::uint32_t first, std::uint32_t end) {
    std::vector<Place> by_partner(roster.size(), kNowhere);
    in_turn(first, end, [&](std::uint32_t relay) { lay_out(relay, by_partner); });
  });
  join_the_ends();
}

// `by_partner` is left as it was, with no place for anybody.
void Docket::lay_out(std::uint32_t relay, std::span<Place> by_partner) {
  static const std::vector kBeltByKm = map_indices(kFarthest.value + 1, [](std::int32_t km) -> std::uint8_t {
    return std::ranges::lower_bound(Belt::kEdgesKm, km) - Belt::kEdgesKm.begin() - 1;
  });
  const std::span partners = draw.schedule.partners_of({relay});
  require(partners.size() < kNowhere, "a relay has over 65,534 partners");
  const std::span own = std::span(pairings).subspan(draw.schedule.first[relay], partners.size());
  const std::span own_places = std::span(places).subspan(draw.schedule.first[relay], partners.size());
  std::vector<std::uint16_t> kms(partners.size());
  std::ranges::transform(partners, kms.begin(),
                         [&](RelayIndex partner) { return distance(points[relay], points[partner.value]).value; });
  for (const std::uint16_t km : kms) ++edges[relay][kBeltByKm[km]];
  std::partial_sum(edges[relay].begin(), edges[relay].end(), edges[relay].begin());
  const Towns& towns = draw.towns;
  for (std::size_t column = partners.size(); column-- > 0;) {
    const std::uint32_t partner = partners[column].value;
    const Place place = by_partner[partner] = own_places[column] = --edges[relay][kBeltByKm[kms[column]]];
    own[place] = {.last = Slot::kUntimed,
                  .partner = partner,
                  .least = Slot::kUntimed,
                  .in_country = countries[partner] == countries[relay],
                  .in_town = towns.town_of[partner] == towns.town_of[relay],
                  .km = kms[column]};
  }
  for (Place place = edges[relay][kRegion.first]; place < edges[relay][kRegion.end]; ++place) {
    const Point& there = towns.centres[towns.town_of[own[place].partner]];
    own[place].direction =
        scoring::Offset::between(towns.centres[towns.town_of[relay]], there, {own[place].km}).direction;
  }

  Row& row = rows[relay];
  const auto place_of = [&](std::uint32_t other) { return other == Draw::kNobody ? kNowhere : by_partner[other]; };
  std::ranges::transform(draw.panels[relay], row.panel.begin(), place_of);
  std::ranges::transform(draw.strangers[relay], row.strangers.begin(), place_of);
  for (const RelayIndex partner : partners) by_partner[partner.value] = kNowhere;
  for (const Place place : row.strangers) {
    if (place != kNowhere) own[place].is_stranger = 1;
  }
  for (std::size_t slot = 0; slot < kSlots; ++slot) {
    if (row.panel[slot] == kNowhere) continue;
    const Slot past = remembered(relay, slot);
    Pairing& pairing = own[row.panel[slot]];
    pairing.is_drawn = 1;
    pairing.least = past.least;
    pairing.last = past.last;
  }
}

// Only the end that drew a pair remembers it. Partners ascend, so each relay's entries are met in their order.
void Docket::join_the_ends() {
  const Schedule& schedule = draw.schedule;
  std::vector<std::uint32_t> next = schedule.first;
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    for (const Place place : schedule.part_of(places, {relay})) {
      const Pairing& pairing = pairings[schedule.first[relay] + place];
      const std::uint32_t entry = next[pairing.partner]++;
      if (!pairing.is_drawn || pairing.least == Slot::kUntimed) continue;
      Pairing& mirror = pairings[schedule.first[pairing.partner] + places[entry]];
      mirror.least = pairing.least;
      mirror.last = pairing.last;
    }
  }
}

}  // namespace driftway::rule6
