#include "history/odd_times.h"

#include <boost/container/flat_set.hpp>
#include <set>

#include "audit/pairs.h"
#include "geo/latency_model.h"
#include "geo/sphere.h"

namespace driftway::history {
namespace {

constexpr std::int32_t kClaimsSlackKm = 200;  // Both ends may have named the next town.
constexpr std::size_t kLeastFastCountries = 2;
constexpr std::size_t kLeastFastPartners = 3;

constexpr std::size_t kLeastCountriesCompared = 5;
constexpr Microseconds kLeastSpread{10'000};

// How much slower a pair has become since the last epoch.
struct Drift {
  Country country;  // The partner's.
  std::chrono::duration<std::int32_t, std::micro> slower;
  RelayIndex partner;

  auto operator<=>(const Drift&) const = default;
};

// A relay's pairs with other countries that both epochs timed. Only the partner's word counts.
class Drifts {
 public:
  Drifts(const Roll& roll, const Timings& timings, const Roll& last_roll, const Timings& last_timings)
      : schedule_(timings.schedule),
        last_schedule_(last_timings.schedule),
        heard_(incoming(schedule_, timings.measurements)),
        last_heard_(incoming(last_schedule_, last_timings.measurements)),
        last_places_(places_in(last_roll, roll)) {
    for (std::size_t row = 0; std::optional<RelayIndex> & place : last_places_) {
      const Claim& claim = roll[row++].mark.claim;
      if (place && last_roll[place->value].mark.claim != claim) place.reset();
      countries_.push_back(claim.country);
    }
  }

  std::vector<Drift> of(RelayIndex relay) const {
    const std::optional<RelayIndex> last_relay = last_places_[relay.value];
    if (!last_relay) return {};
    const std::span last_partners = last_schedule_.partners_of(*last_relay);
    const std::span before = last_schedule_.part_of(last_heard_, *last_relay);
    std::vector<Drift> drifts;
    std::size_t column = 0;  // Both rolls ascend by id, so both lists of partners are in one order.
    for (auto entry = schedule_.first[relay.value]; const RelayIndex partner : schedule_.partners_of(relay)) {
      const RoundTrip now = heard_[entry++];
      const Country country = countries_[partner.value];
      const std::optional<RelayIndex> last_partner = last_places_[partner.value];
      if (!now.answered() || !last_partner || country == countries_[relay.value]) continue;
      while (column < last_partners.size() && last_partners[column] < *last_partner) ++column;
      if (column < last_partners.size() && last_partners[column] == *last_partner && before[column].answered())
        drifts.push_back({country, now.time() - before[column].time(), partner});
    }
    return drifts;
  }

 private:
  const Schedule& schedule_;
  const Schedule& last_schedule_;
  Measurements heard_;
  Measurements last_heard_;
  std::vector<std::optional<RelayIndex>> last_places_;
  std::vector<Country> countries_;
};

// Ascending. A country counts once, by its middle pair, so that one crowded place cannot speak for the world.
std::vector<Microseconds> by_country(std::vector<Drift> drifts) {
  std::ranges::sort(drifts);
  std::vector<Microseconds> middles;
  for (auto first = drifts.begin(); first != drifts.end();) {
    const auto end = std::ranges::upper_bound(first, drifts.end(), first->country, {}, &Drift::country);
    middles.emplace_back(first[(end - first) / 2].slower);
    first = end;
  }
  std::ranges::sort(middles);
  return middles;
}

bool is_uneven(const std::vector<Microseconds>& ascending) {
  const std::size_t fifth = ascending.size() / 5;
  return ascending.size() >= kLeastCountriesCompared &&
         ascending[ascending.size() - 1 - fifth] - ascending[fifth] >= kLeastSpread;
}

}  // namespace

Showing beat_light(const Roll& roll, const Timings& timings) {
  std::vector<Point> claimed(roll.size());
  std::ranges::transform(roll, claimed.begin(), [](const Marked& each) { return point_at(each.mark.claim.position); });
  std::vector<boost::container::flat_set<RelayIndex>> too_near(roll.size());
  for (RelayIndex partner; partner.value < roll.size(); ++partner.value) {
    for (auto entry = timings.schedule.first[partner.value];
         const RelayIndex relay : timings.schedule.partners_of(partner)) {
      const RoundTrip trip = timings.measurements[entry++];
      if (trip.answered() &&
          fibre_reach(trip.time()) + kClaimsSlackKm < distance(claimed[partner.value], claimed[relay.value])) {
        too_near[relay.value].insert(partner);
        too_near[partner.value].insert(relay);
      }
    }
  }
  const auto countries_of = [&](const auto& partners) {
    std::set<Country> theirs;
    for (const RelayIndex partner : partners) theirs.insert(roll[partner.value].mark.claim.country);
    return theirs.size();
  };
  std::vector<std::size_t> countries(roll.size());
  std::ranges::transform(too_near, countries.begin(), countries_of);

  // Such a time shows only that one end is not at its claim. It is laid to the end that has them with more countries.
  std::vector<bool> beats(roll.size());
  for (std::size_t relay = 0; relay < roll.size(); ++relay) {
    std::vector<RelayIndex> blameless;
    std::ranges::copy_if(too_near[relay], std::back_inserter(blameless),
                         [&](RelayIndex partner) { return countries[partner.value] < countries[relay]; });
    beats[relay] = blameless.size() >= kLeastFastPartners && countries_of(blameless) >= kLeastFastCountries;
  }
  std::vector<bool> faintly = beats;
  for (std::size_t relay = 0; relay < roll.size(); ++relay) {
    if (std::ranges::any_of(too_near[relay], [&](RelayIndex partner) { return !beats[partner.value]; }))
      faintly[relay] = true;
  }
  return {std::move(beats), std::move(faintly)};
}

Showing have_shifted(const Roll& roll, const Timings& timings, const Roll& last_roll, const Timings& last_timings) {
  const Drifts drifts(roll, timings, last_roll, last_timings);
  // A pair drifts when either end does, so a relay is measured only against partners that have kept still.
  std::vector<bool> is_restless(roll.size());
  for (std::uint32_t relay = 0; relay < roll.size(); ++relay) {
    const std::vector<Microseconds> middles = by_country(drifts.of({relay}));
    is_restless[relay] =
        is_uneven(middles) || (!middles.empty() && abs(middles[middles.size() / 2]) >= kLeastSpread / 2);
  }
  Showing shifted{std::vector<bool>(roll.size()), is_restless};
  for (std::uint32_t relay = 0; relay < roll.size(); ++relay) {
    if (!is_restless[relay]) continue;
    std::vector<Drift> own = drifts.of({relay});
    std::erase_if(own, [&](const Drift& drift) { return is_restless[drift.partner.value]; });
    shifted.plainly[relay] = is_uneven(by_country(std::move(own)));
  }
  return shifted;
}

}  // namespace driftway::history
