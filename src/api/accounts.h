#pragma once

#include "api/route.h"
#include "explain/epoch_accounts.h"

namespace driftway {

// Throws HttpError if a stranger asks, and the epoch is too large for this machine. Returns its number of relays.
std::size_t require_room_to_judge(const Call& call, Epoch epoch);

// Whether the node is about to judge an epoch so large that no accounts should be held meanwhile.
bool needs_room_to_judge(const ApiSources& sources, const NodeView& view);

void drop_large_accounts(const Call& call);  // Before a route reads a whole epoch for another purpose.

AccountsShelf::Accounts accounts_of(const Call& call, Epoch epoch);  // Throws NotReady while they are made.

}  // namespace driftway
