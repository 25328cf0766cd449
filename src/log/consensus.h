// One decision by Simplex (Chan and Pass, 2023), without signatures, blocks or time: only who may vote for what.
//
// In each view a seat may cast one vote of each kind. A quorum of one vote is a certificate.
//   notarize  for the leader's block, if it holds the block and the block is justified.
//   nullify   when the view times out, unless it has voted to finalize in this view.
//   finalize  for the block that this view notarized, unless it has voted to nullify this view.
// A block is justified in a view if, going down from the view before, every view is nullified until one is reached that
// notarized this block, or none is left.
//
// Safety. Any two quorums share an honest seat. So a view notarizes at most one block, and a view that finalizes B
// has notarized B and is never nullified. Going down from any later view therefore stops at or above that view, and by
// induction every later view can notarize, and so finalize, only B. Timeouts play no part in this argument.
// It needs a seat to remember its votes: the caller stores each one before sending it, and replays them after a
// restart.
#pragma once

#include <map>
#include <set>

#include "log/context.h"

namespace driftway {

enum class VoteKind : std::uint8_t { kNotarize, kNullify, kFinalize, kLast = kFinalize };

struct Vote {
  VoteKind kind{};
  View view;
  Digest block;  // Zero in a vote to nullify.

  auto operator<=>(const Vote&) const = default;
};

struct Proposal {
  View view;
  Digest block;
};

class Consensus {
 public:
  // A nullified view finalizes nothing, and any leader may pass over it. So its block is given up after this many more.
  static constexpr std::uint32_t kViewsABlockIsKept = 16;

  void on_proposal(const Proposal& proposal);  // Signed by its view's leader.
  void on_certificate(const Vote& vote);
  void on_block_held(const Digest& block);  // Valid, and on disk.
  void on_block_dropped(const Digest& block) { held_.erase(block); }
  void on_timeout() { timed_out_ = view_; }
  void remember(const Vote& own_vote);

  // The view after the highest that has a certificate.
  View view() const { return view_; }
  bool has_cast(VoteKind kind, View view) const { return cast_.contains({kind, view}); }
  bool is_notarized(const Digest& block) const;

  // Votes to cast now. Each is returned once.
  std::vector<Vote> cast_votes();

  // The blocks that this seat could vote for if it held them.
  std::vector<Digest> wanted_blocks() const;

  // Those that it must go on holding, if it does: others may need them to finalize, or to get past a view.
  std::set<Digest> blocks_to_keep() const;

  // What a leader of the current view may propose. Empty while certificates are missing.
  struct Mandate {
    std::optional<Digest> block;  // Empty: any valid block.
  };
  std::optional<Mandate> mandate() const;

 private:
  bool is_given_up(View view) const;
  bool justified(const Digest& block) const;
  std::vector<Vote> permitted_block_votes() const;

  View view_;
  std::optional<View> timed_out_;
  std::map<View, Digest> proposed_;
  std::map<View, Digest> notarized_;
  std::map<View, Digest> voted_for_;  // A restart forgets the proposal.
  std::set<View> nullified_;
  std::set<Digest> held_;
  std::set<std::pair<VoteKind, View>> cast_;
};

}  // namespace driftway
