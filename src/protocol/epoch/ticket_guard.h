#pragma once

#include "protocol/epoch/cutoff.h"
#include "protocol/epoch/vote_guard.h"

namespace driftway {

// Draws the open epoch's tickets (held_tickets.h). A seat without the named one abstains, however many others do.
//
// A seat, or one of the next epoch, draws as late as is safe: an image of the disk can vote until a ticket that it
// lacks is named. Any key draws at once if it lacks its ticket, has only the blank one, or has lately signed elsewhere.
// So two nodes with one key take it from each other in turn, and both notice.
class TicketGuard final : public VoteGuard {
 public:
  TicketGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Pool& pool,
              const Cutoff& cutoff, Publisher& publisher)
      : VoteGuard(context, roles, local, outbox), pool_(pool), cutoff_(cutoff), publisher_(publisher) {}

  void advance() override;

 private:
  void hold_every_key_back() override;
  std::string why_seats_are_held_back() const override;
  void draw(bool for_seats);

  const Pool& pool_;
  const Cutoff& cutoff_;
  Publisher& publisher_;
  bool has_drawn_for_the_needy_ = false;
  bool has_drawn_for_seats_ = false;
};

}  // namespace driftway
