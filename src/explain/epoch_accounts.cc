#include "explain/epoch_accounts.h"

namespace driftway {

// What it only passes through is read before the rule runs, and so does not add to that peak of memory.
EpochAccounts::EpochAccounts(const std::shared_ptr<const Network>& network, State state, Body body, Verdict verdict,
                             std::shared_ptr<const State> next, const Explain& explain_again)
    : context_(network, std::move(state)), verdict_(std::move(verdict)), reported_(slots_of(body[Section::kReports])) {
  require(verdict_.relays.size() == roster().size(), "the stored verdict is not that of the stored roster");
  measurements_ = measurements_of(context_, std::exchange(body, {}));
  if (const std::shared_ptr<const State> taken = std::move(next)) {
    for (const Relay& relay : taken->roster) {
      if (!find_relay(roster(), relay.id())) admitted_.push_back(relay);
    }
  }
  const std::vector<Auditee> subjects = context_.subjects();
  for (Relay& relay : context_.state.roster) relay.standing.memory = Bytes();
  const Explain& explain = explain_again ? explain_again : context_.rules->explain;
  explainer_ = explain(network->genesis.audit, subjects, context_.draw, measurements_, epoch());
}

Location EpochAccounts::location_of(RelayIndex relay) const {
  const Finding& finding = verdict_.findings[relay.value];
  if (finding.status == Status::kVerified) return Location::kNear;
  return driftway::location_of({.finding = finding, .proving = explainer_(relay).proving});
}

Account EpochAccounts::account_of(RelayIndex relay) const {
  const Audited& audited = verdict_.relays[relay.value];
  const Addresses& listed = context_.state.roster[relay.value].entry.description.addresses;
  const auto could_witness = [&](const Relay& other) {
    const std::size_t place = &other - roster().data();
    return place != relay.value && other.standing.witness && !context_.suspended.has(place) &&
           (other.entry.description.addresses.families() & listed.families()) != 0;
  };
  Account account = account_in({context_.state.rules, context_.genesis().audit.model, verdict_.relays,
                                context_.draw.schedule, measurements_, reported_},
                               relay, explainer_(relay));
  account.finding = verdict_.findings[relay.value];
  account.offer = offers_.of(relay.value);
  account.withheld = listed.only(listed.families() ^ audited.addresses.families());
  account.shares_family = std::ranges::any_of(roster(), could_witness);
  return account;
}

}  // namespace driftway
