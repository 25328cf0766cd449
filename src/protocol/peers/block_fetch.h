#pragma once

#include "protocol/peers/hedged.h"
#include "protocol/peers/piece_fetch.h"

namespace driftway {

// What a peer has sent of a block before it was asked.
struct PushedBlock {
  Outline outline;
  Parts lists;  // Only a node without a seat is sent these, since it has none of its own.
};

// Gets one block from peers. It first assumes that the pool's part for a slot is the block's, which costs only a small
// outline. If that fails, the peer is asked for a tag of each piece, and PieceFetch gets those that differ.
//
// A peer of release 0.3.0 knows no pieces. It is asked for the missing parts, and if need be for a tag of each part.
class BlockFetch {
 public:
  BlockFetch(Outbox& outbox, Peers& peers, const Pool& pool, Epoch epoch, const Digest& hash)
      : outbox_(outbox),
        peers_(peers),
        pool_(pool),
        attempts_(outbox, peers),
        epoch_(epoch),
        hash_(hash),
        puzzle_(pool, peers.overlay().context().network),
        pieces_(outbox, peers, puzzle_, epoch, hash) {}

  void advance(bool is_final, std::optional<LinkId> proposer = {});

  // Each returns the block once it is whole and has the wanted hash.
  std::optional<Block> on_message(LinkId link, const Message& message);     // Throws Invalid if the peer has lied.
  std::optional<Block> begin_with(LinkId link, const PushedBlock& pushed);  // Unless a peer has been asked.

  int attempts() const { return attempts_.attempts(); }
  SteadyTime gained_at() const { return pieces_.gained_at(); }
  std::vector<LinkId> sources() const { return pieces_.sources(); }
  const PiecePuzzle& puzzle() const { return puzzle_; }

 private:
  struct Attempt : PeerRequest {
    using PeerRequest::PeerRequest;

    bool tagged = false;
    std::optional<Outline> outline;  // Without its tags.
    PartsBySlot fetched;
    BySection<Bitmap> missing;
    std::size_t received_bytes = 0;
  };

  bool waits_for_holders(std::size_t holders);
  void ask_for_outline(Attempt& attempt);
  void on_outline(Attempt& attempt, const Outline& outline);
  bool on_parts(Attempt& attempt, const Parts& parts);      // Returns whether any was missing.
  std::optional<Block> ask_for_the_rest(Attempt& attempt);  // The block, if nothing is missing.
  std::optional<Block> assemble(const Attempt& attempt) const;
  std::optional<Block> on_piece_tags(LinkId link, const PieceTags& tags);

  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  Hedged<Attempt> attempts_;
  Epoch epoch_;
  Digest hash_;
  PiecePuzzle puzzle_;
  PieceFetch pieces_;
  std::map<LinkId, std::pair<Outline, std::uint64_t>> awaiting_tags_;  // With the salt. They count however late.
  std::optional<SteadyTime> needs_tags_since_;
  std::optional<PartsBySlot> fetched_without_tags_;
  std::size_t turn_ = 0;  // Among the members, to ask for tags.
};

}  // namespace driftway
