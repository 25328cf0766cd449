#pragma once

#include "log/inclusion.h"
#include "protocol/common/local_state.h"
#include "protocol/epoch/publisher.h"

namespace driftway {

// A node asks, epoch after epoch, for whatever would make the roster match its settings, and queues what others ask.
class RosterChanges {
 public:
  RosterChanges(const Context& context, LocalState& local, Outbox& outbox, Pool& pool, Publisher& publisher);

  void publish_requests();  // Those that are not in the pool yet.

  // Whether the node passes the change on and lists it. Another node's directory may differ, so refusal is no fault.
  bool backs(const Part& change) const;

  // Peers offer a change only once, so one that the node does not back is kept, unchecked, in case that changes.
  void set_aside(LinkId link, bool is_guest, const Part& change);
  void take_up(const std::function<bool(const Part&)>& is_backed);  // Moves those that are valid into the pool.

  Bitmap name_in(List& list) const;  // This member's list. Returns the slots of the changes that it then vouches for.

  // These three are for versions 1 and 2 of the rules, under which a leader picks the changes.
  std::vector<Part> oldest_permitted(const Inclusion& inclusion) const;
  // The changes that the pool has by then are timely: gossip brings them to every leader.
  void note_timely_by(SteadyTime time);
  // Whether the valid block lacks a timely change that its lists permit, though it has room or holds a younger one.
  bool is_unfair(const Block& block) const;

  std::map<PublicKey, std::string> describe_leaving() const;  // See NodeView::leaving.

  // Carries the places of those that the final block left waiting into the next epoch.
  void carry_over(const Body& final_body);

 private:
  std::vector<const Part*> queued() const;  // The pool's changes, those that have waited longest first.
  Bitmap relays_to_name(const Bitmap& backed) const;
  Bitmap joins_to_name(const Bitmap& backed) const;
  std::vector<Digest> listings_to_name() const;
  std::string reason_to_keep(const HostedRelay& leaving) const;
  Epoch waiting_since(const std::string& id) const;
  const SecretKey* predecessor_of(const Description& relay) const;
  bool has_successor(const HostedRelay& old) const;

  const Context& context_;
  LocalState& local_;
  Outbox& outbox_;
  Pool& pool_;
  Publisher& publisher_;
  const SteadyTime opened_at_;
  std::map<LinkId, std::vector<Part>> set_aside_;
  std::optional<Bitmap> timely_;
  CommitteeKeys outgoing_;  // In a term's first epoch, those of the last term.
};

}  // namespace driftway
