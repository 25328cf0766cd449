// An epoch that has been checked against its network's genesis, and recomputed.
#pragma once

#include "api/remote_archive.h"
#include "cli/auditors/commands.h"
#include "explain/epoch_accounts.h"
#include "node/epoch_export.h"
#include "roster/trusted_committee.h"

namespace driftway {

struct CheckedExport {
  std::shared_ptr<const Network> network;
  EpochExport exported;
  Outcome outcome;
};

// The epoch that `export` would write: from the node, or else from those that keep it.
CheckedExport checked_export(const Egress& egress, const LogOptions& options,
                             const std::shared_ptr<const Network>& network,
                             const std::optional<TrustedCommittee>& trusted = {});

// What `export` wrote, with no network. `checkpoint` is any file that a client starts from.
CheckedExport checked_file(const std::filesystem::path& file, const std::filesystem::path& checkpoint);

std::unique_ptr<const EpochAccounts> accounts_in(CheckedExport checked);  // Null if the epoch is incomplete.
Json explanation_in(CheckedExport checked, const std::string& name);      // As a node's, but with no history.

}  // namespace driftway
