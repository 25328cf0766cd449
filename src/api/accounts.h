#pragma once

#include "api/route.h"
#include "explain/epoch_accounts.h"

namespace driftway {

// One is kept for the latest epoch, and one for whichever other was asked for last. Throws NotReady while it is made.
const EpochAccounts& accounts_of(const Call& call, Epoch epoch);

}  // namespace driftway
