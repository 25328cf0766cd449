#pragma once

#include <map>
#include <string>

#include "roster/entry.h"

namespace driftway {

struct Listing {
  PublicKey key;
  Addresses addresses;

  bool operator==(const Listing&) const = default;
};

// One operator's copy of Driftway's directory, which says who is a relay.
struct Directory {
  std::map<std::string, Listing> by_id;

  bool lists(const Entry& entry) const {
    const auto found = by_id.find(entry.description.id);
    return found != by_id.end() && found->second == Listing{entry.key, entry.description.addresses};
  }
};

}  // namespace driftway
