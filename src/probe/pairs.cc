#include "probe/pairs.h"

#include "base/random.h"
#include "probe/shared_secret.h"

namespace driftway {

ProbeKey Pairer::key_for(const ProbePair& pair, const NetworkId& network, Epoch epoch) {
  if (secrets_.size() == kMostRemembered) secrets_.clear();
  const auto [entry, is_new] = secrets_.try_emplace({pair.host, pair.partner_key});
  if (is_new) entry->second = shared_secret(hosts_[pair.host], pair.partner_key);
  return probe_key(entry->second ? *entry->second : system_entropy(), network, epoch);
}

std::vector<ProbePair> Pairer::keyless_pairs_of(const ProbePlan& plan) const {
  std::vector<ProbePair> pairs;
  for (std::uint32_t task = 0; task < plan.tasks.size(); ++task) {
    const auto& [relay, public_key, partners] = plan.tasks[task];
    const auto host =
        static_cast<std::uint32_t>(std::ranges::find(hosts_, public_key, &SecretKey::public_key) - hosts_.begin());
    if (host == hosts_.size()) continue;
    for (std::uint32_t partner = 0; partner < partners.size(); ++partner) {
      const std::vector<Endpoint>& endpoints = partners[partner].endpoints;
      pairs.push_back({host, task, partner, relay, partners[partner].relay,
                       ByFamily<Endpoint>(endpoints.begin(), endpoints.end()), std::nullopt, partners[partner].key,
                       partners[partner].is_stranger});
    }
  }
  // The pairs of a batch are then neighbours in memory, in each list that is kept by pair.
  std::ranges::sort(pairs, {},
                    [](const ProbePair& pair) { return std::tie(pair.endpoints.front().ip, pair.remote, pair.task); });
  return pairs;
}

std::vector<ProbePair> pairs_of(const ProbePlan& plan, std::span<const SecretKey> hosts) {
  Pairer pairer(hosts);
  std::vector<ProbePair> pairs = pairer.keyless_pairs_of(plan);
  for (ProbePair& pair : pairs) pair.key = pairer.key_for(pair, plan.network, plan.epoch);
  return pairs;
}

}  // namespace driftway
