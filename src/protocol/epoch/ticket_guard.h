#pragma once

#include "protocol/epoch/cutoff.h"
#include "protocol/epoch/held_tickets.h"
#include "protocol/epoch/vote_guard.h"
#include "protocol/peers/roll_call.h"

namespace driftway {

// Draws the open epoch's tickets (held_tickets.h). A seat without the named one abstains, however many others do.
//
// A seat, or one of the next epoch, draws as late as is safe: an image of the disk can vote until a ticket that it
// lacks is named. Any key draws at once if it lacks its ticket, has only the blank one, or has lately signed elsewhere.
//
// An image that starts beside its original holds the same ticket. So a node that has just caught up calls for twins
// before it votes, and again in the next epoch, for which the image may hold a ticket too. The caller gives way.
//
// A seat that lacks its ticket draws a replacement, which overrides what a lost store drew. If the store with the
// ticket still runs, or comes back, it overrides that in turn. Otherwise stopping either of the two would cost the seat
// an epoch.
//
// When old disks end a pause, the other seats have long since listed, so a block is valid without those reclaims. But
// it then needs the old disks' votes, and a store that has reclaimed a seat objects to a block that leaves any out.
class TicketGuard final : public VoteGuard {
 public:
  TicketGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Pool& pool,
              const Cutoff& cutoff, Publisher& publisher, RollCall& roll_call)
      : VoteGuard(context, roles, local, outbox),
        pool_(pool),
        cutoff_(cutoff),
        publisher_(publisher),
        roll_call_(roll_call) {}

  void advance() override;
  Bitmap acting_seats() const override { return awaits_twins_ ? Bitmap{} : VoteGuard::acting_seats(); }
  std::string reason_to_pause() const override;
  bool objects_to(const Block& valid_block) override;
  void on_sealed(const Block& /*block*/, const State& next) override { keep_named_tickets(local_, outbox_, next); }

 private:
  void hold_every_key_back() override;
  std::string why_seats_are_held_back() const override;
  void look_for_twins();
  void give_way(const Bitmap& seats);
  void draw();
  Bitmap seats_without_tickets() const;

  const Pool& pool_;
  const Cutoff& cutoff_;
  Publisher& publisher_;
  RollCall& roll_call_;
  std::optional<SteadyTime> calling_since_;
  int calls_ = 0;
  std::vector<std::uint32_t> reclaim_if_filled_;
  Bitmap demanded_reclaims_;
  bool awaits_twins_ = false;
  bool has_drawn_for_the_needy_ = false;
  bool has_drawn_for_seats_ = false;
};

}  // namespace driftway
