#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>

#include "base/provider.h"

namespace driftway {

// On the connections that a listener holds at once.
struct ConnectionLimits {
  std::size_t most = 0;
  std::size_t most_per_source = 0;  // One IPv4 address or IPv6 /64.
  bool exempts_loopback = true;     // From the bound for a source: a proxy or a lab is many clients at one address.
  // As the listener fills, sources and providers that hold much get no more, so that a flood leaves room for others.
  bool keeps_room = false;

  bool exempts(const IpAddress& ip) const;
};

// Holds a listener to its limits. For one thread.
class ConnectionCensus {
 public:
  using Ticket = std::shared_ptr<void>;  // A connection counts for as long as its ticket lives.

  explicit ConnectionCensus(ConnectionLimits limits) : limits_(limits) {}

  std::optional<Ticket> admit(const IpAddress& remote);

 private:
  struct Counts {
    std::size_t all = 0;
    std::map<IpAddress, std::size_t> by_source;
    std::map<IpAddress, std::size_t> by_provider;
  };

  ConnectionLimits limits_;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();  // Tickets may outlive the census.
};

}  // namespace driftway
