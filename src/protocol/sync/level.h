// Whether the node is level with the network, and so may call its last verdict the latest.
//
// It *seems* level while half of the committee has lately said that its open epoch is not sealed. A node without a seat
// has no links to the committee, so it also takes the word of its draws. That word has no date, and colluders or an
// unlucky sample can make it wrong. So it holds only until the close, before which there can be no seal, and then for
// under a minute while the epoch is sealed. It never holds across a time in which the node did not run.
//
// After that the node needs *proof*: answers to its own calls from so many seats that have yet to decide the epoch,
// that the others are no quorum even with every colluder. With colluders in f seats that takes a quorum, so only the
// nodes of a small network stay level through a stall. From version 5 on, no proof counts while the node lacks the
// epoch's pledges or has endorsed a restart. After half an epoch, the others must also be too few to restart the log.
//
// A store that lacks a seat's ticket cannot speak for it, since the seat may be sealing epochs on another machine. Its
// word still lets a node take part in the epoch, or a log that has lost most tickets could not say why it waits.
#pragma once

#include "protocol/epoch/open_epoch.h"

namespace driftway {

class Level {
 public:
  Level(const LocalState& local, Outbox& outbox, Peers& peers) : local_(local), outbox_(outbox), peers_(peers) {}

  void on_wake();   // After a start or a long absence.
  void on_stall();  // After any.
  void on_new_epoch();
  void on_word() { has_news_ = true; }  // A peer or a seat has said how far it is.
  void withdraw();                      // Until peers say so again.

  void advance(const OpenEpoch& open);

  bool holds() const { return outbox_.now.steady < std::max(heard_until_, open_until_); }
  bool allows_taking_part() const { return outbox_.now.steady < takes_part_until_ || holds(); }
  bool peers_agree() const { return peers_agree({awake_since_}, no_further()); }  // By what they say now.

 private:
  Peers::Claim no_further() const;
  Peers::Claim vouches() const;
  std::size_t remembering_seats() const;
  bool heeds_draws() const;
  bool seats_agree(const Lately& lately, const Peers::Claim& counts) const;
  bool peers_say(Lately lately, const Peers::Claim& as_seats, const Peers::Claim& as_draws, Among among) const;
  bool peers_agree(const Lately& lately, const Peers::Claim& as_seats, Among among = Among::kOwnFamilies) const {
    return peers_say(lately, as_seats, vouches(), among);
  }
  bool most_have_it_open(const Lately& lately) const;
  bool is_before_close(const OpenEpoch& open, const Lately& lately) const;
  std::size_t seats_for_a_proof(const OpenEpoch& open, const Lately& lately) const;
  bool has_proof(Stage own, SteadyTime since, std::size_t needed) const;
  Milliseconds usual_age() const { return 3 * outbox_.timeouts.heartbeat / 2; }  // Of a peer's last word, at most.
  Milliseconds lease() const { return outbox_.timeouts.silence - usual_age(); }

  const LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  SteadyTime awake_since_;
  SteadyTime stall_ended_;
  SteadyTime entered_at_;
  bool entered_on_time_ = false;  // Then the steady clock bounds the close, however slow the wall clock is.
  bool has_heard_of_epoch_ = false;
  SteadyTime heard_until_;
  SteadyTime open_until_;
  bool seems_level_ = false;  // Both are as of the last look.
  bool seeks_proof_ = false;
  SteadyTime needs_proof_from_;
  SteadyTime takes_part_until_;
  bool has_news_ = false;
  SteadyTime look_at_;
};

}  // namespace driftway
