// What a running Tor goes by when it picks a hop, apart from a follower's list.
#pragma once

#include "cli/clients/tor_control.h"
#include "client/system/tor.h"

namespace driftway {

struct TorLimits {  // The user's own options.
  TorLimits(TorControl& tor, client::Hop hop);
  bool operator==(const TorLimits&) const = default;

  bool dials_ipv6;
  std::string excluded;
  std::string excluded_exits;  // Empty at another hop, as is the next.
  std::string reachable;
};

struct TorView {
  // Empty if Tor has no consensus. Throws Error, naming the option, if it cannot tell which routers that leaves out.
  static std::optional<TorView> of(TorControl& tor, client::Hop hop);

  TorLimits limits;
  TorConsensus consensus;
  client::UnusedRouters unused;
};

}  // namespace driftway
