// Who is to keep which old epochs. Each node's draw is independent of every other's, so nothing that colluders do
// takes an epoch out of an honest node's share, and a node that comes or goes changes no other's draw.
#pragma once

#include <map>

#include "base/random.h"
#include "log/context.h"

namespace driftway {

inline constexpr std::size_t kConfirmations = 12;  // From its keepers, before another node drops an epoch.

std::size_t usual_block_bytes(const Context& context);
std::size_t usual_log_bytes(const Context& context);  // Of all epochs so far, with their states.

// The epochs whose lot is among the first `lots`. A smaller share with the same seed is part of a larger one.
struct Share {
  static constexpr std::uint32_t kAll = 1024;
  std::uint64_t seed = 0;
  std::uint32_t lots = 0;

  bool operator==(const Share&) const = default;
  bool has(Epoch epoch) const;
};

class Keepers {
 public:
  Keepers(const Roster& roster, std::size_t log_bytes, std::size_t replaced_relays = 0);
  explicit Keepers(const Context& context)
      : Keepers(context.state.roster, usual_log_bytes(context), context.replaced.count()) {}

  // What the node of these relays keeps: one share for each of its addresses that the roster has. In a
  // network with too few nodes to confirm anything, every node keeps everything.
  std::vector<Share> shares_of(std::span<const Description> relays) const;

  const Share* share_at(const Endpoint& endpoint) const;  // Null if no relay's node is there.

  // The endpoints of a few of the nodes that are to keep the epoch.
  std::vector<std::vector<Endpoint>> some(Epoch epoch, Random& random) const;

 private:
  struct Site {  // A node, as the roster shows it.
    std::size_t relays = 0;
    Share share;
    Addresses addresses;
    std::uint16_t port = 0;
  };

  const Site* site_at(const Endpoint& endpoint) const;
  std::uint32_t lots_for(std::size_t hosted) const;

  std::size_t relays_;
  std::size_t log_bytes_;
  std::vector<Site> sites_;
  std::map<Endpoint, std::size_t> site_by_endpoint_;
};

}  // namespace driftway
