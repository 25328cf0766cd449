#include "cli/operators/bindings.h"

#include "base/loopback.h"
#include "net/acceptor.h"

namespace driftway {
namespace {

// Why nothing that is sent to `target` can come to any of `bound`. A NAT may forward an address that this machine does
// not have to any that it has, except loopback, and to any port.
std::optional<std::string> mismatch(std::string_view setting, std::span<const Endpoint> bound, const Endpoint& target) {
  if (std::ranges::any_of(bound, [&](const Endpoint& each) { return receives(each, target); })) {
    if (is_own_address(target.ip) || std::ranges::count(bound, target) == 0) return std::nullopt;
    return fmt::format("this machine does not have the address {}. Correct `address`, or behind a NAT set `{}` to {:?}",
                       to_string(target.ip), setting, to_string(Endpoint{wildcard_of(target.ip), target.port}));
  }
  std::optional<std::string> problem;
  for (const Endpoint& each : bound) {
    if (family_of(each.ip) != family_of(target.ip)) continue;
    std::string_view cause;
    if (is_loopback(each.ip) && !is_loopback(target.ip)) {
      cause = ", which no other machine can reach";
    } else if (!is_own_address(each.ip)) {
      cause = ", an address that this machine does not have";
    } else if (!is_own_address(target.ip)) {
      return std::nullopt;
    }
    problem = fmt::format("others send to {}, but `{}` binds {}{}. Correct `{}`", to_string(target), setting,
                          to_string(each), cause, setting);
  }
  return problem;
}

}  // namespace

bool is_own_address(const IpAddress& ip) { return has_an_address_of({{ip, 0}}); }

std::optional<std::string> binding_problem(const NodeConfig& config, const RelayConfig& relay) {
  for (const Endpoint& target : relay.description.probe_endpoints()) {
    if (auto problem = mismatch("probe_listen", config.probe_sockets(relay), target)) return problem;
    if (auto problem = mismatch("peer_listen", config.peer_listen, {target.ip, relay.description.peer_port})) {
      return problem;
    }
  }
  return std::nullopt;
}

}  // namespace driftway
