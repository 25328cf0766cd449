#pragma once

#include "log/context.h"
#include "log/earlier_logs.h"
#include "protocol/sync/predecessor.h"

namespace driftway {

// The ending of an old log, which is its genesis and last block. Empty if the store lacks that block.
std::optional<Predecessor> predecessor_in(const Archive& old, const Network& network, const Digest& last_block);

// After this, a folder that lacks the ending can be inherited. Throws Invalid unless `network` continues it.
void inherit_ending(Store& store, const Network& network, ByteView ending);

// Copies into a node's store what its folder from before a relaunch holds whole, with what that had inherited itself,
// and returns the number of epochs. It may be repeated. Throws Error unless `network` continues `old_network`,
// directly or through logs that the store has.
std::size_t inherit(Store& store, const Network& network, const Archive& old, const Network& old_network);

// After `inherit`. Throws Error if the old folder shows a final block that the relaunch left out, since the folders
// that it was made from cannot prove that there is none.
void check_nothing_is_left_behind(const Archive& store, const Network& network, const Archive& old,
                                  const Network& old_network);

struct StartOfHead {  // In every format.
  NetworkId network;
  Epoch epoch;
  std::optional<Epoch> last_complete;
};
StartOfHead start_of_head(const Archive& archive);

// The generation under which the archive keeps the log of `earlier`, if it does.
std::optional<Generation> find_earlier_log(const Archive& archive, const NetworkId& earlier);

}  // namespace driftway
