#pragma once

#include "explain/epoch_accounts.h"
#include "http/json.h"

namespace driftway {

// A node's cause for not judging an epoch again. `explain` knows it by these words.
inline constexpr std::string_view kOfRetiredRules =
    "nodes no longer have that epoch's rules. The commands `explain`, `recompute` and `history round-trips` do";

inline constexpr std::uint32_t kExplainedEpochs = 48;
inline Epoch history_from(Epoch last) { return last - std::min(last.value, kExplainedEpochs - 1); }

// Why the relay with that id or address got its finding. `accounts` is null if the epoch is incomplete.
Json explanation_json(const LatencyModel& model, const Statement& statement, const EpochAccounts* accounts,
                      const std::string& name, const std::function<void(Account&)>& add_past);

}  // namespace driftway
