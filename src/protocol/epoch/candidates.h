#pragma once

#include "protocol/epoch/journal.h"
#include "protocol/peers/block_fetch.h"

namespace driftway {

// The blocks that may close the open epoch: fetches them, checks them, and holds the valid ones on disk.
//
// A proposal is only its leader's word. So none is fetched before there can be a valid one, and no piece before its
// header is seen to fit the epoch.
class Candidates {
 public:
  Candidates(std::shared_ptr<const Context> context, Outbox& outbox, Peers& peers, const Pool& pool, Journal& journal,
             const Bitmap& valid_dealings)
      : context_(std::move(context)),
        outbox_(outbox),
        peers_(peers),
        pool_(pool),
        journal_(journal),
        valid_dealings_(valid_dealings) {}

  void restore(Block block);
  Digest hold(Block valid_block);
  std::vector<Digest> drop_all_but(const std::set<Digest>& kept);  // Returns those that it dropped.

  // Each gives up on any other block. A final one was checked by a quorum, and is not checked again.
  void pursue(const std::vector<Digest>& wanted, Seat leader);
  void pursue_final(const Digest& hash);

  void on_message(LinkId link, const Message& message);

  // From a leader, ahead of the proposal that names the block.
  void on_pushed(LinkId link, Seat leader, Outline outline);

  std::shared_ptr<const Block> find(const Digest& hash) const;
  std::shared_ptr<const Block> find_to_serve(const Digest& hash) const;  // Also one that is being checked.
  const PiecePuzzle* find_in_pieces(const Digest& hash) const;           // One that is being fetched.
  SteadyTime gained_at(const Digest& hash) const {
    return hash == last_gained_.first ? last_gained_.second : SteadyTime{};
  }
  const std::vector<Digest>& held() const { return order_; }
  bool is_invalid(const Digest& hash) const { return invalid_.contains(hash); }

 private:
  bool is_lacking(const Digest& hash) const { return !held_.contains(hash) && !checking_.contains(hash); }
  void fetch(const Digest& hash, std::optional<LinkId> proposer);
  bool takes(const Header& header);  // It refuses a proposal whose header cannot be this epoch's.
  void refuse(const Digest& hash, std::string_view objection);
  void on_fetched(Block block);
  void check(Block block);
  void remember(std::shared_ptr<const Block> block);

  std::shared_ptr<const Context> context_;
  Outbox& outbox_;
  Peers& peers_;
  const Pool& pool_;
  Journal& journal_;
  const Bitmap& valid_dealings_;
  bool pursuing_final_ = false;
  std::map<Digest, BlockFetch> fetches_;
  std::map<Seat, std::pair<LinkId, Outline>> pushed_;  // The last of each leader.
  std::map<Digest, Seat> proposers_;                   // Of the blocks that have been pursued.
  std::pair<Digest, SteadyTime> last_gained_;          // It outlasts its fetch.
  std::map<Digest, std::shared_ptr<const Block>> checking_;
  std::set<Digest> invalid_;
  std::map<Digest, std::shared_ptr<const Block>> held_;
  std::vector<Digest> order_;
  Lifetime lifetime_;
};

}  // namespace driftway
