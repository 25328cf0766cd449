#include "explain/account.h"

#include <cmath>
#include <numbers>

#include "audit/pairs.h"

namespace driftway {
namespace {

RoundTrip time_in(const Proceedings& epoch, RoundTrip reported) {
  return epoch.rules == RuleVersion{1} ? reported : reported.unmarked();
}

constexpr Kilometres kCoastalWaters{200};

// Only for naming a rival to a reader, so floating point will do.
std::optional<Country> country_at(Position from, const Explanation::Rival& rival) {
  constexpr double kTenthsARadian = 1800 / std::numbers::pi;
  const double latitude = from.latitude_tenths / kTenthsARadian;
  const double bearing = rival.bearing_tenths / kTenthsARadian;
  const double arc = std::numbers::pi * rival.distance.value / kFarthest.value;
  const double sine = std::sin(latitude) * std::cos(arc) + std::cos(latitude) * std::sin(arc) * std::cos(bearing);
  const double turn =
      std::atan2(std::sin(bearing) * std::sin(arc) * std::cos(latitude), std::cos(arc) - std::sin(latitude) * sine);
  const Point point = point_at({static_cast<std::int16_t>(std::asin(std::clamp(sine, -1.0, 1.0)) * kTenthsARadian),
                                static_cast<std::int16_t>(from.longitude_tenths + turn * kTenthsARadian)});
  const Place& town = nearest_town(point);
  return distance(point, point_at(town.position)) <= kCoastalWaters ? std::optional(town.country) : std::nullopt;
}

std::vector<Testimony> testimonies_on(const Proceedings& epoch, RelayIndex relay,
                                      std::span<const Explanation::Ballot> ballots) {
  const Schedule& schedule = epoch.schedule;
  double all_weight = 0;
  for (const Explanation::Ballot& ballot : ballots) all_weight += ballot.weight;

  std::vector<Testimony> testimonies;
  for (std::size_t index = 0; index < ballots.size(); ++index) {
    const Explanation::Ballot& ballot = ballots[index];
    const RelayIndex partner = schedule.partners_of(relay)[index];
    const Kilometres away =
        distance(epoch.relays[relay.value].claim.position, epoch.relays[partner.value].claim.position);
    testimonies.push_back({.partner = epoch.relays[partner.value],
                           .distance = away,
                           .expected = epoch.model.at(away),
                           .heard = time_in(epoch, epoch.measurements[entry_of(schedule, partner, relay).value()]),
                           .told = time_in(epoch, epoch.measurements[schedule.first[relay.value] + index]),
                           .reported = epoch.reported.has(partner.value),
                           .believed = ballot.believed,
                           .weight = ballot.weight == 0 ? 0 : ballot.weight / all_weight,
                           .supports = ballot.supports,
                           .ballot = ballot});
  }
  std::ranges::sort(testimonies, {}, [](const Testimony& each) { return std::tie(each.distance, each.partner.id); });
  return testimonies;
}

}  // namespace

// journal/explanations.md has the error rates at this bar and others.
Location location_of(const Account& account) {
  constexpr int kLikelyPercent = 93;
  if (account.finding.status == Status::kVerified) return Location::kNear;
  if (account.finding.reason == Reason::kContradicted) return Location::kFar;
  const bool is_timed = account.proving && account.proving->step > Explanation::Proving::Step::kResting;
  const bool has_passed = account.finding.reason == Reason::kUnlisted;
  return is_timed && !has_passed && account.proving->far_percent >= kLikelyPercent ? Location::kLikelyFar
                                                                                   : Location::kUnknown;
}

std::string_view to_string(Location location) {
  constexpr std::array kNames{"near", "far", "likely-far", "unknown"};
  return kNames.at(std::to_underlying(location));
}

Account account_in(const Proceedings& epoch, RelayIndex relay, const Explanation& seen) {
  Account account{.relay = epoch.relays[relay.value],
                  .finding = seen.finding,
                  .obstacle = seen.obstacle,
                  .witness = seen.witness,
                  .reported = epoch.reported.has(relay.value),
                  .shares_family = true,
                  .testimonies = testimonies_on(epoch, relay, seen.ballots),
                  .group = seen.group,
                  .past = seen.past,
                  .proving = seen.proving};
  for (const Explanation::Rival& rival : seen.rivals) {
    account.rivals.push_back({rival, country_at(account.relay.claim.position, rival)});
  }
  if (seen.proving) {
    for (const RelayIndex each : seen.proving->town_dissenters)
      account.dissenters.push_back(epoch.relays[each.value].id);
  } else if (seen.group) {
    for (const RelayIndex each : seen.group->dissenters) account.dissenters.push_back(epoch.relays[each.value].id);
    for (const RelayIndex each : seen.group->absent) account.absent.push_back(epoch.relays[each.value].id);
  }
  for (const RelayIndex each : seen.objectors) account.objectors.push_back(epoch.relays[each.value].id);
  return account;
}

}  // namespace driftway
