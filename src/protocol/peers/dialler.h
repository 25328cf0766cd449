#pragma once

#include <set>

#include "protocol/common/outbox.h"

namespace driftway {

// The endpoints at which one node may answer, with those of the preferred address family first.
using Contact = std::vector<Endpoint>;

// Dials endpoints, and waits longer after each failure.
class Dialler {
 public:
  explicit Dialler(Outbox& outbox) : outbox_(outbox) {}

  void reach(const Endpoint& endpoint);  // Unless a dial is under way, or the last failure is too recent.
  void on_opened(const Endpoint& endpoint) { attempts_[endpoint].dialling = false; }
  void on_working(const Endpoint& endpoint);  // The far end has finished its handshake.
  void on_lost(const Endpoint& endpoint);     // The dial failed, or the link closed.
  // After `on_lost`: the far end closed a working link. If it did so at once it has no room, and it will have no more
  // until places are drawn again.
  void on_closed_by_peer(const Endpoint& endpoint, Milliseconds lasted);
  void forget_refusals();  // A new epoch.
  // A crash or a faulty line looks like a refusal. So only a node that can do without a link waits long after one.
  void set_in_need(bool is_in_need) { is_in_need_ = is_in_need; }
  void forget_all_but(const std::set<Endpoint>& wanted);

  // Those of the preferred family, and the others too while none of those answers. Routes come late, go, or lead
  // nowhere, so only a link shows that a family works.
  std::span<const Endpoint> worth_trying(const Contact& contact) const;
  bool is_failing(const Contact& contact) const;  // At every endpoint.

 private:
  struct Attempts {
    bool dialling = false;
    int failures = 0;
    SteadyTime not_before;
    int refusals = 0;  // In a row.
    SteadyTime refused_at;
    SteadyTime refused_until;
    std::optional<SteadyTime> unanswered_since;
  };

  SteadyTime after_about(Milliseconds wait);
  const Attempts& attempts_at(const Endpoint& endpoint) const;

  Outbox& outbox_;
  std::map<Endpoint, Attempts> attempts_;
  bool is_in_need_ = false;
};

}  // namespace driftway
