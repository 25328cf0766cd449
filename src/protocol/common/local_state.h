#pragma once

#include <functional>
#include <map>

#include "client/table_update.h"
#include "log/gaps.h"
#include "protocol/common/key_watch.h"
#include "protocol/common/signing_rights.h"
#include "protocol/settings.h"
#include "roster/directory.h"

namespace driftway {

// The changes that are waiting for a block, by id, with the epoch in which this node first saw each.
using ChangeQueue = std::map<std::string, Epoch>;

// What a node carries from one epoch into the next.
struct LocalState {
  const NodeSettings settings;
  const Archive& archive;
  std::shared_ptr<const Directory> directory;
  Head head;
  std::function<Digest()> fresh_entropy;
  Gaps gaps;
  std::optional<RestartRecord> last_endorsed;
  SigningRights rights{archive, gaps, head};
  ChangeQueue waiting_changes;
  std::optional<SteadyTime> caught_up_at;
  Epoch caught_up_in;                        // The last time.
  std::set<Ticket> drawn_since_catching_up;  // In the first epochs.
  std::set<PublicKey> contested;             // The last block gave their tickets to another new store. See TicketGuard.
  KeyWatch key_watch;
  std::string incomplete_because;  // Of the last epoch, if this run sealed it.
  std::optional<std::uint32_t> last_pledged_percent;
  std::shared_ptr<const client::SealedTable> table;  // The last that TableFlood took.
  SteadyTime table_taken_at;
  std::pair<Epoch, Explain> explain_again;  // Of the last complete epoch that this run judged.
  std::size_t replaced_disks = 0;  // The keys whose tickets the last block gave to new stores, if this run sealed it.

  // Of the epoch whose seal opened `open`. Empty if none did, or if the node has skipped that one.
  template <typename Value>
  std::optional<Value> load_last(Table of, Epoch open) const {
    return gaps.opened_by(open).and_then([&](Epoch last) { return archive.load<Value>(of, last); });
  }

  bool serves_table_of(Epoch epoch) const { return table && table->epoch() == epoch; }
  Epoch floor() const { return last_endorsed ? last_endorsed->first_epoch() : Epoch{}; }
};

}  // namespace driftway
