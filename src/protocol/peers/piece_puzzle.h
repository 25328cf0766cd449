#pragma once

#include <deque>

#include "protocol/common/pieces.h"
#include "protocol/common/pool.h"

namespace driftway {

using PartsBySlot = BySection<std::map<std::uint32_t, Part>>;

// Puts one block together from the pool's parts and from fetched pieces. It sends nothing.
//
// A peer's *guide*, which is its outline and a tag of each piece, says which pieces the pool does not make. A guide may
// be false, so a few are followed side by side, and the first that leads to the header's hashes wins. A piece with
// a path is checked against the header, and stays whatever becomes of the guides. Any other must fit some guide's tag.
// A node has no path for a piece that its own pool makes, and passes that on without one.
//
// It holds at most twice the largest valid block: once in checked pieces, and once in all guides' others. That size
// follows from the header's count of relays, so the caller must have reason to trust the header.
class PiecePuzzle {
 public:
  struct Solved {
    Piece piece;  // As it came, but with a path only if that holds.
    Digest digest;
    bool is_checked = false;  // Against the header.
    std::size_t bytes = 0;    // With the parts that are held.
  };
  enum class Fit : std::uint8_t { kNew, kNotNeeded, kWrong, kDisputed };  // Disputed: it, or every guide, is false.

  // `seats`: of the committee that decides the block.
  PiecePuzzle(const Pool& pool, std::shared_ptr<const Network> network, std::size_t seats)
      : pool_(pool), network_(std::move(network)), seats_(seats) {}

  void set_parts(PartsBySlot parts);                       // Beside the pool's. Only before the first guide.
  void add_guide(Outline outline, const PieceTags& tags);  // Throws Invalid. The outline's header is the right one.
  void add_guide(
      Outline outline);         // Without tags. The pool makes all but the reports, and any piece of those may differ.
  Fit add(const Piece& piece);  // Throws Invalid.
  std::optional<Block> take_block();  // Drops any guide that turns out to be false.

  bool has_guide() const { return !guides_.empty(); }
  bool is_too_large() const { return checked_bytes_ > most_bytes(); }  // By its checked pieces, for a valid block.
  Bitmap lacking() const;
  std::size_t guides_that_lack(std::uint32_t number) const;
  Bitmap solved() const;   // By the newest guide, whether fetched or made of the pool's parts.
  Bitmap listers() const;  // Likewise: the seats whose lists the block has.
  bool has_paths() const { return header_ && header_->has_parts_tree; }
  WantedPiece request(std::uint32_t number, std::uint64_t salt) const;
  std::size_t expected_bytes(std::uint32_t number) const;                           // Of a piece that is lacking.
  std::optional<Piece> piece(const WantedPiece& wanted, std::uint64_t salt) const;  // If it is solved.

 private:
  struct Guide {
    Outline outline;
    std::uint64_t salt = 0;
    Bitmap pieces;
    std::map<std::uint32_t, std::uint32_t> tags;  // If it has none, it takes only checked pieces.
    Bitmap lacking;
    std::map<std::uint32_t, std::shared_ptr<const Solved>> fetched;
    std::size_t unchecked_bytes = 0;

    bool take(std::uint32_t number, const std::shared_ptr<const Solved>& piece);
  };

  std::size_t most_bytes() const;
  void follow(Guide guide);
  void drop_largest_guides();
  const Part* held(Section section, std::uint32_t slot) const;
  std::optional<std::vector<const Part*>> held_parts(const Outline& outline, std::uint32_t number) const;
  std::vector<const Part*> parts_of(const Piece& piece) const;  // Throws Invalid.
  std::vector<const Part*> parts_of(const Guide& guide, std::uint32_t number) const;
  Block assemble(const Guide& guide) const;

  const Pool& pool_;
  std::shared_ptr<const Network> network_;
  std::size_t seats_;
  PartsBySlot added_;
  std::optional<Header> header_;
  std::deque<Guide> guides_;
  std::size_t checked_bytes_ = 0;
  std::map<std::uint32_t, std::shared_ptr<const Solved>> checked_;
  std::map<std::uint32_t, std::size_t> expected_bytes_;
};

// Upper bounds, with room for each part's fixed fields.
std::size_t largest_list_bytes(const Genesis& genesis, std::size_t relays);
std::size_t largest_block_bytes(const Genesis& genesis, std::size_t seats, std::size_t relays);

}  // namespace driftway
