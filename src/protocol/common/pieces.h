// A block travels in pieces, each a fixed range of one section's slots. A node that holds other parts than the block's,
// because somebody signed two, fetches only those, and from many peers at once.
//
// A piece comes with its path to the header, so it can be checked, and passed on, by itself. Under versions 1 and 2 of
// the rules only pieces of reports have one.
#pragma once

#include "log/piece_range.h"
#include "protocol/common/messages.h"
#include "protocol/common/usual_sizes.h"

namespace driftway {

inline constexpr std::size_t kLargestPieceBytes = kLargestMessageBytes - 4096;  // With room for a path.

// The pieces that a block with these slots has. That is all of its report tree, and of other sections those with a
// part.
Bitmap pieces_of(const Outline& outline);

// `parts` ascend, and are in the piece's range.
Digest piece_digest(const Header& header, std::uint32_t number, std::span<const Part* const> parts);
bool has_path(const Header& header, std::uint32_t number);
bool is_in_block(const Header& header, std::uint32_t number, const Digest& digest, const std::vector<Digest>& path);

// Short, since whoever might prepare two values with one tag does not know the salt.
std::uint32_t piece_tag(std::uint64_t salt, const Digest& digest);
std::uint16_t short_part_tag(std::uint64_t salt, const Part& part);  // Never 0.

// Leaves out the parts that the asker holds.
Piece piece_for(const WantedPiece& wanted, std::uint64_t salt, std::span<const Part* const> parts,
                std::vector<Digest> path);

// A whole block, ready to be served.
class PiecedBlock {
 public:
  explicit PiecedBlock(std::shared_ptr<const Block> block);

  std::vector<std::uint32_t> tags(std::uint64_t salt) const;
  Piece piece(const WantedPiece& wanted, std::uint64_t salt) const;

 private:
  std::vector<const Part*> parts_of(std::uint32_t number) const;

  std::shared_ptr<const Block> block_;
  std::map<std::uint32_t, Digest> digests_;
  MerkleTree above_reports_{{}};
  MerkleTree above_others_{{}};
};

}  // namespace driftway
