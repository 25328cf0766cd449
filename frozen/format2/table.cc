#include "frozen/format2/table.h"

#include <algorithm>

namespace driftway::rule2 {
namespace {

bool starts_afresh(const Relay& relay, Epoch epoch) {
  return (epoch.value + relay.entry.key.bytes[0]) % kEpochsBetweenFreshStarts == 0;
}

}  // namespace

void steady(Finding& verified, const Relay& relay, Epoch epoch, RuleVersion rules) {
  const auto* earlier = std::get_if<Stated>(&relay.stated);
  if (earlier == nullptr || starts_afresh(relay, epoch)) return;
  verified.margin = std::min(verified.margin, earlier->margin);
  if (earlier->countries.empty() && rules > RuleVersion{1}) verified.countries.clear();
  if (verified.countries.empty()) return;  // It rules out no country already.
  std::vector<Country> either;
  std::ranges::set_union(verified.countries, earlier->countries, std::back_inserter(either));
  verified.countries = std::move(either);
}

void remember_finding(Relay& relay, Finding verified, Epoch epoch, RuleVersion rules) {
  steady(verified, relay, epoch, rules);
  relay.stated = Stated{verified.margin, std::move(verified.countries)};
}

void start_afresh(Roster& roster, Epoch epoch) {
  for (Relay& relay : roster) {
    if (starts_afresh(relay, epoch)) relay.stated = {};
  }
}

}  // namespace driftway::rule2
