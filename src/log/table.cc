#include "log/table.h"

#include <algorithm>

namespace driftway {
namespace {

bool starts_afresh(const Relay& relay, Epoch epoch) {
  return (epoch.value + relay.entry.key.bytes[0]) % kEpochsBetweenFreshStarts == 0;
}

void steady(Finding& finding, const Stated& earlier, RuleVersion rules) {
  finding.margin = std::min(finding.margin, earlier.margin);
  if (earlier.countries.empty() && rules > RuleVersion{1}) finding.countries.clear();
  if (finding.countries.empty()) return;  // It rules out no country already.
  std::vector<Country> either;
  std::ranges::set_union(finding.countries, earlier.countries, std::back_inserter(either));
  finding.countries = std::move(either);
}

}  // namespace

Verdict table_of(Verdict verdict, const Roster& roster, RuleVersion rules) {
  require(!verdict.complete || verdict.findings.size() == roster.size(), "the verdict is not that of the roster");
  verdict.has_diagnostics = false;
  for (std::size_t row = 0; verdict.complete && row < roster.size(); ++row) {
    Finding& finding = verdict.findings[row];
    const Relay& relay = roster[row];
    finding.score_percent = 0;
    finding.estimate.reset();
    if (finding.status != Status::kVerified) {
      finding.countries.clear();
    } else if (relay.stated && !starts_afresh(relay, verdict.epoch)) {
      steady(finding, *relay.stated, rules);
    }
  }
  return verdict;
}

void remember_table(Roster& roster, Verdict table) {
  for (std::size_t row = 0; row < table.findings.size(); ++row) {
    Finding& finding = table.findings[row];
    if (finding.status == Status::kVerified) roster[row].stated = Stated{finding.margin, std::move(finding.countries)};
  }
}

void expire_stated(Roster& roster, const Roster& before, Epoch epoch) {
  for (Relay& relay : roster) {
    if (!relay.stated) continue;
    const Entry& was = before[find_relay(before, relay.id()).value().value].entry;
    const bool is_same = was.key == relay.entry.key && was.description.claim == relay.entry.description.claim;
    if (!is_same || starts_afresh(relay, epoch)) relay.stated.reset();
  }
}

}  // namespace driftway
