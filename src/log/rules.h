#pragma once

#include <functional>
#include <vector>

#include "log/assessment.h"
#include "log/table.h"
#include "roster/change.h"
#include "roster/committee.h"
#include "roster/upgrade.h"

namespace driftway {

// One version of the rules. A released version never changes, so old epochs always recompute. Whatever else goes into
// a seal (outcome.cc) is the same in every version: to change a part of it, make that a member here.
struct Rules {
  std::function<decltype(draw_partners)> draw_schedule;
  std::function<decltype(assess)> judge;
  Explain explain;  // May be empty: no verdict depends on it.
  decltype(&driftway::draw_committee) draw_committee = driftway::draw_committee;  // Up to version 4.
  bool draws_for_new_rules = true;  // They then start only with a term, and draw_committee_that_knows seats it.
  ChangeRules changes{};
  decltype(&driftway::expire_stated) expire_stated = driftway::expire_stated;
  decltype(&driftway::upgrade_after) upgrade_after = driftway::upgrade_after;
  bool has_tickets = true;               // From version 3 on. No later one may turn it off: see journal/tickets.md.
  bool ignores_replaced_relays = false;  // From version 4 on: see Context::replaced.
  bool has_short_tags =
      false;  // Only version 3 names a change by 8 bytes, among which its sender can find a collision.
  // From version 5 on: the name of the rule's weights, which each state records. A refit is the next version, with the
  // same code and another file. So it takes the usual notice, and the log can name only what a release ships.
  Digest weights{};
};

// Nodes run no version before this one. Those are *retired*: only driftway-audit-past links them, from frozen/.
inline constexpr RuleVersion kOldestRules{4};
inline constexpr std::string_view kHowToReachOldestRules =
    "this release runs none before version 4. Run release 0.4.0 until `status` shows version 4, and then upgrade";

// The versions that a program knows, from 1 up. Those that it lacks have no `judge`.
struct RuleBook {
  std::vector<Rules> versions;

  static RuleBook released();
  RuleVersion newest() const { return {static_cast<std::uint16_t>(versions.size())}; }
  const Rules* find(RuleVersion version) const {
    return version <= newest() && versions.at(version.value - 1).judge ? &versions[version.value - 1] : nullptr;
  }

  // What `released` begins with. Only a program's main may set it. An initializer here would link rules into
  // every client.
  static inline std::vector<Rules> retired;
};

}  // namespace driftway
