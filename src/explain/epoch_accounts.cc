#include "explain/epoch_accounts.h"

#include <ranges>

namespace driftway {

EpochAccounts::EpochAccounts(std::unique_ptr<Context> context, Body body, Verdict verdict,
                             std::shared_ptr<const State> next, const Explain& explain_again)
    : network_(context->network),
      rules_(context->state.rules),
      verdict_(std::move(verdict)),
      reported_(slots_of(body[Section::kReports])),
      measurements_(measurements_of(*context, std::exchange(body, {}))),
      offers_(verdict_, context->state) {
  const Roster& roster = context->state.roster;
  require(verdict_.relays.size() == roster.size(), "the stored verdict is not that of the stored roster");
  for (std::uint32_t place = 0; place < roster.size(); ++place) {
    contacts_.push_back(Contact::of(roster[place]));
    if (roster[place].standing.witness && !context->suspended.has(place)) witnesses_.add(place);
  }
  if (const std::shared_ptr<const State> taken = std::move(next)) {
    std::ranges::set_difference(taken->roster, roster, std::back_inserter(admitted_), {}, &Relay::id, &Relay::id);
  }
  const Explain& explain = explain_again ? explain_again : context->rules->explain;
  std::vector<Auditee> subjects = context->subjects();
  draw_ = std::move(context->draw);
  context.reset();
  explainer_ = explain(network_->genesis.audit, std::move(subjects), draw_, measurements_, epoch());
  if (rules_ > RuleVersion{4}) draw_ = {draw_.schedule};  // The rule has the rest in a form of its own.
}

Location EpochAccounts::location_of(RelayIndex relay) const {
  const Finding& finding = verdict_.findings[relay.value];
  if (finding.status == Status::kVerified) return Location::kNear;
  return driftway::location_of({.finding = finding, .proving = explainer_(relay).proving});
}

Account EpochAccounts::account_of(RelayIndex relay) const {
  const Audited& audited = verdict_.relays[relay.value];
  const Addresses& listed = contacts_[relay.value].addresses;
  Account account =
      account_in({rules_, network_->genesis.audit.model, verdict_.relays, draw_.schedule, measurements_, reported_},
                 relay, explainer_(relay));
  account.finding = verdict_.findings[relay.value];
  account.offer = offers_.of(relay.value);
  account.withheld = listed.only(listed.families() ^ audited.addresses.families());
  account.shares_family =
      std::ranges::any_of(std::views::iota(0U, static_cast<std::uint32_t>(contacts_.size())), [&](std::uint32_t other) {
        return other != relay.value && witnesses_.has(other) &&
               (contacts_[other].addresses.families() & listed.families()) != 0;
      });
  return account;
}

}  // namespace driftway
