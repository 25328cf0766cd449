#include "capi/core/choice.h"

#include <fmt/ranges.h>

#include <cmath>
#include <ranges>

#include "audit/shown_estimate.h"
#include "client/blocks.h"

namespace driftway::capi {

OwnedChoice::OwnedChoice(std::shared_ptr<const client::Snapshot> snapshot, const client::Choice& choice, WallTime now,
                         RouterAt router_at)
    : driftway_choice(),
      snapshot_(std::move(snapshot)),
      rows_(choice.rows()),
      weights_(choice.weights()),
      router_at_(std::move(router_at)),
      account_(choice.account()),
      network_(to_hex(snapshot_->statement.network)) {
  choice.require_enough();
  count = rows_.size();
  account = account_.c_str();
  summary = summary_of(*snapshot_);
  successor_due = seconds_of(snapshot_->successor_due);
  expired_for = snapshot_->expired_for(now).count();
  restarted_at_epoch = snapshot_->restarted_at ? std::int64_t{snapshot_->restarted_at->value} : -1;
  network = network_.c_str();
}

OwnedChoice::Relay::Relay(const OwnedChoice& choice, std::size_t place) : driftway_relay() {
  const Verdict& verdict = choice.snapshot_->verdict;
  const Audited& relay = verdict.relays.at(choice.rows_.at(place));
  const Finding& finding = verdict.findings.at(choice.rows_[place]);
  auto kept = [next = texts_.begin()](std::string_view text) mutable { return (*next++ = text).c_str(); };
  id = kept(relay.id);
  addresses = kept(to_string(relay.addresses));
  country = kept(relay.claim.country.text());
  status = kept(to_string(finding.status));
  reason = kept(to_string(finding.reason));
  possible_countries = kept(fmt::to_string(fmt::join(std::views::transform(finding.countries, &Country::text), ",")));
  basis = kept(to_string(finding.basis));

  const std::optional<Estimate> estimate = shown_estimate(finding);
  score = verdict.has_diagnostics ? finding.score_percent / 100.0 : NAN;
  latitude = estimate ? estimate->position.latitude_tenths / 10.0 : NAN;
  longitude = estimate ? estimate->position.longitude_tenths / 10.0 : NAN;
  radius_km = estimate ? static_cast<double>(estimate->radius_km) : NAN;
  verified_since_epoch = finding.since ? std::int64_t{finding.since->value} : -1;
  margin = finding.margin;
  within_km = finding.within_km;
  weight = choice.weights_[place];
  claimed_latitude = relay.claim.position.latitude_tenths / 10.0;
  claimed_longitude = relay.claim.position.longitude_tenths / 10.0;
  if (!choice.router_at_) return;
  router_ = choice.router_at_(place);
  router = {router_.fingerprint.c_str(), router_.nickname.c_str(), router_.flags.c_str(), router_.bandwidth};
}

}  // namespace driftway::capi

using driftway::capi::OwnedChoice;

void driftway_choice_free(const driftway_choice* choice) { delete static_cast<const OwnedChoice*>(choice); }

size_t driftway_pick(const driftway_choice* choice, const uint8_t* entropy) try {
  driftway::Random random = driftway::capi::random_of(entropy, "pick");
  return choice == nullptr ? SIZE_MAX : driftway::client::pick_by(OwnedChoice::of(choice).weights(), random);
} catch (const std::exception&) {
  return SIZE_MAX;
}

const driftway_relay* driftway_relay_at(const driftway_choice* choice, size_t place) try {
  return choice == nullptr || place >= choice->count ? nullptr : new OwnedChoice::Relay(OwnedChoice::of(choice), place);
} catch (const std::bad_alloc&) {
  return nullptr;
}

void driftway_relay_free(const driftway_relay* relay) { delete static_cast<const OwnedChoice::Relay*>(relay); }
