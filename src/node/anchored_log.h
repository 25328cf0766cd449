// Whoever has the keys of an old committee can sign another log from there on, and it checks against the genesis. But
// each block names the one before it by its hash, so a recent committee vouches for all of them.
#pragma once

#include "log/term.h"
#include "roster/trusted_committee.h"

namespace driftway {

// Throws Invalid unless `statement`'s block is in the log of the trusted committee, and Error if the archive lacks what
// would show that. Nothing in the archive is trusted.
void check_against_checkpoint(const Network& network, const Archive& archive, const TrustedCommittee& trusted,
                              const Statement& statement);

}  // namespace driftway
