#pragma once

#include "protocol/peers/hedged.h"
#include "protocol/peers/piece_fetch.h"

namespace driftway {

// Gets one block from peers. It first assumes that the pool's part for a slot is the block's, which costs only a small
// outline. If that fails, the peer is asked for a tag of each piece, and PieceFetch gets those that differ.
//
// A leader's tags would fill its line for as long as the pieces do. So a member that finds only the reports of a
// proposal to differ fetches all their pieces at once. One that is as held costs little.
//
// The caller answers for the header: either a quorum has signed its hash, or no outline gets here unless it fits the
// epoch. If what peers have left here makes a later step fail, they are dropped, and the fetch begins again.
class BlockFetch {
 public:
  BlockFetch(Outbox& outbox, Peers& peers, const Pool& pool, Epoch epoch, std::size_t seats, const Digest& hash)
      : outbox_(outbox),
        peers_(peers),
        pool_(pool),
        attempts_(outbox, peers),
        epoch_(epoch),
        seats_(seats),
        hash_(hash) {
    begin_again();
  }

  void advance(bool is_final, std::optional<LinkId> proposer = {});

  // Each returns the block once it is whole and has the wanted hash.
  std::optional<Block> on_message(LinkId link, const Message& message);  // Throws Invalid if the peer has lied.
  std::optional<Block> begin_with(LinkId link, const Outline& pushed);   // Unless a peer has been asked.

  int attempts() const { return attempts_.attempts(); }
  SteadyTime gained_at() const { return pieces_->gained_at(); }
  std::vector<LinkId> sources() const { return pieces_->sources(); }
  const PiecePuzzle& puzzle() const { return *puzzle_; }

 private:
  struct Attempt : PeerRequest {
    using PeerRequest::PeerRequest;

    bool has_outline = false;
    std::variant<ShortLists, BlockLists>
        lists;  // They come just before the outline, for a node that has none of its own.
  };

  void begin_again();
  void ask(bool is_final, std::optional<LinkId> proposer);
  void note_informant(LinkId link);
  std::optional<Block> on_outline(Attempt& attempt, const Outline& outline);
  void ask_for_tags(Attempt& attempt, const Outline& outline);
  std::optional<Block> assemble(const Outline& outline, const PartsBySlot& beside_pool) const;  // Unchecked.
  std::optional<Block> on_piece_tags(LinkId link, const PieceTags& tags);

  Outbox& outbox_;
  Peers& peers_;
  const Pool& pool_;
  Hedged<Attempt> attempts_;
  Epoch epoch_;
  std::size_t seats_;
  Digest hash_;
  std::optional<PiecePuzzle> puzzle_;  // Both are always there.
  std::optional<PieceFetch> pieces_;
  std::set<LinkId> informants_;  // Those that have said anything of the block's pieces.
  std::map<LinkId, std::pair<Outline, std::uint64_t>> awaiting_tags_;  // With the salt. They count however late.
};

}  // namespace driftway
