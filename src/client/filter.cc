#include "client/filter.h"

#include <utility>

namespace driftway::client {

bool Filter::passes(const Audited& relay, const Finding& finding) const {
  const auto may_be_in = [&](const Country& country) {
    return finding.countries.empty() || country == relay.claim.country ||
           std::ranges::binary_search(finding.countries, country);
  };
  return (finding.status == Status::kVerified || !only_verified) && finding.margin >= least_margin &&
         (claimed.empty() || std::ranges::count(claimed, relay.claim.country) != 0) &&
         std::ranges::none_of(excluded, may_be_in);
}

Verdict filtered(Verdict verdict, const Filter& filter) {
  std::vector<Audited> relays = std::exchange(verdict.relays, {});
  std::vector<Finding> findings = std::exchange(verdict.findings, {});
  for (std::size_t row = 0; row < relays.size(); ++row) {
    if (!filter.passes(relays[row], findings.at(row))) continue;
    verdict.relays.push_back(std::move(relays[row]));
    verdict.findings.push_back(std::move(findings[row]));
  }
  return verdict;
}

}  // namespace driftway::client
