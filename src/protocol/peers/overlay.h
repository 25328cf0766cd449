// Whom a node should be linked to in one epoch. The beacon draws the links by relay key, since nodes are free to create
// and relays are not, and both ends can compute a draw, so a drawn link has a place that no crowd of guests can take.
#pragma once

#include <set>

#include "protocol/common/roles.h"
#include "protocol/peers/dialler.h"
#include "roster/directory.h"

namespace driftway {

class Overlay {
 public:
  // `stand_in` draws the links of a node that hosts no relay.
  Overlay(std::shared_ptr<const Context> context, const NodeSettings& settings,
          std::shared_ptr<const Directory> directory, const PublicKey& stand_in);

  // A relay that has moved is also tried where the directory has it, which is news to the log until the next block.
  void set_directory(std::shared_ptr<const Directory> directory);
  const std::shared_ptr<const Directory>& directory() const { return directory_; }

  // For a node whose draws fail it: replaces the spares, but for those `in_use`, with the next relays of the roster, so
  // that each is tried in the end.
  void take_next_spares(const std::set<Contact>& in_use);

  const Context& context() const { return *context_; }
  const Roles& roles() const { return roles_; }
  // The nodes of the relays drawn, in order of preference. A node is named once for each draw.
  const std::vector<Contact>& draws() const { return draws_; }
  const std::vector<Contact>& unlikely_draws() const { return unlikely_draws_; }  // A last resort.
  const std::vector<Contact>& all_draws() const { return all_draws_; }            // Both kinds, as they were drawn.
  const std::vector<Contact>& spares() const { return spares_; }
  // Whether it shares an address family with this node's settings.
  bool is_likely(const Contact& contact) const { return (family_of(contact.front().ip) & families_) != 0; }
  Contact contact_of(const Description& logged) const;  // Empty if it has only this node's endpoints.
  // Where to dial the seats of other nodes. Which of them a link leads to is for Handshake to say.
  const std::map<Seat, Contact>& seats() const { return seats_; }

  // With those at which the log still has its keys, since it may answer there until a new address is enrolled.
  const std::set<Endpoint>& known_at() const { return known_at_; }
  bool is_own(const Endpoint& endpoint) const { return own_.contains(endpoint); }
  bool has_seat(const PublicKey& key) const { return std::ranges::count(context_->keys, key) != 0; }
  bool knows(const PublicKey& key) const { return context_->relay_with(key) || has_seat(key); }
  // The number, from 1, of the key's first draw that names this node.
  std::optional<std::size_t> place_here(const PublicKey& key) const;

 private:
  const Description& description_of(const PublicKey& key) const;  // It must be known.
  std::vector<RelayIndex> draw(const PublicKey& key) const;

  std::shared_ptr<const Context> context_;
  std::shared_ptr<const Directory> directory_;
  Families families_;
  Roles roles_;
  std::vector<RelayIndex> drawn_;
  std::set<Endpoint> own_;
  std::set<Endpoint> known_at_;
  // This node's, until the log has it. A directory has no ports, so a peer that is gone from its own is tried at this.
  std::optional<std::uint16_t> new_port_;
  std::vector<Contact> draws_;
  std::vector<Contact> unlikely_draws_;
  std::vector<Contact> all_draws_;
  std::vector<Contact> spares_;
  std::size_t next_spare_ = drawn_.front().value;
  std::map<Seat, Contact> seats_;
};

}  // namespace driftway
