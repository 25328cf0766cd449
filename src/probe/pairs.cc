#include "probe/pairs.h"

#include "base/random.h"
#include "probe/shared_secret.h"

namespace driftway {

std::optional<Digest> Pairer::secret_of(std::uint32_t host, const PublicKey& partner) {
  if (secrets_.size() == kMostRemembered) secrets_.clear();
  const auto [entry, is_new] = secrets_.try_emplace({host, partner});
  if (is_new) entry->second = shared_secret(hosts_[host], partner);
  return entry->second;
}

std::vector<ProbePair> Pairer::pairs_of(const ProbePlan& plan, const std::stop_token& stop) {
  std::vector<ProbePair> pairs;
  for (std::uint32_t task = 0; task < plan.tasks.size() && !stop.stop_requested(); ++task) {
    const auto& [relay, public_key, partners] = plan.tasks[task];
    const auto host =
        static_cast<std::uint32_t>(std::ranges::find(hosts_, public_key, &SecretKey::public_key) - hosts_.begin());
    if (host == hosts_.size()) continue;
    for (std::uint32_t partner = 0; partner < partners.size(); ++partner) {
      const std::optional<Digest> secret = secret_of(host, partners[partner].key);
      const std::vector<Endpoint>& endpoints = partners[partner].endpoints;
      pairs.push_back({host, task, partner, relay, partners[partner].relay,
                       ByFamily<Endpoint>(endpoints.begin(), endpoints.end()),
                       probe_key(secret ? *secret : system_entropy(), plan.network, plan.epoch)});
    }
  }
  // The pairs of a batch are then neighbours in memory, in each list that is kept by pair.
  std::ranges::sort(pairs, {},
                    [](const ProbePair& pair) { return std::tie(pair.endpoints.front().ip, pair.remote, pair.task); });
  return pairs;
}

}  // namespace driftway
