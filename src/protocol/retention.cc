#include "protocol/retention.h"

namespace driftway {
namespace {

constexpr std::size_t kKeepers = 300;  // For each block. A network with no more nodes than this drops nothing.
constexpr std::size_t kKeepersTried = 4;

}  // namespace

Retention::Retention(const Context& context, const NodeSettings& settings) : settings_(settings) {
  const auto site_of = [](const Description& relay) { return Site{relay.addresses, relay.peer_port}; };
  for (const Relay& relay : context.state.roster) sites_.push_back(site_of(relay.entry.description));
  std::ranges::sort(sites_);
  sites_.erase(std::ranges::unique(sites_).begin(), sites_.end());
  if (!settings.relays.empty()) own_ = site_of(settings.relays.front().description);
}

bool Retention::is_keeper(const Site& site, Epoch epoch) const {
  return Random(hash_of("keeper", site, epoch), "draw").below(sites_.size()) < kKeepers;
}

bool Retention::keeps_for_good(Epoch epoch) const { return settings_.archive || is_keeper(own_, epoch); }

std::vector<Endpoint> Retention::some_keepers(Epoch epoch, Random& random) const {
  std::vector<Endpoint> keepers;
  for (const std::uint32_t index : random.permutation(sites_.size())) {
    const Site& site = sites_[index];
    const std::optional<IpAddress> ip = site.addresses.reachable_from(settings_.families);
    if (ip && is_keeper(site, epoch)) keepers.push_back({*ip, site.peer_port});
    if (keepers.size() == kKeepersTried) break;
  }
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
