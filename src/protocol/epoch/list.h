#pragma once

#include "protocol/common/local_state.h"
#include "protocol/common/pool.h"

namespace driftway {

// What a member says at the close: the reports and nonces that it holds, and the relays that its directory lists.
List make_list(const Context& context, const LocalState& local, const Pool& pool, WallTime now);

}  // namespace driftway
