// The names of all changes that a directory would vouch for, and that are not plain.
//
// Their tags are nine tenths of a list in a wave of joins, and no two members need hold the same changes. But most have
// the same directory, whatever colluders send and when. So a list travels with each name as a place in its sender's
// catalogue, and a receiver that has another fetches that one once.
#pragma once

#include "protocol/common/messages.h"
#include "roster/directory.h"

namespace driftway {

class Catalogue {
 public:
  Catalogue(const Context& context, const Directory& directory);
  Catalogue(const Context& context, std::vector<ChangeName> names);  // A peer's. Throws Invalid.

  const Digest& hash() const { return hash_; }
  const std::vector<ChangeName>& names() const { return names_; }

  PackedLists packed(List list) const;             // It has no epoch and no signers yet.
  List unpacked(const PackedLists& packed) const;  // Throws Invalid.

 private:
  std::vector<ChangeName> names_;  // Ascending.
  Digest hash_;
};

inline constexpr std::size_t kFewTags = 64;  // They take less than a packet.
std::size_t tags_in(const List& list);       // Those that are not plain.

}  // namespace driftway
