// May this store sign for this key? Only if it holds the ticket that the log names (log/tickets.h).
//
// A store draws a ticket at random for one key and one epoch, and syncs it before it signs it. It votes for a key only
// while it holds the ticket that the epoch's state names.
//
// Safety. That state is final, and names one ticket for each seat. One store drew it, and records every vote cast under
// it. A new disk or a second node lacks it, a folder that may be a copy suspends it, and a store that may have lost
// votes erases it. So a seat never contradicts itself. spec/tickets.pml checks this.
//
// No message tells a destroyed disk from one that runs behind a partition, so only the operator can pass a ticket on to
// a store that did not draw it (`inherit`). The word is that each earlier store of the key has stopped for good, did so
// before the open epoch closed, and neither endorsed nor followed a restart since the last sealed epoch opened. Such a
// store has signed no list or vote in the open epoch or a later one, and its head and floor (epoch/promises.h) forbid
// nothing that the heir could still bring about. So the two are one store that has crashed. spec/restart.pml checks
// that.
#pragma once

#include "log/gaps.h"
#include "log/tickets.h"
#include "protocol/settings.h"

namespace driftway {

class Outbox;

// A ticket that the store holds, and a recent state that named it.
struct NamedTicket {
  Epoch state;
  PublicKey key;
  Ticket ticket;

  bool operator==(const NamedTicket&) const = default;
};

// The ticket of a store that lacks the named one begins as that does, unless the store has just lost it. So a third
// store's ticket can be told from a holder's or a loser's, even if that runs an older release.
Ticket echoing(Ticket named, Ticket random);
bool is_a_new_stores(const Context& context, const Part& ticket);

// Whether a report of the context's epoch shows that the store with its relay's ticket ran. An outside prober cannot
// pledge, and need not use the short form. A store whose report shows nothing renews its ticket instead.
bool dates_its_store(const Context& context, const Part& report);

// Nothing else reads or writes the store's tickets, Head::hosted or Head::quarantine.
class SigningRights {
 public:
  SigningRights(const Archive& archive, const Gaps& gaps, Head& head) : archive_(archive), gaps_(gaps), head_(head) {}
  SigningRights(const SigningRights&) = delete;
  SigningRights& operator=(const SigningRights&) = delete;

  const std::vector<PublicKey>& voting_keys() const { return head_.hosted.value(); }  // In the head's epoch. Sorted.
  bool may_vote_for(const PublicKey& key) const { return std::ranges::binary_search(voting_keys(), key); }
  // From version 5 on, it can tell for the open epoch and the two before it in the line: a restart may go back by one.
  std::set<PublicKey> keys_held_in(Epoch state) const;
  bool has_just_inherited() const { return inherited_in_ == head_.epoch; }

  // While the node is stopped. Each returns what to commit, with the head. See prepare_store and inherit_tickets.
  std::vector<Write> prepare(const Genesis& genesis, Origin origin, const Digest& entropy,
                             const std::optional<std::set<PublicKey>>& keys);
  std::vector<Write> inherit(const State& open, const std::set<PublicKey>& keys);

  void start(Outbox& outbox, const Context& open, const std::vector<HostedRelay>& relays);

  // The store has reported in that epoch, or was level before its close.
  void attend(Epoch epoch) { last_attended_ = std::max(last_attended_, epoch); }

  // In the commit that moves the head from `left` to `next`: by the seal of `block`, or without one by a skip.
  void leave(Outbox& outbox, const Context& left, const State& next, const Block* block);
  void enter(Outbox& outbox, const State& state);  // After that, and at each start. Forgets tickets of no more use.

  // The caller publishes them in the same step, which holds the step's messages back until both are on the disk.
  void hold(Outbox& outbox, const std::map<PublicKey, Ticket>& drawn);

  void suspend(Outbox& outbox, const std::set<PublicKey>& keys);  // Until the operator says that it is no copy.
  void erase(Outbox& outbox);

 private:
  void load();
  std::vector<Write> writes() const;
  void store(Outbox& outbox) const;
  std::map<PublicKey, Ticket> named_in(const State& state) const;
  std::vector<PublicKey> keys_that_hold(const std::map<PublicKey, Ticket>& named) const;
  void note_named(Outbox& outbox, const State& state, const std::map<PublicKey, Ticket>& named);
  void inherit_renewals(Outbox& outbox, const Context& left, const Block& block);
  std::set<PublicKey> outdated_keys(const Context& left, const State& next, const Block* block) const;

  const Archive& archive_;
  const Gaps& gaps_;
  Head& head_;
  HeldTickets tickets_;
  std::vector<NamedTicket> lately_named_;
  std::optional<Epoch> inherited_in_;
  Epoch last_attended_;
};

std::vector<NamedTicket> load_lately_named(const Archive& archive);

}  // namespace driftway
