#pragma once

#include "log/inclusion.h"
#include "protocol/common/local_state.h"
#include "protocol/epoch/join_turns.h"
#include "protocol/epoch/publisher.h"

namespace driftway {

// A node asks, epoch after epoch, for whatever would make the roster match its settings, and queues what others ask.
class RosterChanges {
 public:
  RosterChanges(const Context& context, LocalState& local, Outbox& outbox, Pool& pool, Publisher& publisher);

  void publish_requests();  // Those that are not in the pool yet.
  bool has_more_to_request() { return join_turns_.needs_another_round(); }

  // Whether the node passes the change on and lists it. Another node's directory may differ, so refusal is no fault.
  bool backs(const Part& change) const;

  // Keeps a few that the node does not back, unchecked, in case its directory or the lists come to.
  void set_aside(LinkId link, bool is_guest, const Part& change);
  void take_up(const std::function<bool(const Part&)>& is_backed);  // Moves those that are valid into the pool.

  // In this member's list. Returns the slots of the changes that it then vouches for.
  Bitmap name_in(List& list) const;

  // The relays that the directory has at one of their addresses, and that wait only for room in a block to give up or
  // replace the other. They count as listed: a provider's outage can queue more of them than many blocks hold.
  // A request in one of the `named` slots has room, and counts only if the block takes it.
  Bitmap relays_queued_for_one_address(const Bitmap& named) const;

  std::map<PublicKey, std::string> describe_leaving() const;  // See NodeView::leaving.

  // Carries the places of those that the final block left waiting into the next epoch.
  void carry_over(const Body& final_body);

 private:
  std::vector<const Part*> queued() const;  // The pool's changes, those that have waited longest first.
  Epoch waiting_since(const std::string& id) const;
  Bitmap relays_to_name(const Bitmap& backed) const;
  Bitmap joins_to_name(const Bitmap& backed) const;
  std::string reason_to_keep(const HostedRelay& leaving) const;
  const SecretKey* predecessor_of(const HostedRelay& staying) const;
  bool has_successor(const HostedRelay& old) const;

  const Context& context_;
  LocalState& local_;
  Outbox& outbox_;
  Pool& pool_;
  Publisher& publisher_;
  const SteadyTime opened_at_;
  JoinTurns join_turns_{context_, outbox_};
  std::map<LinkId, std::vector<Part>> set_aside_;
  CommitteeKeys outgoing_;  // In a term's first epoch, those of the last term.
};

}  // namespace driftway
