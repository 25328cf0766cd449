// Every number that the rule chooses, with its reason. Release 0.3.0's docs/verdict.md states the rule in the same
// order, and journal/cohort-rule.md has what they cost at about 30% less and 40% more.
#pragma once

#include <array>
#include <cstdint>

#include "base/numbers.h"

namespace driftway::rule2 {

// Shares and charges are in thousandths.
inline constexpr std::int64_t kWhole = 1000;

// Distances.
inline constexpr Kilometres kTown{50};       // Within it, two hosts are a millisecond or two apart.
inline constexpr Kilometres kNextTown{100};  // Within it, a town dissents too, or liars would claim its suburbs.
inline constexpr Kilometres kNear{300};      // Within it, a typical route still beats the best one from kFalse away.
inline constexpr Kilometres kFalse{1000};    // A claim this far off must not be verified.
inline constexpr Kilometres kRegion{2500};   // Beyond it, routes vary by more than a lie of kFalse adds.
inline constexpr std::array kCirclesKm = {250, 500, 1000, 1800, 4500};  // Of rivals. The first three are `within_km`.

// The schedule: picks from each ring, and last from the whole roster. Nobody picks a newcomer, so it picks more.
inline constexpr std::array kRingEndsKm = {100, 300, 600, 1200, 2500};
inline constexpr std::array<std::size_t, 7> kWitnessPicks = {14, 10, 8, 8, 4, 1, 3};
inline constexpr std::array<std::size_t, 7> kNewcomerPicks = {28, 20, 10, 6, 3, 1, 0};

// Times.
inline constexpr Milliseconds kSlowestLine{15};     // A slower access line cannot be told from kFalse of fibre.
inline constexpr Microseconds kOneRoom{300};        // A pair this quick has crossed no access line.
inline constexpr Milliseconds kCongested{30};       // A relay that is always this late is slow even with its line off.
inline constexpr std::int64_t kUsualDecile = 1100;  // A tenth of real routes are this close to the fastest curve.
inline constexpr std::int64_t kMostScaling = 150;   // Of that curve, toward this epoch's routes. Liars can sway it.
inline constexpr std::int64_t kLateFactor = 3;      // Late is this many times typical, and kLateExtra more,
inline constexpr Milliseconds kLateExtra{20};       // which few honest pairs are.
inline constexpr std::int64_t kFewGauges = 2;       // Quick near pairs. With fewer, a line cannot be told from detours,
inline constexpr std::int64_t kManyGauges = 6;      // and with these, one is likely to be direct.

// Reach: the share of the witnesses of other towns that a relay's answers get to.
inline constexpr std::int64_t kLeastReach = 250;  // Below it a relay is offline: friends alone can be that many.

// Cohorts.
inline constexpr std::int64_t kQuickShare = 200;   // To join: more than scattered colluders can supply.
inline constexpr std::int64_t kAnchorShare = 170;  // Of the roster: more than can collude.
inline constexpr Kilometres kCore{700};  // Around an anchor's middle. At 500, slander gets large towns refused.

// Dissent. A side of m relays may have kDissentBase + kDissentRoot √m dissenters for a charge of 1.
inline constexpr std::int64_t kDissentBase = 1000;   // One mistaken neighbour is not enough.
inline constexpr std::int64_t kDissentRoot = 120;    // So six honest relays hold their town against 1,350.
inline constexpr std::int64_t kNextTownVoice = 250;  // Routes between towns are bad more often than inside one.
inline constexpr std::int64_t kMostDissent = 2000;   // Beyond it, more dissenters say nothing about who lies.
inline constexpr std::int64_t kUsualStrays = 25;     // Of a town, from slow lines and bad routes.
inline constexpr std::int64_t kStrayFactor = 3;      // Scattered liars may be this much denser than at the quartile,
inline constexpr std::int64_t kDissentFactor = 4;    // and than the median town's dissenters.
inline constexpr std::int64_t kOutvotedShare = 250;  // Of a cohort, in sides that their dissenters outnumber.
inline constexpr std::int64_t kLagBar = 500;  // Of two parties in a town, the one that lags so much likelier lies.
inline constexpr std::int64_t kCohortLagBar =
    1000;  // For a cohort against a side with no credit: whole towns lag less.

// The charge. Each share adds or takes off 1.
inline constexpr std::int64_t kLateShare = 300;   // Well above what honest towns with bad routes show.
inline constexpr std::int64_t kProofShare = 130;  // About what colluders can forge in honest towns.
inline constexpr std::int64_t kMostProof =
    3000;  // It answers all dissent, but not that and lateness too: friends forge it.
inline constexpr std::int64_t kPresumedPairs = 5;  // A tenth of them late, so that a few pairs decide nothing.
inline constexpr std::int64_t kMemory = 350;       // For the last verdict, so that a close case does not flap.
inline constexpr int kMemoryEpochs = 12;           // Of a refusal, which must not outlive its cause by a day.
inline constexpr int kProofRounds = 3;             // Proof spreads one cohort further in each.

// Refusal, in shares of the roster.
inline constexpr std::int64_t kUsualLate = 10;  // Bad routes make this much look false. No one cohort counts for more.
inline constexpr std::int64_t kSurplusRange = 28;  // The surplus over that at which any charge is enough.
inline constexpr std::int64_t kCeiling = 240;      // The colluders, and the strays of a network with many slow lines.

// A split side. Two providers that peer badly look the same from inside, but not from other towns.
inline constexpr Milliseconds kRift{30};              // One in fifty real pairs of neighbours is so slow.
inline constexpr std::int64_t kRiftShare = 200;       // Of a witness's pairs with its party,
inline constexpr std::int64_t kLeastRifts = 3;        // and no fewer, which lost probes often make.
inline constexpr std::int64_t kStrayRiftShare = 400;  // Of a stray's: it has no allowance against a few slanderers.
inline constexpr Milliseconds kUsualDetour{5};     // Allowed to its members, whose providers are known to route badly.
inline constexpr std::int64_t kDeniedShare = 100;  // Of other towns' vote: less than colluders there can supply.

// The vote on one relay.
inline constexpr std::int64_t kLowBar = 200;   // For a witness in good standing: more than the colluders' share.
inline constexpr std::int64_t kHighBar = 400;  // For the rest, who may retry until they are lucky, and for `within_km`.
inline constexpr std::int64_t kDisbelievedVoice = 250;  // Against, so that a few cannot speak for a refused town.

// Marginal strays.
inline constexpr std::int64_t kLuck = 150;      // The best host that can be rented beats the fastest curve by so much.
inline constexpr std::int64_t kSlowHomes = 16;  // A town may have one, and one for each this many witnesses.

// Standing.
inline constexpr int kDissentEpochs = 8;         // An absent dissenter counts for two to three times as many.
inline constexpr std::int64_t kGrowth = 16;      // A town gains one witness an epoch, and one for each this many.
inline constexpr int kSteadyEpochs = 8;          // Verified for so long, a relay may have one congested hour,
inline constexpr std::int64_t kMostCarried = 8;  // unless more of the roster need that than congestion explains.

static_assert(kTown < kNextTown && kNextTown < kNear && kNear < kFalse && kFalse < kRegion &&
              kCirclesKm[2] == kFalse.value);
static_assert(kWitnessPicks.size() == kRingEndsKm.size() + 2);

}  // namespace driftway::rule2
