// Which claims light rules out, in times that followed no schedule.
//
// The rule rejects a claim only on the word of witnesses that a beacon drew, and such a study has none. So any witness
// counts here. But a pair that beats light shows only that one of its ends is misplaced, and real lists of probes have
// a few that are. A witness is therefore passed over if it beats light with as many verified hosts as accuse the claim.
#pragma once

#include "study/files.h"

namespace driftway {

// In each, `a` timed `b` faster than light could travel between their claims, and `b` reports no slower time itself.
std::vector<Pair> pairs_beating_light(const StudyRoster& roster, const Schedule& schedule, const Measurements& times);

// Those of the pairs that reject the claim of their `b`. Hosts from `first_trusted` on are taken on trust.
std::vector<Pair> contradictions_among(std::vector<Pair> pairs, std::span<const Finding> findings,
                                       std::size_t first_trusted);

// It keeps only where the host is.
Finding as_contradicted(const Finding& finding);

}  // namespace driftway
