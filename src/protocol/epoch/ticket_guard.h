#pragma once

#include "log/consensus.h"
#include "protocol/epoch/cutoff.h"
#include "protocol/epoch/publisher.h"
#include "protocol/peers/roll_call.h"

namespace driftway {

// Draws the open epoch's tickets (common/signing_rights.h), and says which of the node's seats may sign. A seat with
// the named ticket is *free*. One without it abstains, however many others do.
//
// A seat, or one of the next epoch, draws as late as is safe: an image of the disk can vote until a ticket that it
// lacks is named. Another key's report outdates its images, so it draws then only if no report does. Any key draws at
// once if it has only the blank ticket, or has lately signed elsewhere.
//
// An image that starts beside its original holds the same ticket. So a node that has just caught up calls for twins
// before it votes, and again in the next epoch, for which the image may hold a ticket too. The caller gives way.
//
// A seat that lacks its ticket draws a replacement, which overrides what a lost store drew. If the store with the
// ticket still runs, or comes back, it overrides that in turn. Otherwise stopping either of the two would cost the seat
// an epoch.
//
// A key without a seat has one slot, so the same exchange takes two epochs. A store that lacks the ticket draws late.
// If that *takes* it from a store that runs, the loser draws at once in the next epoch, and the taker yields to that
// one ticket. Both remember it for some epochs, in case that ticket misses its block. A key gets its ranks an epoch
// before its seat, so the seat begins with the store that had it first. For that, the loser's replacement must be the
// first: any other store waits a minute with that of an incoming seat. One that has seen the key taken waits even if
// that costs it the block, as after a stall. A store that has just caught up may be an image,
// so whatever it draws for such a key counts as taken, it takes back nothing from another holder, and it renews an
// incoming seat's ticket last.
//
// When old disks end a pause, the other seats have long since listed, so a block is valid without those reclaims. But
// it then needs the old disks' votes, and a store that has reclaimed a seat objects to a block that leaves any out.
class TicketGuard {
 public:
  TicketGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Pool& pool,
              const Cutoff& cutoff, Publisher& publisher, RollCall& roll_call);

  // Signs what keeps the node's keys free, or frees them. It comes before the questions below in each step.
  void advance();

  const Bitmap& free_seats() const { return free_; }
  const Bitmap& held_back_seats() const { return held_back_; }
  Bitmap acting_seats() const;  // Those that may list, propose and vote now.
  bool votes() const { return !acting_seats().empty(); }

  std::string reason_to_abstain() const;  // Empty if all of the node's seats vote.
  Bitmap seats_without_tickets() const;   // Of all nodes.

  // The relays without a seat for which a new store has drawn. If the log cannot go on without them, their old disks
  // may have come back in place of the spares, and must keep their tickets. Such a key cannot reclaim its own, so a
  // list then leaves those draws out. A new disk that stays draws again.
  Bitmap takeovers() const;
  void leave_out(const Bitmap& takeovers, List& list) const;

  bool objects_to(const Block& valid_block);  // Whether it would cost seats their tickets.

  // Each holds all the seats back if it shows a free one's signature on something that the node has no record of.
  void check_new_item(Topic topic, std::uint32_t slot);  // From a peer, checked, and not in the pool.
  void check_final_parts(const Body& body, const BySection<Bitmap>& pooled);
  void check_certificate(const CertifiedVote& certified, const Consensus& own);

  void on_sealed(const Block& block, const State& next);  // In the commit that moves the head.

 private:
  // A slot keeps its first ticket, so of the stores that could fill it, the one with the best right draws first.
  enum class Turn : std::uint8_t { kAtOnce, kNewStores, kRenewals, kImages };

  // The keys whose tickets a block has lately moved to this store, or from it, while they had no ranks.
  struct Move {
    PublicKey key;
    Epoch made_in;
  };
  struct Moves {
    Epoch epoch;              // In which they hold.
    std::vector<Move> taken;  // Both are sorted by key.
    std::vector<Move> lost;

    bool has_taken(const PublicKey& key) const { return std::ranges::binary_search(taken, key, {}, &Move::key); }
    bool has_lost(const PublicKey& key) const { return std::ranges::binary_search(lost, key, {}, &Move::key); }
  };

  void sort_seats();  // By the store's rights.
  void on_forgotten_signature(std::string_view what);
  Turn turn_now() const;
  bool has_left_time_for_losers() const;
  bool may_be_an_image(const PublicKey& key) const;
  void look_for_twins();
  void give_way(const Bitmap& seats);
  void draw();
  Ticket named_for(const PublicKey& key) const;
  bool yields_to(const Part& ticket) const;
  std::optional<TicketRank> rank_to_draw(const PublicKey& key, KeyWatch::Other other) const;

  const Context& context_;
  const Roles& roles_;
  LocalState& local_;
  Outbox& outbox_;
  const Pool& pool_;
  const Cutoff& cutoff_;
  Publisher& publisher_;
  RollCall& roll_call_;
  Bitmap free_;
  Bitmap held_back_;  // The node's other seats.
  Moves moves_;
  std::optional<SteadyTime> calling_since_;
  int calls_ = 0;
  std::vector<std::uint32_t> reclaim_if_filled_;
  Bitmap demanded_reclaims_;
  bool awaits_twins_ = false;
  bool has_drawn_for_the_needy_ = false;
  Turn turn_ = Turn::kAtOnce;
};

}  // namespace driftway
