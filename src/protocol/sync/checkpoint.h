// Holds a node to the committee that its operator names as a checkpoint, if any.
#pragma once

#include "protocol/common/local_state.h"
#include "protocol/common/outbox.h"

namespace driftway {

// Until it has, the node takes no log for current.
bool has_passed_checkpoint(const LocalState& local);

// On entering an epoch. Throws Error if the log has another committee at the checkpoint. Once a term, it tells the
// operator of a newer checkpoint.
void hold_to_checkpoint(const LocalState& local, const Context& context, Outbox& outbox);

// Throws Error if all that the node could go by is a committee so old that its keys may have leaked: that of its open
// epoch, with no recent checkpoint for that term, the one before or a later one.
void refuse_old_trust(const Genesis& genesis, const State& open, const std::optional<TrustedCommittee>& checkpoint,
                      WallTime now);

// Throws Error if the checkpoint's epoch cannot have begun, as after a relaunch. The node would wait for it.
void check_checkpoint_is_due(const Genesis& genesis, const std::optional<TrustedCommittee>& checkpoint, WallTime now);

}  // namespace driftway
