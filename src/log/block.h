#pragma once

#include "base/merkle.h"
#include "log/parts.h"

namespace driftway {

using Body = BySection<std::vector<Part>>;  // Each section ascends by slot.

// A function of the epoch's state and the body. Its hash is the block's.
struct Header {
  NetworkId network;
  Epoch epoch;
  Digest previous_block;
  Digest state;
  WallTime closed_at;  // When the epoch was due to close, or an earlier close on the grid if it did not wait for that.
  WallTime next_close;
  std::uint32_t relays = 0;
  std::uint32_t reports = 0;
  std::uint32_t directory_size = 0;
  bool previous_was_late = false;
  Digest report_root;  // Of report_tree.
  Digest other_parts;
  Digest recipients;  // The hash of the sharing keys that the dealings are for.
  Digest next_committee;
  WallTime cutoff;  // When the members did stop taking reports: the median of their lists' times.
  // Versions 1 and 2 of the rules have neither. They are encoded as the top two bits of `reports`, so that a receipt
  // keeps its layout.
  bool has_parts_tree = false;   // `other_parts` is the root of other_parts_tree, and not one flat hash.
  bool has_paged_state = false;  // `state` is the hash of a StateIndex.

  void write(Writer& writer) const;
  static Header read(Reader& reader);

  bool operator==(const Header&) const = default;
  Digest hash() const { return hash_of("header", *this); }
};

struct Block {
  Header header;
  Body body;

  bool body_matches_header() const;
};

// `body` holds checked parts, with a quorum of lists.
Block make_block(const Context& context, Body body);

// Throws Invalid unless the block may close the epoch. Reads no clock. Parts in `trusted` slots were checked before.
void check_block(const Context& context, const Block& block, const BySection<Bitmap>& trusted = {});
// Likewise, for a block of which body_matches_header is known to hold. It does not hash the reports again.
void check_matched_block(const Context& context, const Block& block, const BySection<Bitmap>& trusted);

// One leaf for each relay of the roster, so that a path proves a report's absence as well as its presence.
MerkleTree report_tree(const Body& body, std::uint32_t relays);
Digest report_leaf(const std::optional<Digest>& report_hash);

Digest recipients_hash(const std::vector<SharingKey>& recipients);

const Part* find_part(const std::vector<Part>& section, std::uint32_t slot);
Bitmap slots_of(const std::vector<Part>& section);

}  // namespace driftway
