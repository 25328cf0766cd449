// VerLoc (Kohls and Diaz, USENIX Security 2022), as the baseline that the audit's rule is compared with.
//
// Written from a description of the method, and given our latency model in place of its curve for Europe.
// It has no memory, and it may use floating point.
#pragma once

#include "audit/finding.h"
#include "audit/schedule.h"
#include "base/hash.h"
#include "geo/latency_model.h"

namespace driftway::verloc {

inline constexpr std::size_t kReferencesPicked = 50;
inline constexpr double kPublishedThreshold = 0.2;

// Each relay picks its references uniformly, and is also timed by those who picked it.
Schedule draw_references(std::size_t relays, const Digest& beacon);

// By relay. `score_percent` is the confidence, and a claim is verified if that reaches `threshold`.
// `countries` holds the one best zone, or nothing if no place fits. There is no radius.
std::vector<Finding> verify(const LatencyModel& model, std::span<const Claim> claims, const Schedule& schedule,
                            const Measurements& measurements, double threshold = kPublishedThreshold);

}  // namespace driftway::verloc
