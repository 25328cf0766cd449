#include "probe/pairs.h"

namespace driftway {

std::vector<ProbePair> pairs_of(const ProbePlan& plan, std::span<const SecretKey> hosts, const std::stop_token& stop) {
  std::vector<ProbePair> pairs;
  for (std::uint32_t task = 0; task < plan.tasks.size() && !stop.stop_requested(); ++task) {
    const auto& [relay, public_key, partners] = plan.tasks[task];
    const auto host = std::ranges::find(hosts, public_key, &SecretKey::public_key);
    if (host == hosts.end()) continue;
    for (std::uint32_t partner = 0; partner < partners.size(); ++partner) {
      const std::optional<ProbeKey> key = probe_key(*host, partners[partner].key, plan.network, plan.epoch);
      if (!key) continue;
      pairs.push_back({static_cast<std::uint32_t>(host - hosts.begin()), task, partner, relay, partners[partner].relay,
                       partners[partner].endpoint, *key});
    }
  }
  return pairs;
}

}  // namespace driftway
