// A block is cut into *pieces*, each a fixed range of one section's slots. Each is a subtree under one of the header's
// two roots, so it can be checked by itself.
#pragma once

#include "log/block.h"

namespace driftway {

// When 15% sign two reports, what differs in one piece is two packets. A leader can send that to every member at once.
inline constexpr std::uint32_t kReportsInAPiece = 128;

// The slots of a piece.
struct PieceRange {
  Section section{};
  std::uint32_t first = 0;
  std::uint32_t end = 0;

  static bool exists(std::uint32_t number);
  static PieceRange of(std::uint32_t number);  // Throws Invalid unless it exists.
  static std::optional<std::uint32_t> number_of(Section section, std::uint32_t slot);

  std::span<const Part> in(const Body& body) const;
};

// Of a piece of any section but the reports. `parts` ascend.
Digest other_parts_leaf(std::span<const Part* const> parts);
// One leaf for each such piece, by its number. It leaves out parts that are in no piece.
MerkleTree other_parts_tree(const Body& body);

}  // namespace driftway
