#include "lab/world/accuracy.h"

#include <map>

namespace driftway {

Spread Spread::of(std::vector<double> sample) {
  if (sample.empty()) return {};
  std::ranges::sort(sample);
  return {sample[sample.size() / 2], sample[sample.size() * 99 / 100], sample.back()};
}

bool counts_as_honest(const Scenario& scenario, std::uint32_t relay, Epoch epoch) {
  return !scenario.cast[relay].colludes && !scenario.cast[relay].mistaken && scenario.is_up(relay, epoch) &&
         !scenario.is_struck(relay, epoch);
}

Accuracy accuracy_of(const Scenario& scenario, Epoch epoch, std::span<const Finding> findings) {
  Accuracy accuracy;
  std::map<Country, Proportion> by_country;
  std::vector<double> errors_km;
  for (std::uint32_t relay = 0; relay < findings.size(); ++relay) {
    const Finding& finding = findings[relay];
    const bool verified = finding.status == Status::kVerified;
    if (scenario.claims_falsely(relay)) accuracy.false_accepted.count(verified);
    if (!counts_as_honest(scenario, relay, epoch)) continue;
    const Claim& truth = scenario.claim(relay);
    accuracy.honest_verified.count(verified);
    by_country[truth.country].count(verified);
    accuracy.true_country_listed.count(finding.countries.empty() ||
                                       std::ranges::binary_search(finding.countries, truth.country));
    if (finding.estimate) errors_km.push_back(distance(finding.estimate->position, truth.position).value);
  }
  for (const auto& [country, verified] : by_country) accuracy.countries_served.count(is_served(verified));
  accuracy.position_error_km = Spread::of(std::move(errors_km));
  return accuracy;
}

}  // namespace driftway
