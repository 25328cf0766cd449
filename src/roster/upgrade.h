// When a network moves to the next version of the rules (docs/protocol.md#rule-versions).
#pragma once

#include <optional>

#include "base/numbers.h"

namespace driftway {

using RuleVersion = Number<struct RuleVersionTag, std::uint16_t>;
inline constexpr RuleVersion kNewestRules{6};
inline constexpr RuleVersion kFirstRulesWithAttendance{5};
inline constexpr RuleVersion kFirstRulesWithIpv6Alone{6};  // See RoundTrip::over_ipv6_only.

struct Upgrade {
  RuleVersion version;
  Epoch starts;
};

// What one block says of the next version.
struct Signals {
  Epoch next_epoch;
  Upgrade proposed;  // If the notice were to begin with this block.
  bool complete = false;
  std::size_t enrolled = 0;
  std::size_t reports = 0;
  std::size_t ready = 0;         // The reports whose nodes know the next version.
  bool quorum_is_ready = false;  // Those reports' relays hold a quorum of the next epoch's seats.
  std::uint32_t term_epochs = 1;
  bool may_start = false;  // The next epoch's committee is drawn for it, and the rules find that safe.
};

// The upgrade that is pending after the block. It takes effect if it starts with the next epoch.
std::optional<Upgrade> upgrade_after(const std::optional<Upgrade>& pending, const Signals& signals);

}  // namespace driftway
