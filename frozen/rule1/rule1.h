// Version 1 of the rules, where version 2 differs from it. Released epochs must recompute, so nothing here may change a
// result, not even a wrong one. It shares the schedule, the map, the rivals and the estimates with version 2.
// tests/vectors/version1.txt and tests/released pin the whole.
#pragma once

#include "frozen/rule1/constants.h"
#include "frozen/rule2/explanation.h"
#include "roster/committee.h"
#include "roster/former.h"
#include "roster/upgrade.h"

namespace driftway::rule1 {

Judgement judge(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                const Measurements& measurements, Epoch epoch);

Explainer explain(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                  const Measurements& measurements, Epoch epoch);

Committee draw_committee(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon);

Bitmap suspended_relays(const Roster& roster);

void remember(FormerRelays& former, const Relay& relay);

inline void expire_stated(Roster& /*roster*/, const Roster& /*before*/, Epoch /*epoch*/) {}

std::optional<Upgrade> upgrade_after(const std::optional<Upgrade>& pending, const Signals& signals);

}  // namespace driftway::rule1
