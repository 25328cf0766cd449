#include "audit/ruling.h"

#include <algorithm>
#include <ranges>

#include "audit/objection.h"
#include "audit/trial.h"

namespace driftway::scoring {
namespace {

// A minority is caught if it is guilty and its town's majority is not. Bad routes do that in up to three towns.
constexpr std::int64_t kCaughtGuilt = share_of(55);
constexpr std::int64_t kCleanGuilt = share_of(40);

constexpr std::int64_t kUnevenPercent = 160;     // An even spread gives 110-130.
constexpr std::int64_t kAlarmingPerMille = 12;   // Of the witnesses.
constexpr std::int64_t kAlarmingElsewhere = 12;  // Relays beyond kFalse of any of the caught,
constexpr std::int64_t kMostFromOneTown = 5;     // counting no more than this in a town.

constexpr std::int64_t kFromAfarPercent = 8;  // The estranged, against the caught.

constexpr std::int64_t kSafeRecord = share_of(60);
constexpr std::int64_t kRecordNoise = share_of(10);
constexpr std::int64_t kBetterPercent = 130;
constexpr std::int64_t kDiscreditingGuilt = share_of(70);
constexpr std::int64_t kDiscreditingTrust = share_of(20);
constexpr std::int64_t kDiscreditingMerit = share_of(50);  // Of the rival's.
constexpr std::int64_t kLeastLink = share_of(30);          // The backing that ties a side to another's convicts.

// Sizes of the losing side, against the winning one's.
constexpr std::int64_t kNotablePercent = 25;
constexpr std::int64_t kStrongPercent = 75;
constexpr std::int64_t kEvenPercent = 150;
constexpr std::int64_t kMostOverturnedPercent = 250;
constexpr std::int64_t kOverturningRecord = share_of(45);

// The winner's least share of the trust in both sides.
constexpr std::int64_t kSmallSide = 15;
constexpr std::int64_t kLeadOfSmallSide = share_of(85);
constexpr std::int64_t kLeadOfLargeSide = share_of(40);

constexpr Kilometres kNeighbourhood{600};
constexpr std::int64_t kFewestNeighbours = 3;
constexpr std::array kHideouts = {Kilometres{950}, Kilometres{1500}};
constexpr std::int64_t kOutpostPercentOfHideouts = 45;
constexpr std::int64_t kOutpostPercentOfWitnesses = 1;
constexpr std::int64_t kChancesToAcquit = 16;
constexpr std::int64_t kAcquittingGuilt = share_of(35);

bool is_alarming_share(std::int64_t relays, const Evidence& evidence) {
  return 1000 * relays > kAlarmingPerMille * evidence.witnesses;
}

class Bench {
 public:
  Bench(const Evidence& evidence, const Voices& entitled, const Sides& sides)
      : evidence_(evidence), sides_(sides), trial_(evidence, entitled, sides) {
    for (Side side = 0; side < sides_.count(); ++side) caught_ += caught_in(side);
    std::int64_t from_afar = 0;
    for (std::uint32_t relay = 0; relay < evidence.relays(); ++relay) {
      if (evidence.estranged[relay] && may_be_lying(evidence, entitled, relay)) ++from_afar;
    }
    lies_are_short_ = 100 * from_afar < kFromAfarPercent * caught_;
  }

  // The honest of a flooded region are caught just like liars, so the caught must be found far apart.
  bool is_alarmed() const {
    std::vector<Side> caught;
    for (Side side = 0; side < sides_.count(); ++side) {
      if (caught_in(side) > 0) caught.push_back(side);
    }
    return is_alarming_share(caught_, evidence_) && is_uneven() && std::ranges::all_of(caught, [&](Side side) {
             std::int64_t elsewhere = 0;
             for (const Side other : caught) {
               if (apart(side, other) > kFalse) elsewhere += std::min(caught_in(other), kMostFromOneTown);
             }
             return elsewhere >= kAlarmingElsewhere;
           });
  }

  bool is_discredited(Side side) const {
    if (sides_.sizes[side] == 0 || trial_.records[side] >= kSafeRecord) return false;
    if (!sides_.is_minority(side) && sides_.sizes[rival_of(side)] > 0 && has_better_record(side)) return false;
    return trial_.guilt(side) > kDiscreditingGuilt ||
           (trial_.trust[side] < kDiscreditingTrust &&
            kOne * trial_.merit(side) < kDiscreditingMerit * trial_.merit(rival_of(side)));
  }

  // If the side is honest, so are the convicts that it backs, and then all their rivals are liars. The honest of a
  // flooded place can be discredited, but they never need more liars than there are.
  bool is_overruled(Side side) const {
    if (!is_discredited(side) || has_better_record(side)) return false;
    const Side rival = rival_of(side);
    const bool is_strong = 100 * sides_.sizes[side] > kStrongPercent * sides_.sizes[rival];
    if (is_strong && sides_.sizes[rival] > 0 && !has_better_record(rival)) return false;
    std::int64_t liars = sides_.sizes[rival] + caught_ - caught_in(side);
    const auto& links = trial_.perjury.by_pair;
    for (const auto& [pair, backing] :
         std::ranges::subrange(links.lower_bound({side, 0}), links.lower_bound({side + 1, 0}))) {
      if (backing.given > std::max(backing.expected / 2, kLeastLink)) liars += sides_.sizes[rival_of(pair.second)];
    }
    return 100 * liars > evidence_.parameters.colluding_percent * evidence_.witnesses;
  }

  // Whether the side that the vote will follow has not earned that.
  bool is_in_doubt(std::uint32_t town) const {
    Side winner = 2 * town;
    if (is_discredited(winner) || (sides_.is_minority(winner) && !is_discredited(rival_of(winner)))) {
      winner = rival_of(winner);
    }
    if (sides_.sizes[winner] == 0 || is_discredited(winner)) return false;
    return is_upstart(winner) || is_outshone(winner) || is_narrow(winner) || (lies_are_short_ && is_outpost(winner));
  }

 private:
  Kilometres apart(Side a, Side b) const {
    return distance(evidence_.towns.centres[town_of(a)], evidence_.towns.centres[town_of(b)]);
  }

  std::int64_t caught_in(Side side) const {
    const bool is_caught =
        sides_.is_minority(side) && trial_.guilt(side) > kCaughtGuilt && trial_.guilt(rival_of(side)) < kCleanGuilt;
    return is_caught ? sides_.unproven[side] : 0;
  }

  // Liars who are spread like everybody else are a minority everywhere, and the vote deals with them. So are hecklers.
  // This compares the share of its town that a caught relay finds caught too with the share of the whole network.
  bool is_uneven() const {
    std::int64_t shares = 0;
    for (Side side = 0; side < sides_.count(); ++side) {
      const std::int64_t caught = caught_in(side);
      if (caught > 0) shares += kOne * caught * (caught - 1) / (sides_.sizes[side] + sides_.sizes[rival_of(side)] - 1);
    }
    return 100 * shares * evidence_.witnesses > kUnevenPercent * kOne * square(caught_);
  }

  // A framer that poses as a convict can give any side guilt, but only far witnesses who are trusted move a record.
  bool has_better_record(Side side) const {
    return 100 * (trial_.records[side] + kRecordNoise) >
           kBetterPercent * (trial_.records[rival_of(side)] + kRecordNoise);
  }

  // A few liars at a hub can look better than an honest majority with bad routes. So a minority wins only by proof.
  bool is_upstart(Side side) const {
    const Side rival = rival_of(side);
    const std::int64_t percent = 100 * sides_.sizes[rival] / sides_.sizes[side];
    return percent > kMostOverturnedPercent ||
           (percent > kEvenPercent && trial_.records[side] < std::max(kOverturningRecord, trial_.records[rival]));
  }

  // Liars who hold a whole region can convict its honest, and win by guilt. The records still show it.
  bool is_outshone(Side side) const {
    const Side rival = rival_of(side);
    return 100 * sides_.sizes[rival] >= kNotablePercent * sides_.sizes[side] &&
           trial_.records[rival] >= std::max(kOverturningRecord, 2 * trial_.records[side]);
  }

  // In a small town, refusing a close case costs little. In a large one, it takes a rival of half the size.
  bool is_narrow(Side side) const {
    const Side rival = rival_of(side);
    const bool is_small = lies_are_short_ && sides_.sizes[side] <= kSmallSide;
    if (!is_small && 2 * sides_.sizes[rival] < sides_.sizes[side]) return false;
    return !is_discredited(rival) && kOne * trial_.trust[side] < (is_small ? kLeadOfSmallSide : kLeadOfLargeSide) *
                                                                     (trial_.trust[side] + trial_.trust[rival]);
  }

  // A small group that no outsider can check, with no neighbours, and just far enough from a crowd that could spare it.
  // Nothing tells it from an honest one, unless it has passed up many chances to back convicts.
  bool is_outpost(Side side) const {
    const bool is_acquitted =
        trial_.perjury.by_side[side].expected > kChancesToAcquit * kOne && trial_.guilt(side) < kAcquittingGuilt;
    if (trial_.checked[side] || is_acquitted) return false;
    std::int64_t group = 0;
    std::int64_t neighbours = 0;
    std::int64_t crowd = 0;
    for (Side other = 0; other < sides_.count(); ++other) {
      const Kilometres away = apart(side, other);
      const std::int64_t trusted = trial_.trust[other] * sides_.sizes[other];
      if (away <= Outsiders::kNearest) {
        group += sides_.is_minority(other) ? 0 : sides_.sizes[other];
      } else if (away < kNeighbourhood) {
        neighbours += trusted;
      } else if (away > kHideouts[0] && away < kHideouts[1]) {
        crowd += trusted;
      }
    }
    return neighbours < kFewestNeighbours * kOne && 100 * group * kOne < kOutpostPercentOfHideouts * crowd &&
           100 * group < kOutpostPercentOfWitnesses * evidence_.witnesses;
  }

  const Evidence& evidence_;
  const Sides& sides_;
  Trial trial_;
  std::int64_t caught_ = 0;
  bool lies_are_short_ = false;  // Only liars from just beyond kFalse can pass in a small town, or at an outpost.
};

}  // namespace

Ruling rule_on_sides(const Evidence& evidence, const Voices& entitled) {
  const std::vector<bool> nobody(evidence.relays());
  Ruling ruling{entitled, nobody, nobody};
  const Sides sides(evidence, entitled);
  std::int64_t outvoted = 0;
  for (Side side = 0; side < sides.count(); ++side) outvoted += sides.is_minority(side) ? sides.unproven[side] : 0;
  if (!is_alarming_share(outvoted, evidence)) return ruling;  // Too few could be caught, so save the trial.
  const Bench bench(evidence, entitled, sides);
  if (!bench.is_alarmed()) return ruling;

  for (Side side = 0; side < sides.count(); ++side) {
    if (sides.unproven[side] == 0) continue;
    const bool is_discredited = bench.is_discredited(side);
    const bool is_overruled = bench.is_overruled(side);
    const bool is_doubted = bench.is_in_doubt(town_of(side));
    for (const std::uint32_t relay : evidence.towns.relays[town_of(side)]) {
      if (sides.of[relay] != side || !evidence.unproven(relay)) continue;
      if (is_discredited) ruling.voices[relay] = 0;
      ruling.overruled[relay] = is_overruled;
      ruling.doubted[relay] = is_doubted;
    }
  }
  return ruling;
}

}  // namespace driftway::scoring
