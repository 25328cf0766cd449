#include "explain/epoch_accounts.h"

namespace driftway {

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

Account EpochAccounts::account_of(RelayIndex relay) const {
  const Audited& audited = verdict_.relays[relay.value];
  const Addresses& listed = context_.state.roster[relay.value].entry.description.addresses;
  const Auditee& subject = subjects_[relay.value];
  const auto could_witness = [&](const Auditee& other) {
    return &other != &subject && other.standing.witness && (other.families & subject.families) != 0;
  };
  Account account = account_in({context_.state.rules, context_.genesis().audit.model, verdict_.relays,
                                context_.draw.schedule, measurements_, reported_},
                               relay, explainer_(relay));
  account.finding = verdict_.findings[relay.value];
  account.withheld = listed.only(listed.families() ^ audited.addresses.families());
  account.shares_family = std::ranges::any_of(subjects_, could_witness);
  account.history = histories_[relay.value];
  return account;
}

}  // namespace driftway
