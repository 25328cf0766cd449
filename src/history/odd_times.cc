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

// By relay: its pairs with other countries that both epochs timed. Only the partner's word counts.
std::vector<std::vector<Drift>> drifts_of(const Roll& roll, const Timings& timings, const Roll& last_roll,
                                          const Timings& last_timings) {
  std::vector<std::optional<RelayIndex>> last_places = places_in(last_roll, roll);
  for (std::size_t row = 0; std::optional<RelayIndex> & place : last_places) {
    if (place && last_roll[place->value].mark.claim != roll[row].mark.claim) place.reset();
    ++row;
  }
  std::vector<std::vector<Drift>> drifts(roll.size());
  for (RelayIndex partner; partner.value < roll.size(); ++partner.value) {
    const std::optional<RelayIndex> last_partner = last_places[partner.value];
    if (!last_partner) continue;
    const Country country = roll[partner.value].mark.claim.country;
    for (auto entry = timings.schedule.first[partner.value];
         const RelayIndex relay : timings.schedule.partners_of(partner)) {
      const RoundTrip now = timings.measurements[entry++];
      const std::optional<RelayIndex> last_relay = last_places[relay.value];
      if (!now.answered() || !last_relay || roll[relay.value].mark.claim.country == country) continue;
      const std::optional<std::uint32_t> last_entry = entry_of(last_timings.schedule, *last_partner, *last_relay);
      const RoundTrip before = last_entry ? last_timings.measurements[*last_entry] : RoundTrip{};
      if (before.answered()) drifts[relay.value].push_back({country, now.time() - before.time(), partner});
    }
  }
  return drifts;
}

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
  std::vector<std::vector<Drift>> drifts = drifts_of(roll, timings, last_roll, last_timings);
  // A pair drifts when either end does, so a relay is measured only against partners that have kept still.
  std::vector<bool> is_restless(roll.size());
  for (std::size_t relay = 0; relay < roll.size(); ++relay) {
    const std::vector<Microseconds> middles = by_country(drifts[relay]);
    is_restless[relay] =
        is_uneven(middles) || (!middles.empty() && abs(middles[middles.size() / 2]) >= kLeastSpread / 2);
  }
  Showing shifted{std::vector<bool>(roll.size()), is_restless};
  for (std::size_t relay = 0; relay < roll.size(); ++relay) {
    if (!is_restless[relay]) continue;
    std::erase_if(drifts[relay], [&](const Drift& drift) { return is_restless[drift.partner.value]; });
    shifted.plainly[relay] = is_uneven(by_country(std::move(drifts[relay])));
  }
  return shifted;
}

}  // namespace driftway::history
