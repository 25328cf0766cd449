#pragma once

#include "log/context.h"
#include "protocol/settings.h"

#include <map>

namespace driftway {

// What this node's keys are in one epoch. It points into the settings.
struct Roles {
  Roles(const Context& context, const NodeSettings& settings) {
    std::map<PublicKey, const SecretKey*> hosted;
    for (const HostedRelay& relay : settings.relays) {
      hosted.emplace(relay.key.public_key(), &relay.key);
      if (const auto index = context.relay_with(relay.key.public_key())) relays.emplace(*index, &relay.key);
    }
    for (std::uint32_t seat = 0; seat < context.keys.size(); ++seat) {
      if (hosted.contains(context.keys[seat])) seats.emplace(Seat{seat}, hosted.at(context.keys[seat]));
    }
  }

  bool is_member() const { return !seats.empty(); }

  // The key by which the node's links are drawn. Null if it hosts nothing that the log knows.
  const SecretKey* identity() const {
    if (is_member()) return seats.begin()->second;
    return relays.empty() ? nullptr : relays.begin()->second;
  }

  std::map<RelayIndex, const SecretKey*> relays;
  std::map<Seat, const SecretKey*> seats;
};

}  // namespace driftway
