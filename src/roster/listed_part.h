#pragma once

#include "roster/directory.h"

namespace driftway {

// What a node asks to have in the roster. A directory may drop one of a relay's two addresses while that is out of
// reach, and the relay then goes on at the other.
inline Description listed_part(Description relay, const PublicKey& key, const Directory& directory) {
  const auto row = directory.by_id.find(relay.id);
  if (row != directory.by_id.end() && row->second.key == key && is_part_of(row->second.addresses, relay.addresses)) {
    relay.addresses = row->second.addresses;
  }
  return relay;
}

}  // namespace driftway
