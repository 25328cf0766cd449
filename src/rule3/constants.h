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
inline constexpr std::array<std::size_t, 6> kPanelPicks = {11, 7, 6, 5, 3, 5};
inline constexpr std::array<std::size_t, 6> kExtraPicks = {4, 3, 2, 1, 0, 0};
inline constexpr std::int32_t kStrangers = 5;
inline constexpr std::int32_t kJurors = 17;
inline constexpr Share kJuryPool = 400;
inline constexpr std::int32_t kJuryKm = 700;
inline constexpr std::int32_t kRotation = 12;

inline constexpr Ticks kSlowestLine = 15 * kMs;
inline constexpr Ticks kShift = 175;
inline constexpr Share kShifted = 270;
inline constexpr Share kSector = 550;
inline constexpr Share kUsualHost = 1250;
inline constexpr Share kReturn = 600;
inline constexpr Share kStayers = 50;
inline constexpr std::int32_t kFaultKm = 700;

inline constexpr Share kQuick = 250;
inline constexpr Share kAnchor = 170;

inline constexpr Share kBase = 600;
inline constexpr Share kRoot = 100;
inline constexpr Share kScatter = 1700;
inline constexpr Share kRemote = 200;
inline constexpr Share kMostDissent = 2200;
inline constexpr Share kShallow = 500;
inline constexpr Share kRift = 2000;
inline constexpr Share kLag = 490;
inline constexpr Share kVeto = 600;
inline constexpr Share kArrivalKm = 150;
inline constexpr Share kNewsShare = 200;
inline constexpr Share kFewNews = 2;
inline constexpr Share kFewSlow = 2;
inline constexpr Share kClearArrival = 0;
inline constexpr Share kDisputed = 300;
inline constexpr Share kDisputeCap = 20;
inline constexpr Share kUnrestFrom = 40;
inline constexpr Share kUnrestRange = 50;
inline constexpr Share kUnrest = 0;
inline constexpr Share kUnrestFloor = 0;
inline constexpr Share kUnrestOdd = 0;
inline constexpr Share kTroubled = 1000;
inline constexpr Share kTroubledAbroad = 1;
inline constexpr Share kObjRemote = 200;
inline constexpr Share kDarkSteady = 4;
inline constexpr Share kDarkLeast = 4;
inline constexpr Share kMovedFinal = 1;
inline constexpr Share kSeatLagKm = 2500;
inline constexpr Share kEvenNews = 500;
inline constexpr Share kShiftCharge = 0;
inline constexpr Share kShiftFrom = 150;
inline constexpr Share kObjSize = 300;
inline constexpr Share kObjSizeFull = 400;
inline constexpr Share kNewsPath = 80;
inline constexpr Share kNewsFull = 2000;
inline constexpr Share kEven = 900;
inline constexpr Share kEvenDeep = 300;
inline constexpr Share kBlameFloor = 500;
inline constexpr Share kSizeCharge = 400;
inline constexpr Share kSizeFull = 50;
inline constexpr Share kLagFloor = 150;
inline constexpr Share kLagCap = 1500;
inline constexpr Share kStage = 0;

inline constexpr Share kNews = 1500;
inline constexpr Share kOld = 500;
inline constexpr Share kStrayVoice = 300;
inline constexpr Share kNextVoice = 400;
inline constexpr Share kEarly = 5000;
inline constexpr Share kEarlyFrom = 120;
inline constexpr Share kSilent = 8000;
inline constexpr Share kMostSilent = 900;
inline constexpr Share kSilKm = 100;
inline constexpr Share kAmissLag = 200;
inline constexpr Share kCompanyKm = 2000;
inline constexpr Share kCompany = 6;
inline constexpr Share kCrowd = 15;
inline constexpr Share kMostCrowd = 2500;
inline constexpr Share kCrowdCharge = 450;
inline constexpr Share kLate = 900;
inline constexpr Share kLateFrom = 100;
inline constexpr Share kLateBase = 300;
inline constexpr Share kBigCohort = 60;
inline constexpr Share kLonely = 300;
inline constexpr Share kAlarmDissent = 500;
inline constexpr Share kAlarmLag = 250;
inline constexpr Share kAlarmLonely = 0;
inline constexpr Share kAlarmFrom = 35;
inline constexpr Share kAlarmRange = 50;
inline constexpr Share kAlarm = 700;
inline constexpr Share kAlarmLate = 2000;
inline constexpr Share kOddCap = 11;
inline constexpr Share kMovedCharge = 1200;
inline constexpr Share kProof = 90;
inline constexpr Share kMostProof = 3000;
inline constexpr Share kSound = 900;
inline constexpr Share kSticky = 400;
inline constexpr Share kCeiling = 250;
inline constexpr Share kDomestic = 300;
inline constexpr Share kRounds = 4;
inline constexpr Share kLagRounds = 2;
inline constexpr Share kLagKm = 2500;
inline constexpr Share kFaultMs = 600;

inline constexpr Share kBar = 200;
inline constexpr Share kNewBar = 400;
inline constexpr Share kMovedBar = 200;
inline constexpr Share kCalm = 30;
inline constexpr Share kSlack = 1200;

inline constexpr Share kRiftShare = 150;
inline constexpr Share kObjBase = 1400;
inline constexpr Share kObjRoot = 250;
inline constexpr Share kObjShallow = 300;
inline constexpr Share kLater = 800;
inline constexpr Share kAlone = 9000;
inline constexpr Share kOwnSlow = 333;
inline constexpr Share kObjScatter = 2000;
inline constexpr Share kNewProof = 250;
inline constexpr std::int32_t kObjKm = 50;
inline constexpr Ticks kObjRift = 45 * kMs;
inline constexpr Share kSteadyNews = 1000;
inline constexpr Share kObjFloor = 85;
inline constexpr Share kMovedVoice = 2000;
inline constexpr Share kOwnProof = 150;
inline constexpr Ticks kGrace = 175;
inline constexpr Share kClear = 99999;
inline constexpr Share kClearAgainst = 3;
inline constexpr Share kObjLagKm = 20000;
inline constexpr Share kObjDeep = 1000;
inline constexpr Share kObjNews = 1000;
inline constexpr Share kObjProof = 500;

inline constexpr std::int64_t kProofOdds = 100;
inline constexpr std::int64_t kRejectionOdds = 2000;

inline constexpr std::int32_t kLocate = 1;
inline constexpr std::int32_t kProbation = 3;
inline constexpr std::int32_t kGrowth = 16;
inline constexpr std::int32_t kMemory = 24;

}  // namespace driftway::rule3
