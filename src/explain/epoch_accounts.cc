#include "explain/epoch_accounts.h"

#include "log/gaps.h"

namespace driftway {

// What it only passes through is read before the rule runs, and so does not add to that peak of memory.
EpochAccounts::EpochAccounts(const std::shared_ptr<const Network>& network, State state, Body body, Verdict verdict,
                             const Archive& archive)
    : context_(network, std::move(state)), verdict_(std::move(verdict)), reported_(slots_of(body[Section::kReports])) {
  require(verdict_.relays.size() == roster().size(), "the stored verdict is not that of the stored roster");
  measurements_ = measurements_of(context_, std::exchange(body, {}));
  read_history(archive);
  if (const auto next = archive.load<State>(Table::kState, epoch() + 1)) {
    for (const Relay& relay : next->roster) {
      if (!find_relay(roster(), relay.id())) admitted_.push_back(relay);
    }
  }
  const std::vector<Auditee> subjects = context_.subjects();
  for (Relay& relay : context_.state.roster) relay.standing.memory = Bytes();
  explainer_ = context_.rules->explain(network->genesis.audit, subjects, context_.draw, measurements_, epoch());
}

void EpochAccounts::read_history(const Archive& archive) {
  const Gaps gaps = Gaps::of(archive);
  for (Epoch past = history_from(epoch()); past <= epoch(); past = past + 1) {
    if (past != epoch() && gaps.that_skips(past) != nullptr) continue;  // An orphan is in no other epoch's past.
    const std::optional<Verdict> verdict = archive.load<Verdict>(Table::kVerdict, past);
    if (!verdict) continue;
    std::vector<ShortFinding>& findings = history_[past];
    findings.resize(roster().size());
    for (std::size_t row = 0, relay = 0; row < verdict->relays.size() && relay < findings.size();) {
      const int order = verdict->relays[row].id.compare(roster()[relay].id());
      const Finding& finding = verdict->findings[row];
      if (order == 0) findings[relay] = {finding.status, finding.reason, finding.score_percent, finding.basis};
      ++(order < 0 ? row : relay);
    }
  }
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
  for (const auto& [past, findings] : history_) {
    const auto [status, reason, score_percent, basis] = findings[relay.value];
    if (score_percent != kNotJudged) account.history.push_back({past, status, reason, score_percent, basis});
  }
  return account;
}

}  // namespace driftway
