#include "explain/epoch_accounts.h"

#include <cmath>
#include <numbers>

#include "audit/pairs.h"

namespace driftway {
namespace {

RoundTrip time_in(const Context& context, RoundTrip reported) {
  return context.state.rules == RuleVersion{1} ? reported : reported.unmarked();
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

}  // namespace

EpochAccounts::EpochAccounts(const std::shared_ptr<const Network>& network, State state, const Body& body,
                             Verdict verdict, const Archive& archive)
    : context_(network, std::move(state)),
      subjects_(context_.subjects()),
      measurements_(measurements_of(context_, body)),
      explainer_(context_.rules->explain(network->genesis.audit, subjects_, context_.draw, measurements_, epoch())),
      verdict_(std::move(verdict)),
      reported_(slots_of(body[Section::kReports])),
      histories_(subjects_.size()) {
  require(verdict_.relays.size() == subjects_.size(), "the stored verdict is not that of the stored roster");
  read_history(archive);
  if (const auto next = archive.load<State>(Table::kState, epoch() + 1)) {
    for (const Relay& relay : next->roster) {
      if (!find_relay(context_.state.roster, relay.id())) admitted_.push_back(relay);
    }
  }
}

void EpochAccounts::read_history(const Archive& archive) {
  for (Epoch past = history_from(epoch()); past <= epoch(); past = past + 1) {
    const std::optional<Verdict> verdict = archive.load<Verdict>(Table::kVerdict, past);
    for (std::size_t row = 0; verdict && row < verdict->relays.size(); ++row) {
      const Finding& finding = verdict->findings[row];
      if (const auto relay = find_relay(context_.state.roster, verdict->relays[row].id)) {
        histories_[relay->value].push_back(
            {past, finding.status, finding.reason, finding.score_percent, finding.basis});
      }
    }
  }
}

std::vector<Testimony> EpochAccounts::testimonies_on(RelayIndex relay,
                                                     std::span<const Explanation::Ballot> ballots) const {
  const Schedule& schedule = context_.schedule;
  double all_weight = 0;
  for (const Explanation::Ballot& ballot : ballots) all_weight += ballot.weight;

  std::vector<Testimony> testimonies;
  for (std::size_t index = 0; index < ballots.size(); ++index) {
    const Explanation::Ballot& ballot = ballots[index];
    const RelayIndex partner = schedule.partners_of(relay)[index];
    const Kilometres away = distance(subjects_[relay.value].claim.position, subjects_[partner.value].claim.position);
    testimonies.push_back({.partner = verdict_.relays[partner.value],
                           .distance = away,
                           .expected = context_.genesis().audit.model.at(away),
                           .heard = time_in(context_, measurements_[entry_of(schedule, partner, relay).value()]),
                           .told = time_in(context_, measurements_[schedule.first[relay.value] + index]),
                           .reported = reported_.has(partner.value),
                           .believed = ballot.believed,
                           .weight = ballot.weight == 0 ? 0 : ballot.weight / all_weight,
                           .supports = ballot.supports,
                           .ballot = ballot});
  }
  std::ranges::sort(testimonies, {}, [](const Testimony& each) { return std::tie(each.distance, each.partner.id); });
  return testimonies;
}

Account EpochAccounts::account_of(RelayIndex relay) const {
  const Explanation seen = explainer_(relay);
  const Audited& audited = verdict_.relays[relay.value];
  const Addresses& listed = context_.state.roster[relay.value].entry.description.addresses;
  const Auditee& subject = subjects_[relay.value];
  const auto could_witness = [&](const Auditee& other) {
    return &other != &subject && other.standing.witness && (other.families & subject.families) != 0;
  };
  Account account{.relay = audited,
                  .finding = verdict_.findings[relay.value],
                  .obstacle = seen.obstacle,
                  .withheld = listed.only(listed.families() ^ audited.addresses.families()),
                  .witness = seen.witness,
                  .reported = reported_.has(relay.value),
                  .shares_family = std::ranges::any_of(subjects_, could_witness),
                  .testimonies = testimonies_on(relay, seen.ballots),
                  .group = seen.group,
                  .past = seen.past,
                  .history = histories_[relay.value]};
  for (const Explanation::Rival& rival : seen.rivals) {
    account.rivals.push_back({rival, country_at(account.relay.claim.position, rival)});
  }
  if (seen.group) {
    for (const RelayIndex each : seen.group->dissenters) account.dissenters.push_back(verdict_.relays[each.value].id);
    for (const RelayIndex each : seen.group->absent) account.absent.push_back(verdict_.relays[each.value].id);
  }
  for (const RelayIndex each : seen.objectors) account.objectors.push_back(verdict_.relays[each.value].id);
  return account;
}

}  // namespace driftway
