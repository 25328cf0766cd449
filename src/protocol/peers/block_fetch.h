#pragma once

#include "protocol/common/pool.h"
#include "protocol/peers/hedged.h"

namespace driftway {

// What a peer has sent of a block before it was asked.
struct PushedBlock {
  Outline outline;
  Parts lists;  // Only a node without a seat is sent these, since it has none of its own.
};

// Gets one block from peers. It first assumes that the pool's part for a slot is the block's, which costs only a small
// outline. If someone signed two parts that fails, and later attempts ask for a tag of each part.
class BlockFetch {
 public:
  BlockFetch(Outbox& outbox, Peers& peers, const Pool& pool, Epoch epoch, const Digest& hash)
      : outbox_(outbox), peers_(peers), pool_(pool), attempts_(outbox, peers), epoch_(epoch), hash_(hash) {}

  void advance(bool is_final, std::optional<LinkId> proposer = {});

  // Each returns the block once it is whole and has the wanted hash.
  std::optional<Block> on_message(LinkId link, const Message& message);     // Throws Invalid if the peer has lied.
  std::optional<Block> begin_with(LinkId link, const PushedBlock& pushed);  // Unless a peer has been asked.

  int attempts() const { return attempts_.attempts(); }

 private:
  using Fetched = BySection<std::map<std::uint32_t, Part>>;
  struct Attempt : PeerRequest {
    using PeerRequest::PeerRequest;

    bool tagged = false;
    std::optional<Outline> outline;  // Without its tags.
    Fetched fetched;
    BySection<Bitmap> missing;
    std::size_t received_bytes = 0;
  };

  bool waits_for_holders(std::size_t holders);
  void ask_for_outline(Attempt& attempt);
  void on_outline(Attempt& attempt, const Outline& outline);
  void on_parts(Attempt& attempt, const Parts& parts);
  std::optional<Block> ask_for_the_rest(Attempt& attempt);  // The block, if nothing is missing.

  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  Hedged<Attempt> attempts_;
  Epoch epoch_;
  Digest hash_;
  std::optional<SteadyTime> needs_tags_since_;
  std::optional<Fetched> fetched_without_tags_;
  std::size_t turn_ = 0;  // Among the members, to ask for tags.
};

}  // namespace driftway
