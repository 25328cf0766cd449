// Which claims light rules out, in times that followed no schedule.
//
// The rule rejects a claim only on the word of witnesses that a beacon drew, and such a study has none. So any witness
// counts here. But a pair that beats light shows only that one of its ends is misplaced, and real lists of probes have
// a few that are. A witness is therefore passed over if it beats light with as many verified hosts as accuse the claim.
// So is one that is *outvoted*: one of a few accusers, whose time cannot be true beside those of more witnesses than
// accuse. Small lies are verified too, so a host counts against a trusted witness only where that one is outvoted.
#pragma once

#include "study/files.h"

namespace driftway {

// A witness's time to the host in question.
struct PlacedPing {
  Position from;
  Microseconds time;
};

// How many of `others` cannot have reached the same place as `ping`, since light would not cover the way.
std::size_t conflicts_of(const PlacedPing& ping, std::span<const PlacedPing> others);

// So many of a host's witnesses may be misplaced. One in forty of RIPE Atlas's anchors is suspected of that.
constexpr std::size_t most_misplaced(std::size_t witnesses) { return 2 + witnesses / 30; }

// In each, `a` timed `b` faster than light could travel between their claims, and `b` reports no slower time itself.
std::vector<Pair> pairs_beating_light(const StudyRoster& roster, const Schedule& schedule, const Measurements& times);

// Those of the pairs that reject the claim of their `b`. Hosts from `first_trusted` on are taken on trust.
std::vector<Pair> contradictions_among(std::vector<Pair> pairs, std::span<const Finding> findings,
                                       std::size_t first_trusted, const StudyRoster& roster, const Schedule& schedule,
                                       const Measurements& times);

// It keeps only where the host is.
Finding as_contradicted(const Finding& finding);

}  // namespace driftway
