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

// Likewise before a restart is taken. `committees` are those of its attempts.
void hold_to_checkpoint(const LocalState& local, const Genesis& genesis, const RestartRecord& valid,
                        std::span<const CommitteeKeys> committees);

// Throws Error if all that the node could go by is a committee so old that its keys may have leaked: that of its open
// epoch, with no recent checkpoint for that term, the one before or a later one.
void refuse_old_trust(const Genesis& genesis, const State& open, const std::optional<TrustedCommittee>& checkpoint,
                      WallTime now);

}  // namespace driftway
