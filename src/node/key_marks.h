// A store of the release before this one has no stamp (store/folder_stamp.h), whether it is the node's own or a backup
// of it. What tells them apart must lie outside the data folder: an empty file for each key, in `stamped/` beside the
// key's file, says that the key has run on a store with a stamp.
#pragma once

#include "config/config.h"
#include "store/sqlite_store.h"

namespace driftway {

Unstamped unstamped_store_of(const NodeConfig& config);

// Once the store has its stamp, and before the keys vote. Only warns if it cannot, since keys may be read-only.
void mark_keys_as_stamped(const NodeConfig& config);

}  // namespace driftway
