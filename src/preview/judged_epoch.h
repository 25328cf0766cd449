#pragma once

#include "log/rules.h"
#include "log/verdict.h"

namespace driftway {

// What the rule was given for one complete epoch, and what it answered. The lists are in step with the roster.
struct JudgedEpoch {
  const Rules& rules;
  const AuditParameters& parameters;
  std::span<const Auditee> subjects;
  const Draw& draw;
  const Measurements& measurements;
  const Verdict& verdict;

  bool is_verified(std::uint32_t relay) const { return verdict.findings[relay].status == Status::kVerified; }
};

}  // namespace driftway
