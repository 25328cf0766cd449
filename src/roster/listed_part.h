#pragma once

#include "roster/directory.h"

namespace driftway {

// What a node asks to have in the roster. A directory may drop or replace one of a relay's two addresses, and the relay
// then goes on at the other.
inline Description listed_part(Description relay, const PublicKey& key, const Directory& directory) {
  const auto row = directory.by_id.find(relay.id);
  if (row == directory.by_id.end() || row->second.key != key) return relay;
  Addresses agreed = relay.addresses;
  if (agreed.ipv4 != row->second.addresses.ipv4) agreed.ipv4.reset();
  if (agreed.ipv6 != row->second.addresses.ipv6) agreed.ipv6.reset();
  if (agreed.families() != 0) relay.addresses = agreed;
  return relay;
}

}  // namespace driftway
