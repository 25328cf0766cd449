// Gets a fresh checkpoint. An old committee's keys may have leaked, so its handovers alone never make one.
#pragma once

#include "client/client.h"
#include "client/hedging.h"

namespace driftway::client {

struct Tenure {
  Digest committee;  // Its id.
  WallTime until;    // The last time at which it is shown in office.
};

// Where one node's handovers lead.
struct Shown {
  Url node;
  std::string failure;        // If it is not empty, only the next means anything.
  bool blames_clock = false;  // Its latest seal is from after the time here.
  Checkpoint current;
  Epoch latest;                        // Whose seal dates that one.
  std::optional<Checkpoint> outgoing;  // The earliest before it that clients may still need.
  std::optional<Checkpoint> passed;    // The last before those two.
  std::vector<Tenure> succession;      // Of the committees whose seals it has shown, up to the current one.
  std::vector<Sender> senders;         // Of its files.

  const Tenure* tenure_of(const Digest& committee) const;  // Null if it has not shown that one.
};

// One node of several that may be done without gets only a bounded turn, and no time to catch up with its peers.
enum class Need : std::uint8_t { kThisNode, kMostNodes };

// Years of handovers need checking only once. So if any of the `earlier` has led from `start`, the node is first asked
// to go on from the last committee that that one passed. Those that it then leads to are its own word all the same.
void ask_for_checkpoint(Errands& errands, const Url& node, const Checkpoint& start, std::span<const Shown> earlier,
                        WallTime now, Need need, std::function<void(Shown)> then);

// Throws Error unless all show one committee. While a verdict of an earlier one is valid, the checkpoint names that, so
// clients can keep it.
Checkpoint agreed_by(std::span<const Shown> all);

// Renews a checkpoint that is too old from the client's pins, and then calls `then` with whose word it took.
// Throws a Failure, now or out of the errands, if that cannot be done. `client` must outlive those.
void renew_by_pins(Errands& errands, Client& client, WallTime now, std::function<void(const std::string&)> then);

}  // namespace driftway::client
