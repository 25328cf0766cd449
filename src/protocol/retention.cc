#include "protocol/retention.h"

namespace driftway {
namespace {

// A network with no more nodes than this drops nothing. In a larger one each block goes to this many relays' nodes: the
// draw is by relay, or colluders could dilute it by running many nodes. No node is asked to keep more than half.
constexpr std::size_t kKeepers = 300;
constexpr std::size_t kKeepersTried = 4;

}  // namespace

Retention::Retention(const Context& context, const NodeSettings& settings)
    : settings_(settings), relays_(context.state.roster.size()) {
  for (const Relay& relay : context.state.roster) ++relays_by_site_[site_of(relay.entry.description)];
}

bool Retention::is_keeper(const Site& site, Epoch epoch) const {
  if (relays_by_site_.size() <= kKeepers) return true;
  const auto found = relays_by_site_.find(site);
  const std::size_t share = std::min(kKeepers * (found == relays_by_site_.end() ? 0 : found->second), relays_ / 2);
  return Random(hash_of("keeper", site, epoch), "draw").below(relays_) < share;
}

bool Retention::keeps_for_good(Epoch epoch) const {
  return settings_.archive || is_keeper({}, epoch) ||
         std::ranges::any_of(settings_.relays,
                             [&](const HostedRelay& relay) { return is_keeper(site_of(relay.description), epoch); });
}

std::vector<Endpoint> Retention::some_keepers(Epoch epoch, Random& random) const {
  std::vector<Endpoint> keepers;
  for (const auto& [site, relays] : relays_by_site_) {
    const std::optional<IpAddress> ip = site.addresses.reachable_from(settings_.families);
    if (ip && is_keeper(site, epoch)) keepers.push_back({*ip, site.peer_port});
  }
  random.shuffle(keepers);
  keepers.resize(std::min(keepers.size(), kKeepersTried));
  return keepers;
}

void Retention::prune(const Head& head, Outbox& outbox) const {
  if (head.epoch.value <= settings_.recent_epochs) return;
  const Epoch old = head.epoch - (settings_.recent_epochs + 1);
  outbox.store({{Table::kState, old}});
  if (keeps_for_good(old)) return;
  outbox.store({{Table::kBlock, old}});
  outbox.store({{Table::kOpenings, old}});
  if (head.last_complete != old) outbox.store({{Table::kVerdict, old}});
}

}  // namespace driftway
