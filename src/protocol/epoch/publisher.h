#pragma once

#include "protocol/epoch/journal.h"
#include "protocol/peers/gossip.h"

namespace driftway {

// Signs and spreads the node's own items of the open epoch.
class Publisher {
 public:
  Publisher(const Context& context, const Roles& roles, Pool& pool, Journal& journal, Gossip& gossip)
      : context_(context), roles_(roles), pool_(pool), journal_(journal), gossip_(gossip) {}

  // Stores the node's own items, and then spreads them.
  void publish(Topic topic, std::vector<Part> parts);

  // Publishes `body` under each of these seats of the node that has nothing on the topic yet.
  template <typename Body>
  void publish_from(const Bitmap& seats, Topic topic, Purpose purpose, const Body& body) {
    std::vector<Part> parts;
    for (const std::uint32_t seat : (seats - pool_.held(topic)).members()) {
      parts.push_back(sign(*roles_.seats.at({seat}), purpose, seat, body));
    }
    publish(topic, std::move(parts));
  }

  template <typename Body>
  Part sign(const SecretKey& key, Purpose purpose, std::uint32_t slot, const Body& body) const {
    return {slot, encode(Signed<Body>::by(key, context_.scope(purpose), body))};
  }

 private:
  const Context& context_;
  const Roles& roles_;
  Pool& pool_;
  Journal& journal_;
  Gossip& gossip_;
};

}  // namespace driftway
