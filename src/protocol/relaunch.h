// Starting again when a third of a committee is gone for good (docs/relaunch.md).
//
// A block is final only if a quorum voted to finalize it, and each of those seats had the block and its notarization on
// disk. So the honest stores of enough seats to meet every quorum hold any block that was finalized, and by the
// argument in consensus.h it is the one of their highest notarization.
#pragma once

#include "protocol/survivors.h"

namespace driftway {

struct Salvage {
  Epoch epoch;                       // The one in which the network stalled.
  WallTime closes_at;                // Of that epoch.
  std::size_t seats_heard = 0;       // Of its committee.
  std::optional<Bytes> kept;         // The encoding of that epoch's block, if one may have been finalized.
  std::optional<Digest> last_block;  // The kept one, or else the last sealed one, or else the genesis's predecessor.
  Roster roster;                     // As that block leaves it.
  FormerRelays former;               // Likewise.
  std::optional<Epoch> lost_from;    // If a loss was accepted: sealed epochs may be missing from this one on.
};

std::vector<Entry> entries_of(const Roster& roster);

// Throws Error if the folders do not rule out a later final block, or others show one, unless `options` accept its
// loss.
Salvage salvage(const std::shared_ptr<const Network>& network, std::span<const OldFolder> folders,
                const SalvageOptions& options = {});

// Removes the relays that cannot be founders, and returns the cause for each id. An older release may have enrolled
// entries that this one refuses.
std::map<std::string, std::string> remove_unfit(Salvage& salvaged, const Directory& directory);

// The block that a relaunch named, from a store with that open epoch and those blocks in its journal. One that stopped
// earlier lacks it, and so may a follower's if it was never decided.
template <typename AnyBlock>
std::optional<AnyBlock> find_last_block(const Archive& old, Epoch open, std::vector<AnyBlock> blocks,
                                        const Digest& hash) {
  for (const Epoch epoch : {open, open - std::min(open.value, 1U)}) {
    if (std::optional<AnyBlock> block = old.load<AnyBlock>(Table::kBlock, epoch)) blocks.push_back(std::move(*block));
  }
  const auto found = std::ranges::find(blocks, hash, [](const AnyBlock& block) { return block.header.hash(); });
  return found == blocks.end() ? std::nullopt : std::optional(std::move(*found));
}

// A new network that names the salvaged block as its predecessor. Its relays keep their standing.
Genesis relaunched(Genesis old, const Salvage& salvaged, const Digest& committee_seed, WallTime first_close);

}  // namespace driftway
