// Who takes part in a simulation: the relays, their keys and places, and the nodes that host them.
#pragma once

#include "lab/sim/machine.h"
#include "lab/world/scenario.h"

namespace driftway::sim {

// Nodes are numbered in this order: honest hosts, colluding hosts, followers, newcomers.
struct Shape {
  std::uint32_t honest_nodes = 4;
  std::uint32_t honest_relays = 4;
  std::uint32_t colluding_nodes = 0;
  std::uint32_t colluding_relays = 0;
  std::uint32_t followers = 0;       // They host no relay.
  std::uint32_t newcomer_nodes = 0;  // Their relays are listed from the start, but are no founders, and so no regulars.
  std::uint32_t newcomer_relays = 0;
  std::uint32_t seats = 4;
  std::size_t collectors = NodeSettings{}.collectors;
  std::vector<Families> families{kIpv4};  // The nodes take these in turn.
  bool address_for_each_relay = false;
  std::uint32_t closed_nodes = 0;  // The last so many honest hosts accept no links.

  Seconds epoch_length{120};
  Seconds deadline{120};
  std::uint32_t term_epochs = 3;
  std::uint32_t recent_epochs = NodeSettings{}.recent_epochs;
  std::uint32_t most_changes = 4;
  bool real_audit = false;
  RuleVersion first_rules = kNewestRules;
  RuleVersion last_rules = kNewestRules;  // One beyond the newest is a copy of that.
  std::uint32_t most_newcomers = 64;

  std::string describe() const;
};

class Population {
 public:
  Population(const Shape& shape, std::uint64_t seed);

  const std::shared_ptr<const Network>& network() const { return network_; }
  const std::vector<Installation>& founders() const { return founders_; }
  const Scenario& truth() const { return truth_; }

  Addresses new_addresses(Families families);
  Installation empty_node(Families families = kIpv4);  // At an address of its own.
  HostedRelay new_relay(const Addresses& addresses);   // Honest, and not in any directory yet.
  SecretKey new_key(const std::string& id);            // For a relay that exists.

  std::uint32_t actor_of(const PublicKey& key) const { return keys_.at(key).actor; }  // Its index in truth().
  bool colludes(const PublicKey& key) const { return truth_.cast[actor_of(key)].colludes; }
  const SecretKey& secret_of(const PublicKey& key) const { return keys_.at(key).secret; }

 private:
  struct Holder {
    SecretKey secret;
    std::uint32_t actor = 0;
  };

  Shape shape_;
  Dice dice_;
  Scenario truth_;
  std::map<std::string, std::uint32_t> actors_;
  std::map<PublicKey, Holder> keys_;
  std::uint32_t addresses_used_ = 0;
  std::shared_ptr<const Network> network_;
  std::shared_ptr<const Directory> directory_;
  std::vector<Installation> founders_;
};

std::shared_ptr<const Directory> with_listing(const Directory& directory, const HostedRelay& relay);

}  // namespace driftway::sim
