// Whom a node should be linked to in one epoch. The beacon draws the links by relay key, since nodes are free to create
// and relays are not, and both ends can compute a draw, so a drawn link has a place that no crowd of guests can take.
#pragma once

#include <set>

#include "protocol/common/roles.h"
#include "roster/directory.h"

namespace driftway {

class Overlay {
 public:
  // `stand_in` draws the links of a node that hosts no relay.
  Overlay(std::shared_ptr<const Context> context, const NodeSettings& settings, Families families,
          const PublicKey& stand_in);

  const Context& context() const { return *context_; }
  const std::shared_ptr<const Context>& shared_context() const { return context_; }
  Families families() const { return families_; }  // That it dials.
  const Roles& roles() const { return roles_; }
  // The nodes of the relays drawn, in order of preference. A node is named once for each draw.
  const std::vector<Endpoint>& neighbours() const { return neighbours_; }
  const std::vector<Endpoint>& draws_over_ipv4() const { return draws_over_ipv4_; }  // Whatever it dials.
  // Where to dial the seats of other nodes. Which of them a link leads to is for Peers to say.
  const std::map<Seat, Endpoint>& seat_endpoints() const { return seat_endpoints_; }

  // With those at which the log still has its keys, since it may answer there until a new address is enrolled.
  const std::set<Endpoint>& known_at() const { return known_at_; }
  bool is_own(const Endpoint& endpoint) const { return own_.contains(endpoint); }
  bool has_seat(const PublicKey& key) const { return std::ranges::count(context_->keys, key) != 0; }
  bool knows(const PublicKey& key) const { return context_->relay_with(key) || has_seat(key); }
  // The number, from 1, of the key's first draw that names this node.
  std::optional<std::size_t> place_here(const PublicKey& key) const;
  std::optional<Endpoint> endpoint_of(const PublicKey& key) const;
  bool lists(const PublicKey& key, const Endpoint& endpoint) const;
  // Where the directory has the seat's relay now, which is news to the log until the next block.
  std::optional<Endpoint> endpoint_in(const Directory& directory, Seat seat) const;
  std::vector<Endpoint> changed_family_in(const Directory& directory) const;  // Draws that only it lets this node dial.
  std::optional<Endpoint> neighbour_in(const Directory& directory, std::size_t draw) const;  // Likewise.

 private:
  const Description* description_of(const PublicKey& key) const;
  std::optional<Endpoint> listed_endpoint(const Directory& directory, Description description) const;
  std::vector<RelayIndex> draws(const PublicKey& key) const;

  std::shared_ptr<const Context> context_;
  Families families_;
  Roles roles_;
  std::set<Endpoint> own_;
  std::set<Endpoint> known_at_;
  // This node's, until the log has it. A directory has no ports, so a peer that is gone from its own is tried at this.
  std::optional<std::uint16_t> new_port_;
  std::vector<Endpoint> neighbours_;
  std::vector<RelayIndex> drawn_;          // In step with those.
  std::vector<RelayIndex> drawn_in_vain_;  // They share no family with this node.
  std::vector<Endpoint> draws_over_ipv4_;
  std::map<Seat, Endpoint> seat_endpoints_;
};

}  // namespace driftway
