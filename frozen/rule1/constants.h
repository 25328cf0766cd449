// The numbers of version 1. They hide those of the same names in frozen/rule2/constants.h.
#pragma once

#include <array>
#include <cstdint>

#include "base/numbers.h"
#include "frozen/rule2/constants.h"

namespace driftway::rule1 {

using namespace rule2;  // All that version 2 left as it was.

// Shares and charges are in thousandths.
inline constexpr std::int64_t kWhole = 1000;

// Distances.
inline constexpr Kilometres kTown{50};       // Within it, two hosts are a millisecond or two apart.
inline constexpr Kilometres kNextTown{100};  // Within it, a town dissents too, or liars would claim its suburbs.
inline constexpr Kilometres kNear{300};      // Within it, a typical route still beats the best one from kFalse away.
inline constexpr Kilometres kFalse{1000};    // A claim this far off must not be verified.
inline constexpr Kilometres kRegion{2500};   // Beyond it, routes vary by more than a lie of kFalse adds.
inline constexpr std::array kCirclesKm = {250, 500, 1000, 1800, 4500};  // Of rivals. The first three are `within_km`.

// Times.
inline constexpr Milliseconds kSlowestLine{15};     // A slower access line cannot be told from kFalse of fibre.
inline constexpr Milliseconds kCongested{30};       // A relay that is always this late is slow even with its line off.
inline constexpr std::int64_t kUsualDecile = 1100;  // A tenth of real routes are this close to the fastest curve.
inline constexpr std::int64_t kMostScaling = 150;   // Of that curve, toward this epoch's routes. Liars can sway it.
inline constexpr std::int64_t kLateFactor = 3;      // Late is this many times typical, and kLateExtra more,
inline constexpr Milliseconds kLateExtra{20};       // which few honest pairs are.

// Reach: the share of the witnesses of other towns that a relay's answers get to.
inline constexpr std::int64_t kLeastReach = 250;  // Below it a relay is offline: friends alone can be that many.

// Cohorts.
inline constexpr std::int64_t kQuickShare = 200;   // To join: more than scattered colluders can supply.
inline constexpr std::int64_t kAnchorShare = 170;  // Of the roster: more than can collude.

// Dissent. A side of m relays may have kDissentBase + kDissentRoot √m dissenters for a charge of 1.
inline constexpr std::int64_t kDissentBase = 1000;   // One mistaken neighbour is not enough.
inline constexpr std::int64_t kDissentRoot = 120;    // So six honest relays hold their town against 1,350.
inline constexpr std::int64_t kNextTownVoice = 250;  // Routes between towns are bad more often than inside one.
inline constexpr std::int64_t kMostDissent = 2000;   // Beyond it, more dissenters say nothing about who lies.
inline constexpr std::int64_t kUsualStrays = 25;     // Of a town, from slow lines and bad routes.
inline constexpr std::int64_t kStrayFactor = 3;      // Scattered liars may be this much denser than at the quartile.
inline constexpr std::int64_t kOutvotedShare = 250;  // Of a cohort, in sides that their dissenters outnumber.
inline constexpr std::int64_t kLagBar = 500;  // Of two parties in a town, the one that lags so much likelier lies.

// The charge. Each share adds or takes off 1.
inline constexpr std::int64_t kLateShare = 300;    // Well above what honest towns with bad routes show.
inline constexpr std::int64_t kProofShare = 130;   // About what colluders can forge in honest towns.
inline constexpr std::int64_t kPresumedPairs = 5;  // A tenth of them late, so that a few pairs decide nothing.
inline constexpr std::int64_t kMemory = 350;       // For the last verdict, so that a close case does not flap.
inline constexpr int kMemoryEpochs = 12;           // Of a refusal, which must not outlive its cause by a day.
inline constexpr int kProofRounds = 3;             // Proof spreads one cohort further in each.

// Refusal, in shares of the roster.
inline constexpr std::int64_t kUsualLate = 10;  // Bad routes make this much look false. No one cohort counts for more.
inline constexpr std::int64_t kSurplusRange = 28;  // The surplus over that at which any charge is enough.
inline constexpr std::int64_t kCeiling = 240;      // The colluders, and the strays of a network with many slow lines.

// A split side. Two providers that peer badly look the same from inside, but neither lags from outside.
inline constexpr std::int64_t kSplitShare = 150;  // Of the side,
inline constexpr std::int64_t kLeastSplit = 20;   // and no fewer relays, which one bad route often has.

// The vote on one relay.
inline constexpr std::int64_t kLowBar = 200;   // For a witness in good standing: more than the colluders' share.
inline constexpr std::int64_t kHighBar = 400;  // For the rest, who may retry until they are lucky, and for `within_km`.
inline constexpr std::int64_t kDisbelievedVoice = 250;  // Against, so that a few cannot speak for a refused town.

// Standing.
inline constexpr std::int64_t kGrowth = 16;      // A town gains one witness an epoch, and one for each this many.
inline constexpr int kSteadyEpochs = 8;          // Verified for so long, a relay may have one congested hour,
inline constexpr std::int64_t kMostCarried = 8;  // unless more of the roster need that than congestion explains.

}  // namespace driftway::rule1
