#pragma once

#include "api/remote_archive.h"
#include "cli/auditors/commands.h"
#include "node/epoch_export.h"
#include "roster/trusted_committee.h"

namespace driftway {

// The epoch that `export` would write: from the node, or else from those that keep it, and checked against genesis.
EpochExport checked_export(const Egress& egress, const LogOptions& options,
                           const std::shared_ptr<const Network>& network,
                           const std::optional<TrustedCommittee>& trusted = {});

}  // namespace driftway
