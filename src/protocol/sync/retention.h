// Keeps this node's share of the log's old epochs on its disk. Once an epoch it asks each neighbour what it holds,
// fetches what it lacks, and drops what others are known to hold. Certificates are never dropped.
//
// A node whose relays have all left has no share, and is needed until others hold all that it had then: as many keepers
// as would let it drop an epoch, or most of the relays that it draws, which is what a small network can give. Only
// nodes in the roster count, and each of those waits likewise when it leaves.
#pragma once

#include "protocol/common/local_state.h"
#include "protocol/sync/backfill.h"
#include "protocol/sync/custody.h"
#include "protocol/sync/missing_verdicts.h"
#include "protocol/sync/orphan_search.h"

namespace driftway {

// Five years of a volunteer's share take three days, at 0.5 Mbit/s.
inline constexpr int kMostRepairsPerEpoch = 64;

class Retention {
 public:
  Retention(const LocalState& local, Outbox& outbox, Peers& peers);

  void enter(const Context& context);  // A new epoch. Stores the account of the log, and drops what may be dropped.
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.

  void forget_answers();  // So that each neighbour is asked again, as in a new epoch.

  // Only while the node has nothing more urgent to do, and has every certificate.
  void advance();

  const Keepers& keepers() const { return *keepers_; }
  const Holdings& holdings() const { return custody_.holdings; }

  std::vector<Epoch> to_hand_over() const;  // None unless all its relays have left.
  std::vector<Epoch> unsought_orphans() const { return orphans_.unsought(); }

  // For an epoch that the node did not go through.
  bool wants(Epoch epoch) const;
  void store(const Backfill& finished);  // Or given up.

 private:
  void store_account();
  std::vector<Epoch> useful_in(const Holdings& theirs) const;
  bool may_exist(Epoch epoch) const;
  Epoch first_recent() const { return local_.gaps.back_from(local_.head.epoch, local_.settings.recent_epochs); }
  Epoch first_kept_anyway() const;
  void hear(LinkId link, const Listening& listening);
  void take_offer(LinkId link, const Holdings& theirs);
  bool has_left() const;
  void note_what_most_hold();
  void ask_neighbours();
  void start_repair();

  const LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  Custody custody_;
  MissingVerdicts missing_verdicts_;
  std::optional<Keepers> keepers_;
  std::set<Endpoint> asked_;  // In this epoch,
  std::set<LinkId> awaited_;  // until they have answered in full.
  std::map<LinkId, Holdings> offered_;
  std::map<LinkId, Holdings> volunteered_;
  std::optional<Epoch> left_in_;  // Later epochs are not for it to hand over.
  Peers::Search heirs_;
  EpochSet held_by_most_;
  EpochSet recent_lacking_;  // Wanted for now, whatever the share.
  std::optional<Backfill> repair_;
  OrphanSearch orphans_{local_, outbox_, peers_, std::bind_front(&Retention::wants, this),
                        std::bind_front(&Retention::store, this)};
  SteadyTime next_turn_at_;
};

}  // namespace driftway
