// Every number that the rule chooses, with its reason. journal/rule-3.md has what each part gains.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "audit/rivals.h"

namespace driftway::rule3 {

// Units. Shares, weights and charges are in thousandths, distances in kilometres, and times in RoundTrip::kUnit.
using Share = std::int64_t;
using scoring::kWhole;
using scoring::Ticks;
inline constexpr Ticks kMs = 50;

constexpr Share share_of(std::int64_t some, std::int64_t all) { return all == 0 ? 0 : kWhole * some / all; }
constexpr Share ramp(std::int64_t value, std::int64_t full) {
  return std::clamp<Share>(share_of(value, full), 0, kWhole);
}

// The promise.
inline constexpr Share kColluders = 150;
inline constexpr std::int32_t kFalseKm = 1000;

// Distances.
inline constexpr std::int32_t kTownKm = 50;
inline constexpr std::int32_t kNextKm = 100;
inline constexpr std::int32_t kNearKm = 300;
inline constexpr std::int32_t kRegionKm = scoring::kRegion.value;

// The schedule.
inline constexpr std::array kRingEndsKm = {100, 300, 600, 1200, 2500};
inline constexpr std::array<std::size_t, 6> kPanelPicks = {11, 7, 6, 5, 3, 2};
inline constexpr std::array<std::size_t, 6> kExtraPicks = {4, 4, 3, 2, 0, 0};
inline constexpr std::int32_t kStrangers = 5;
inline constexpr std::int32_t kJurors = 17;
inline constexpr Share kJuryPool = 400;
inline constexpr std::int32_t kJuryKm = 700;
inline constexpr std::int32_t kRotation = 8;

inline constexpr Ticks kSlowestLine = 15 * kMs;
inline constexpr Ticks kShift = 175;
inline constexpr Share kShifted = 270;
inline constexpr Share kSector = 550;
inline constexpr Share kUsualHost = 1250;
inline constexpr Share kReturn = 600;
inline constexpr Share kStayers = 80;
inline constexpr std::int32_t kFaultKm = 700;

inline constexpr Share kQuick = 250;
inline constexpr Share kAnchor = 170;

inline constexpr Share kBase = 600;
inline constexpr Share kRoot = 100;
inline constexpr Share kScatter = 1700;
inline constexpr std::int32_t kRemote = 200;
inline constexpr Share kMostDissent = 1800;
inline constexpr Share kShallow = 300;
inline constexpr Ticks kRift = 40 * kMs;
inline constexpr Share kLag = 450;
inline constexpr Share kNews = 1500;
inline constexpr Share kLate = 1500;
inline constexpr Share kLateFactor = 2600;
inline constexpr Ticks kLateExtra = 20 * kMs;
inline constexpr Share kEarly = 6000;
inline constexpr Share kLonely = 450;
inline constexpr Share kCrowd = 15;
inline constexpr Share kAlarmFrom = 60;
inline constexpr Share kAlarmRange = 40;
inline constexpr Share kAlarm = 5000;
inline constexpr Share kOddCap = 7;
inline constexpr Share kOddFull = 500;
inline constexpr Share kMovedCharge = 1200;
inline constexpr Share kProof = 110;
inline constexpr Share kMostProof = 3000;
inline constexpr Share kSound = 900;
inline constexpr Share kSticky = 400;
inline constexpr Share kCeiling = 250;
inline constexpr Share kDomestic = 300;

inline constexpr Share kBar = 200;
inline constexpr Share kNewBar = 400;
inline constexpr Share kMovedBar = 300;
inline constexpr Share kCalm = 30;
inline constexpr Share kSlack = 1200;

inline constexpr Share kRiftShare = 200;
inline constexpr Share kObjBase = 1400;
inline constexpr Share kObjRoot = 180;
inline constexpr Share kObjShallow = 100;
inline constexpr Share kLater = 600;
inline constexpr Share kAlone = 1500;
inline constexpr Share kOwnSlow = 333;
inline constexpr Share kObjScatter = 2000;
inline constexpr Share kNewProof = 250;
inline constexpr std::int32_t kObjKm = 50;
inline constexpr Ticks kObjRift = 45 * kMs;
inline constexpr Share kSteadyNews = 700;
inline constexpr Share kObjFloor = 50;
inline constexpr Share kMovedVoice = 2000;
inline constexpr Share kOwnProof = 150;
inline constexpr Ticks kGrace = 3 * kMs;
inline constexpr std::int32_t kClear = 3;

inline constexpr std::int64_t kProofOdds = 100;
inline constexpr std::int64_t kRejectionOdds = 2000;

inline constexpr std::int32_t kLocate = 1;
inline constexpr std::int32_t kProbation = 3;
inline constexpr std::int32_t kGrowth = 16;
inline constexpr std::int32_t kMemory = 24;

}  // namespace driftway::rule3
