// Every number that the rule chooses, with its reason. journal/rule-3.md has what each part gains.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "frozen/locate/rivals.h"

namespace driftway::rule3 {

// Shares, weights and charges are in thousandths, distances in kilometres, and times in RoundTrip::kUnit.
using Share = std::int64_t;
using scoring::kWhole;
using scoring::Ticks;
inline constexpr Ticks kMs = 50;
inline constexpr std::uint16_t kVoice = scoring::Rivals::kFullVoice;

constexpr Share share_of(std::int64_t some, std::int64_t all) { return all == 0 ? 0 : kWhole * some / all; }
constexpr Share times(std::int64_t value, Share share) { return value * share / kWhole; }
constexpr Share ramp(std::int64_t value, std::int64_t full) {
  return std::clamp<Share>(share_of(value, full), 0, kWhole);
}

// The promise.
inline constexpr Share kColluders = 150;
inline constexpr std::int32_t kFalseKm = scoring::kFalse.value;

// Distances.
inline constexpr std::int32_t kTownKm = 50;    // Within it, two hosts are a millisecond or two apart.
inline constexpr std::int32_t kNextKm = 100;   // Honest claims can be this far off, and name the next town.
inline constexpr std::int32_t kNearKm = 300;   // Within it, a typical route still beats the best one from kFalseKm.
inline constexpr std::int32_t kReachKm = 700;  // Within it, a good route does.
inline constexpr std::int32_t kRegionKm = scoring::kRegion.value;

// The schedule. The last ring is the rest of the world.
inline constexpr std::array kRingEndsKm = {100, 300, 600, 1200, 2500};
inline constexpr std::array<std::size_t, 6> kPanelPicks = {11, 7, 6, 5, 3, 5};
inline constexpr std::array<std::size_t, 6> kExtraPicks = {4, 3, 2, 1, 0, 0};  // For a relay in doubt.
inline constexpr std::array kStrangers = {8, 5};  // Of a newcomer, whom nobody picks in turn, and of a witness.
inline constexpr std::int32_t kJurors = 17;
inline constexpr Share kJuryPool = 400;        // Of the witnesses. The colluders can be three eighths of it.
inline constexpr std::int32_t kRotation = 12;  // A kept pair's mean life in epochs.

// Times.
inline constexpr Ticks kSlowestLine = 15 * kMs;  // A slower access line cannot be told from kFalseKm of fibre.
inline constexpr Ticks kShift = 175;             // 3.5 ms: more than an hour's queues add to a least round trip.
inline constexpr Ticks kRift = 45 * kMs;         // Two providers of one town are seldom farther apart.
inline constexpr Ticks kSteadying = 10 * kMs;    // Added to both sides of a ratio, so that short routes are not noisy.
inline constexpr Share kSlack = 1200;            // A usual host is this much slower than the fastest curve.

// Shares of a relay's pairs or of its vote. The colluders can forge kColluders of either.
inline constexpr Share kBar = 200;      // Of the vote, for a witness. Anybody else needs twice as much.
inline constexpr Share kQuick = 250;    // Quick pairs, to join a cohort or to satisfy a jury.
inline constexpr Share kShifted = 270;  // Slower pairs, to have moved. New routes make some too.
inline constexpr Share kFaint = 333;    // The weight of weak word: a stray's, the next town's, or a compatriot's proof.

// Numbers of relays or of pairs.
inline constexpr std::int32_t kChance = 3;  // So many of a town can be slow or down by chance.
inline constexpr std::int32_t kFew = 10;    // Fewer show no rate.
inline constexpr std::int32_t kLargeTown = 200;

// A group of m relays may have kBase + kRoot √m against it, and kScatter times the middle town's rate above kLeastRate.
inline constexpr Share kBase = 600;
inline constexpr Share kRoot = 100;  // So five honest witnesses hold a town against 1,350.
inline constexpr Share kScatter = 3000;
inline constexpr Share kLeastRate = 10;  // Of slow pairs or of dissenters. Any town has so many.

// The charge. 1 refuses a cohort.
inline constexpr Share kEven = 1400;       // For dissent, if other towns find both parties alike,
inline constexpr Share kLag = 200;         // and 1 more if they find the accused this much later.
inline constexpr Share kDoubt = 450;       // For a refusal last time, or for being a crowd.
inline constexpr Share kShy = 90;          // Of a region's probes: each time that so many more get no answer adds 1.
inline constexpr Share kProof = 60;        // Of other towns' vote: takes off 1,
inline constexpr Share kMostProof = 3000;  // up to this.
inline constexpr Share kCrowd = 30;  // Of the roster. Few unproven places have so many, nor all late ones together.

// The odds against a witness of some town objecting by chance.
inline constexpr std::int64_t kObjectionOdds = 32;

// The odds against which a proof may fail, for one relay in one epoch.
inline constexpr std::int64_t kProofOdds = 2000;
inline constexpr std::int64_t kRejectionOdds = 10'000;

// Standing.
inline constexpr std::int32_t kProbation = 3;  // Verified epochs in a row before a newcomer is a witness.
inline constexpr std::int32_t kGrowth = 16;    // A town gains one witness an epoch, and one for each this many.
inline constexpr std::int32_t kMemory = 24;    // Epochs for which a past outlasts a move, a refusal or an absence.

}  // namespace driftway::rule3
