// The word of seats to which this node has no link, as when they share no address family or neither accepts
// connections. Votes reach such seats through other nodes, so a quorum that can vote must also be able to answer.
//
// A call walks over a few links. Each node on the way answers for its own seats and passes it to the wanted seats that
// it has links to. Answers come back the same way, signed over the caller's nonce, so none can be forged or replayed.
//
// A node can also call its own seats. Only a twin answers: another process that would vote for the same seat.
#pragma once

#include <map>

#include "protocol/common/outbox.h"

namespace driftway {

class Peers;

class RollCall {
 public:
  RollCall(Outbox& outbox, Peers& peers) : outbox_(outbox), peers_(peers) {}

  void forget();  // A new epoch.

  // In every step in which the node waits for a quorum's word. Nothing is sent unless the wait lasts.
  void call();
  // Likewise for the seats to which it has links. Their Progress has no date, but an answer is younger than its call.
  void call_linked_seats();

  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void advance(const Progress& own);

  // Those that have answered a call which was made since `since`, and not long ago.
  Bitmap seats_that(const std::function<bool(const Progress&)>& holds, SteadyTime since) const;

  void votes_for(Bitmap seats) { voting_ = std::move(seats); }
  // This node has endorsed a restart. Its seats then answer as if they had decided the epoch, and so prove nobody
  // level.
  void doubt_the_epoch(bool doubts) { doubts_the_epoch_ = doubts; }
  void call_twins(const Bitmap& seats, const Digest& fresh_entropy);
  Bitmap take_twins() { return std::exchange(twins_, {}); }

 private:
  struct Route {
    std::optional<LinkId> back;  // Empty for this node's own call.
    Bitmap awaited;
    SteadyTime made_at;
  };
  struct Word {
    Progress progress;
    SteadyTime asked_at;
  };

  bool is_fresh(SteadyTime made_at) const;
  std::vector<LinkId> onward_links() const;
  void send_call(LinkId link, const Digest& nonce, const Bitmap& wanted, std::uint8_t steps);
  bool is_outsiders(LinkId caller, const CallSeats& call) const;
  bool must_wait(LinkId caller) const;
  void serve(LinkId link, CallSeats call, const Progress& own);
  void on_answer(const SeatAnswer& answer);

  Outbox& outbox_;
  Peers& peers_;
  std::map<LinkId, CallSeats> waiting_;  // The last call over each link.
  std::map<Digest, Route> routes_;       // By nonce.
  std::map<Seat, Word> heard_;
  Bitmap voting_;
  Bitmap twins_;
  bool doubts_the_epoch_ = false;
  bool is_needed_ = false;  // In this step.
  std::optional<SteadyTime> call_at_;
  std::size_t unlinked_ = 0;  // Seats, when a call was last due.
  SteadyTime answered_at_;
  int calls_put_off_ = 0;
  SteadyTime serve_at_;
  SteadyTime outsiders_turn_at_;
  SteadyTime call_linked_at_;
  std::map<LinkId, SteadyTime> serve_at_once_from_;
};

}  // namespace driftway
