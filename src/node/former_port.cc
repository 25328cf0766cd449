#include "node/former_port.h"

#include <set>

namespace driftway {
namespace {

constexpr Seconds kLongestWithoutFormerPort{15};

}  // namespace

std::vector<Endpoint> FormerPort::logged_in(const Context& context) const {
  std::set<Endpoint> logged;
  for (const PublicKey& key : keys_) {
    const std::optional<RelayIndex> relay = context.relay_with(key);
    if (!relay) continue;
    const std::uint16_t port = context.state.roster[relay->value].entry.description.peer_port;
    for (const Endpoint& each : listen_) {
      if (each.port != port) logged.insert({each.ip, port});
    }
  }
  return {logged.begin(), logged.end()};
}

std::vector<Endpoint> FormerPort::endpoints(const NodeView& view, const Now& now) {
  if (const auto context = view.context.lock(); context && std::exchange(read_in_, view.epoch) != view.epoch) {
    former_ = logged_in(*context);
  }
  if (!well_at_ || (view.caught_up && now.wall < view.closes_at)) well_at_ = now.steady;
  is_needed_ |= now.steady > *well_at_ + kLongestWithoutFormerPort;
  return is_needed_ ? former_ : std::vector<Endpoint>{};
}

}  // namespace driftway
