#include "cli/common/doubts.h"

#include <map>
#include <ranges>

#include "base/clock.h"
#include "base/loopback.h"
#include "cli/common/telling.h"
#include "explain/relay_health.h"
#include "files/utc_time.h"

namespace driftway {
namespace {

constexpr std::chrono::days kEarliestFirstClose{-1};
constexpr std::chrono::days kLatestFirstClose{180};

std::chrono::days days_from_now(WallTime time) {
  return std::chrono::duration_cast<std::chrono::days>(time - SystemClock().now().wall);
}

}  // namespace

void Doubts::check_addresses(std::span<const Description> relays) {
  std::vector<std::string> hidden;
  std::vector<std::string> on_loopback;
  std::map<Endpoint, std::vector<std::string>> mirrors;  // A node names one at most, so each is a node of its own.
  // Nodes at one address differ in their peer ports. So by transport and endpoint, a relay of each node that needs it.
  std::map<std::pair<std::string_view, Endpoint>, std::map<std::uint16_t, std::string>> listeners;
  bool any_elsewhere = false;
  for (const Description& relay : relays) {
    for (const IpAddress& ip : relay.addresses.all()) {
      if (is_private(ip)) hidden.push_back(fmt::format("{} at {}", relay.id, to_string(ip)));
      if (is_loopback(ip)) on_loopback.push_back(relay.id);
      any_elsewhere |= !is_loopback(ip);
      listeners[{"TCP", {ip, relay.peer_port}}].try_emplace(relay.peer_port, relay.id);
      listeners[{"UDP", {ip, relay.probe_port}}].try_emplace(relay.peer_port, relay.id);
      if (relay.mirror_port == 0) continue;
      listeners[{"TCP", {ip, relay.mirror_port}}].try_emplace(relay.peer_port, relay.id);
      mirrors[{ip, relay.peer_port}].push_back(relay.id);
    }
  }
  if (!hidden.empty()) {
    doubts_.push_back(
        fmt::format("nobody on the Internet can reach a private address: {}. Behind a NAT, give the public one",
                    short_list(hidden)));
  }
  if (any_elsewhere && !on_loopback.empty()) {
    doubts_.push_back(fmt::format("relays on other machines cannot reach loopback: {}", short_list(on_loopback)));
  }
  const auto require_one = [&](const std::vector<std::string>& ids, std::string_view transport, const Endpoint& at) {
    if (ids.size() == 1) return;
    doubts_.push_back(fmt::format("{} are on different nodes, and only one node can listen at {} ({})", short_list(ids),
                                  to_string(at), transport));
  };
  for (const auto& [endpoint, ids] : mirrors) require_one(ids, "TCP", endpoint);
  for (const auto& [socket, by_node] : listeners) {
    const auto ids = std::views::values(by_node);
    require_one({ids.begin(), ids.end()}, socket.first, socket.second);
  }
}

void Doubts::check_first_close(WallTime first_close) {
  const std::chrono::days ahead = days_from_now(first_close);
  if (ahead <= kEarliestFirstClose) {
    doubts_.push_back(fmt::format("--first-close {} was {} days ago, and clients count the genesis's age from it",
                                  utc_text(first_close), -ahead.count()));
  } else if (ahead > kLatestFirstClose) {
    doubts_.push_back(fmt::format("--first-close {} is {} days away, and there is no verdict before it",
                                  utc_text(first_close), ahead.count()));
  }
}

void Doubts::check_standing_before(WallTime before) {
  if (before <= SystemClock().now().wall) return;
  doubts_.push_back(fmt::format("--standing-before {} is in the future, so a claim planted today would have standing",
                                utc_text(before)));
}

void Doubts::settle(bool force) const {
  for (const std::string& doubt : doubts_) tell("{}", doubt);
  if (!doubts_.empty() && !force) throw Error("nothing was written. If that is what you mean, add --force");
}

}  // namespace driftway
