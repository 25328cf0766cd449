// A study in which some hosts' places are taken on trust, and only those hosts are witnesses.
//
// The rule trusts nobody, so it is shown a roster in which it has no cause to doubt them. Their times with each other
// are left out. Instead each finds a made-up neighbour quick, and one in a town nearby. The hosts to be judged are
// newcomers. A host that is both appears twice, and so is judged by all the others.
//
// Nor does the rule let one witness place a host against many far ones, whom a straight cable can all mislead. So where
// a host has only one witness near it, the made-up neighbour repeats that one's time.
#pragma once

#include <set>

#include "study/files.h"

namespace driftway {

struct TrustedStudy {
  StudyRoster roster;           // Those to be judged, sorted by id, and then each witness and its neighbour.
  std::vector<bool> has_claim;  // For each to be judged. One without is put where its quickest witness is.
  std::vector<LatencySample> samples;
  std::set<std::uint32_t> anycast;  // Those without a claim that answer from several places.
};

// With no `targets`, it judges every host that a trusted one timed.
TrustedStudy read_trusted_study(const StudyRoster& trusted, const StudyRoster& targets,
                                std::span<const std::filesystem::path> round_trips, const LatencyModel& model,
                                const Notice& notice);

// The rule names no countries on one town's word, since that town may lie. Here they are those that its circle touches.
Finding with_countries(Finding finding);

}  // namespace driftway
