// The part of a mesh that is most like a drawn schedule. The rule's fitted part knows only those, and takes no more
// than kMostPartners for a relay.
#pragma once

#include "log/assessment.h"

namespace driftway {

// What the rule is given.
struct JudgedPart {
  std::vector<std::uint32_t> rows;  // Each subject's place among the study's hosts, ascending.
  std::vector<Auditee> subjects;
  Draw draw;
  Measurements measurements;

  std::optional<RelayIndex> place_of(std::uint32_t row) const;
};

JudgedPart whole_of(std::vector<Auditee> hosts, Draw draw, Measurements times);

// Hosts that nobody timed are left out, and `draw` pairs the rest. Where such a pair was not measured, the nearest
// partner that was stands in. The pairs of `wanted` come first, and a sparse mesh keeps all of its own.
JudgedPart drawn_part_of(std::span<const Auditee> hosts, const Schedule& mesh, const Measurements& times,
                         const std::function<Draw(std::span<const Auditee>)>& draw, std::span<const Pair> wanted);

}  // namespace driftway
