#pragma once

#include <map>
#include <string>

#include "roster/entry.h"

namespace driftway {

inline bool is_part_of(const Addresses& part, const Addresses& whole) { return whole.only(part.families()) == part; }

struct Listing {
  PublicKey key;
  Addresses addresses;

  bool operator==(const Listing&) const = default;
};

// One operator's copy of Driftway's directory, which says who is a relay.
struct Directory {
  std::map<std::string, Listing> by_id;
  std::uint32_t network_size = 0;  // With the relays that have no row, since they have sent no key. 0 if not stated.

  bool operator==(const Directory&) const = default;
  std::uint32_t relays_in_network() const { return std::max<std::uint32_t>(network_size, by_id.size()); }

  // A row may have an address that the entry lacks. That one is not audited, and clients are not offered it.
  bool lists(const Entry& entry) const {
    const auto found = by_id.find(entry.description.id);
    return found != by_id.end() && found->second.key == entry.key &&
           is_part_of(entry.description.addresses, found->second.addresses);
  }
};

}  // namespace driftway
