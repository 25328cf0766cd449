// The boundary of a node's logic. It does no I/O: it takes events and returns what to store and what to send, so the
// same code runs on sockets and in the simulator. It may read the store, which it is the only one to write.
#pragma once

#include <set>

#include "base/random.h"
#include "protocol/events.h"
#include "protocol/settings.h"
#include "protocol/view.h"

namespace driftway {

// Not thread-safe. `step` throws only if the node must stop, and never because of what a peer or client sent.
class Protocol {
 public:
  virtual ~Protocol() = default;
  virtual Effects step(Now now, Event event) = 0;  // The first event is a Tick.
  virtual NodeView view() const = 0;
};

// What to commit to an empty store, or to one that was restored or copied.
// kNew is the operator's word for `keys`, and for no key that is added later. Without them it is for those of the first
// start.
std::vector<Write> prepare_store(const Network& network, const Archive& archive, Origin origin, const Digest& entropy,
                                 const std::optional<std::set<PublicKey>>& keys = {});

// What to commit on the operator's word that the earlier stores of `keys` were lost before epoch `stalled` closed
// (common/signing_rights.h). Throws Error unless that is the store's open epoch, and its close is past.
std::vector<Write> inherit_tickets(const Network& network, const Archive& archive, const std::set<PublicKey>& keys,
                                   Epoch stalled, WallTime now);

// `archive` is a prepared store that outlives the node. `entropy` is secret, and fresh at each start. Tickets are drawn
// from `fresh_entropy`, since a clone of a running process would repeat whatever followed from a seed.
std::unique_ptr<Protocol> make_protocol(const std::shared_ptr<const Network>& network, NodeSettings settings,
                                        std::shared_ptr<const Directory> directory, const Archive& archive,
                                        const Digest& entropy, std::function<Digest()> fresh_entropy = system_entropy);

}  // namespace driftway
