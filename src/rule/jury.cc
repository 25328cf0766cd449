#include "rule/jury.h"

#include <boost/container/small_vector.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"
#include "rule/elders.h"

namespace driftway::rule6 {
namespace {

constexpr std::int16_t kSureBearing = 400;  // Friends in the next town can forge a fair bearing, but not this one.

// By Losses::lateness. Colluders can add their own share to anybody's, so a difference must be more.
constexpr int kMuchLater = 200;
constexpr int kChangedWitness = 250;  // Than its town.
constexpr int kTroubledTown = 150;  // Its routes have changed, so its pairs with other towns say nothing of one relay.
constexpr int kSomewhatLate = 60;

// A juror outweighs so many of its town's witnesses. Bad routes often give a small gap, and seldom a wide one or a
// loss.
constexpr std::uint32_t kWeakJuror = 30;
constexpr std::uint32_t kStrongJuror = 90;
constexpr std::uint32_t kCommonJuror = 20;
constexpr std::uint32_t kLargeTown = 60;
constexpr Ticks kLeastGap = 18 * kMs;
constexpr Ticks kWideGap = 30 * kMs;
constexpr int kMostQuickPercent = 5;  // One colluder who is really there must not end a dissent.
constexpr int kFewestLostByJuror = 4;

// In a town with more witnesses, refusing both sides costs too much, and most movers meet several of the honest.
constexpr std::uint32_t kThinTown = 170;

enum class Seat : std::uint8_t {
  kNone,
  kBereft,
  kDissenting,
  kOnDuty,  // It was a juror within a day, and still has lost some, or cannot say.
};

class Jury {
 public:
  Jury(const Evidence& evidence, std::span<const Footing> footings)
      : evidence_(evidence),
        footings_(footings),
        losses_(evidence, footings),
        disowned_(disowned_by_elders(evidence, footings, losses_)),
        towns_(evidence.draw.towns.size()) {
    count_parties();
    seats_ = map_indices(evidence.size(), [&](std::uint32_t relay) { return seat_of(relay); });
    dismiss_implausible();
    open_sittings();
    words_ = map_indices(evidence.size(), [&](std::uint32_t relay) { return word_on(relay); });
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      if (words_[relay] == Word::kNone || footings[relay].estranged || !evidence.record(relay).anchor) continue;
      Town& town = towns_[evidence.town_of(relay)];
      town.refused_lead += words_[relay] == Word::kAgainst && !is_placed(relay, town.best_juror) ? 3 : -1;
    }
  }

  bool is_juror(std::uint32_t relay) const {
    return (seats_[relay] == Seat::kBereft || seats_[relay] == Seat::kDissenting) && town(relay).refused_lead > 0;
  }

  // In a thin town many relays meet no juror, so all share the fate of a quarter. Silence ends no challenge.
  Challenge challenge_to(std::uint32_t relay) const {
    if (evidence_.bar(relay)) return Challenge::kNone;
    const Town& town = this->town(relay);
    const bool is_disowned = disowned_[relay] != 0 && !is_placed(relay, town.bearing);
    const Challenge by_elders = is_disowned ? Challenge::kElders : Challenge::kNone;
    if (is_placed(relay, town.best_juror)) return by_elders;
    if (has_lost_witnesses(relay)) return Challenge::kLostWitnesses;
    const bool is_unheard = town.sits && words_[relay] == Word::kNone;
    if (words_[relay] == Word::kAgainst || (town.is_thin() && town.refused_lead > 0) ||
        (is_unheard && evidence_.record(relay).is_challenged))
      return Challenge::kJurors;
    return by_elders;
  }

 private:
  struct Town {
    std::uint32_t witnesses = 0;
    std::uint32_t main_party = 0;
    std::uint32_t placed = 0;  // Of the main party.
    std::int16_t bearing = 0;  // The main party's.
    bool sits = false;
    std::int16_t best_juror = 0;  // The highest bearing among them, if they sit.
    int refused_lead = 0;         // Positive if they refuse over a quarter of the main party that they met.

    bool is_thin() const { return witnesses <= kThinTown; }
  };

  const Town& town(std::uint32_t relay) const { return towns_[evidence_.town_of(relay)]; }

  void count_parties() {
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      if (!evidence_.counts_as_witness(relay)) continue;
      Town& town = towns_[evidence_.town_of(relay)];
      ++town.witnesses;
      if (footings_[relay].estranged) continue;
      ++town.main_party;
      town.placed += footings_[relay].own_bearing >= kPlacingBearing ? 1 : 0;
      town.bearing = footings_[relay].bearing;
    }
  }

  // Other towns rule out every far place nearly as well as they usually do, and half as well as for its `rival`.
  bool is_placed(std::uint32_t relay, int rival) const {
    const int bearing = footings_[relay].own_bearing;
    return bearing >= kSureBearing || (bearing >= kPlacingBearing && 2 * bearing >= rival &&
                                       4 * bearing >= 3 * evidence_.record(relay).usual_bearing);
  }

  // Other towns find it much as they did, or no more changed than its town.
  bool is_steady(std::uint32_t witness) const {
    return evidence_.may_speak(witness) &&
           losses_.lateness(witness) < losses_.lateness_of_town(witness) + kChangedWitness;
  }
  bool is_much_later(std::uint32_t witness, std::uint32_t relay) const {
    return losses_.lateness(witness) >= losses_.lateness(relay) + kMuchLater;
  }
  // A lost pair has two ends. This is a guess at which has moved, and so it never overrules a thin town's juror.
  bool is_more_to_blame(std::uint32_t witness, std::uint32_t relay) const {
    const int share = losses_.share_lost(witness);
    return share > losses_.share_lost(relay) &&
           (2 * share > kWhole || losses_.lateness(witness) > losses_.lateness(relay));
  }

  // Two suffice if other towns used to place it, and have ceased to.
  bool has_lost_witnesses(std::uint32_t relay) const {
    const auto is_troubled = [&](std::uint32_t one) { return losses_.lateness_of_town(one) >= kTroubledTown; };
    LossCount count;
    for (const Timing timing : evidence_.timings_of(relay, kNear)) {
      const std::uint32_t witness = timing.partner;
      if (!evidence_.are_neighbours(relay, witness) && (is_troubled(relay) || is_troubled(witness))) continue;
      if (is_steady(witness) && !is_much_later(witness, relay) && !is_more_to_blame(witness, relay))
        losses_.add(relay, timing, timing.theirs, count);
    }
    const int usual = evidence_.record(relay).usual_bearing;
    const bool has_faded = usual >= kPlacingBearing && 3 * footings_[relay].own_bearing < usual &&
                           losses_.lateness(relay) >= kSomewhatLate && !is_troubled(relay);
    return losses_.are_many(relay, count) || (has_faded && count.lost() >= 2);
  }

  Seat seat_of(std::uint32_t relay) const {
    const Footing& footing = footings_[relay];
    const bool is_on_duty = evidence_.record(relay).duty > 0 && evidence_.counts_as_witness(relay);
    if (is_on_duty && (!footing.has_filed || evidence_.bar(relay))) return Seat::kOnDuty;
    if (!is_steady(relay)) return Seat::kNone;
    const LossCount& count = losses_.reported_by(relay);
    if (count.lost() >= kFewestLostByJuror && 5 * count.lost() >= count.kept && losses_.are_many(relay, count))
      return Seat::kBereft;
    // A dissenter has no past to show, so it sits only where other towns place the main party little better than it.
    const Town& town = this->town(relay);
    const bool is_outplaced = (3 * town.placed >= town.main_party && footing.own_bearing < 2 * town.bearing) ||
                              (town.bearing >= kSoundBearing && 5 * footing.own_bearing < 2 * town.bearing);
    if (footing.dissents && footing.gap >= kLeastGap && footing.quick_percent <= kMostQuickPercent && !is_outplaced)
      return Seat::kDissenting;
    return is_on_duty && count.lost() > 0 ? Seat::kOnDuty : Seat::kNone;
  }

  // By how much its pairs with other towns are slower than the fastest curve: one part in `parts` by less.
  Ticks excess_of(std::uint32_t relay, int parts) const {
    boost::container::small_vector<Ticks, kMostPartners> delays;
    for (const Timing timing : evidence_.timings_of(relay, {kNextTownKm, kFarthest.value})) {
      if (timing.theirs.answered())
        delays.push_back(timing.theirs.unmarked().units - evidence_.curve.fastest(timing.km));
    }
    return scoring::quantile(std::move(delays), parts).value_or(0);
  }

  // By its own reports too, so that no slander can bring this about.
  bool admits_beating_light(std::uint32_t relay) const {
    const auto is_too_quick = [&](Timing timing) {
      if (!timing.own.answered() || !evidence_.may_speak(timing.partner) || footings_[timing.partner].in_doubt())
        return false;
      timing.theirs = timing.slower();
      return timing.beats_light();
    };
    return std::ranges::count_if(evidence_.timings_of(relay), is_too_quick) >= 3;
  }

  // A mistaken claim, a detour or a slow line seldom gives its town's times with the rest of the world. A quarter of
  // the pairs is beyond the reach of slander. One with a past may be slower by any line that could have been proved.
  void dismiss_implausible() {
    const auto is_tried = [&](std::uint32_t relay) {
      return seats_[relay] != Seat::kNone && !evidence_.bar(relay) && footings_[relay].own_bearing < kPlacingBearing;
    };
    const std::vector tried = count_witnesses(evidence_, is_tried);
    const std::vector<int> usual = medians_by_town(evidence_, [&](std::uint32_t relay) {
      const bool is_asked = tried[evidence_.town_of(relay)] > 0 && !footings_[relay].estranged;
      return is_asked ? std::optional(excess_of(relay, 2)) : std::nullopt;
    });
    for_each_index(evidence_.size(), [&](std::uint32_t relay) {
      if (!is_tried(relay)) return;
      const Ticks most = usual[evidence_.town_of(relay)] * 5 / 4 + (seats_[relay] == Seat::kDissenting ? 3 : 16) * kMs;
      if (admits_beating_light(relay) || excess_of(relay, 4) < 0 || excess_of(relay, 2) > most)
        seats_[relay] = Seat::kNone;
    });
  }

  // A detour inside a town bereaves a relay too, and the large towns show how common that is in this hour. A town sits
  // if it has four times their median share. Colluders can raise that, but not past one in kCommonJuror.
  std::uint32_t weight_of_the_bereft() const {
    const std::vector bereft =
        count_witnesses(evidence_, [&](std::uint32_t relay) { return seats_[relay] == Seat::kBereft; });
    std::vector<std::uint32_t> weights;  // By witness.
    int large_towns = 0;
    for (std::size_t town = 0; town < towns_.size(); ++town) {
      const std::uint32_t witnesses = towns_[town].witnesses;
      if (witnesses < kLargeTown) continue;
      ++large_towns;
      weights.insert(weights.end(), witnesses, bereft[town] == 0 ? kStrongJuror : witnesses / (4 * bereft[town]));
    }
    if (large_towns < 3) return kStrongJuror;
    return std::clamp(scoring::quantile(std::move(weights), 2).value(), kCommonJuror, kStrongJuror);
  }

  // Colluders could seat a juror in every town, so a town must have twice the share of the usual one.
  void open_sittings() {
    const std::vector quarrelling = count_witnesses(evidence_, [&](std::uint32_t relay) {
      return footings_[relay].dissents || losses_.are_many(relay, losses_.reported_by(relay));
    });
    std::vector<std::uint64_t> shares;
    for (std::size_t town = 0; town < towns_.size(); ++town) {
      if (towns_[town].witnesses >= 10) shares.push_back(kWhole * quarrelling[town] / towns_[town].witnesses);
    }
    std::ranges::sort(shares);
    const std::uint64_t unusual = shares.size() < 3 ? 0 : 2 * shares[(shares.size() - 1) / 2];

    const std::uint32_t bereft = weight_of_the_bereft();
    std::vector<std::uint64_t> jurors(towns_.size());
    std::vector<std::uint64_t> weights(towns_.size());
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      if (seats_[relay] == Seat::kNone) continue;
      const std::uint32_t dissenting = footings_[relay].gap < kWideGap ? kWeakJuror : kStrongJuror;
      ++jurors[evidence_.town_of(relay)];
      weights[evidence_.town_of(relay)] += seats_[relay] == Seat::kDissenting ? dissenting : bereft;
    }
    for (std::size_t number = 0; Town & town : towns_) {
      town.sits = could_collude(town.main_party, evidence_) && weights[number] >= town.witnesses &&
                  kWhole * jurors[number] > unusual * town.witnesses;
      ++number;
    }
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      Town& town = towns_[evidence_.town_of(relay)];
      if (town.sits && seats_[relay] != Seat::kNone)
        town.best_juror = std::max(town.best_juror, footings_[relay].own_bearing);
    }
  }

  // There is no vote, since the relay's friends can be jurors too. One whose duty is not over can still end a
  // challenge.
  Word word_on(std::uint32_t relay) const {
    if (!town(relay).sits || evidence_.bar(relay)) return Word::kNone;
    Word word = Word::kNone;
    for (const Timing timing : evidence_.timings_of(relay, kAroundTown)) {
      const std::uint32_t juror = timing.partner;
      const bool is_seated = seats_[juror] != Seat::kNone;
      if (!evidence_.are_neighbours(relay, juror) || !timing.theirs.asked()) continue;
      if (evidence_.is_quick(timing.km, timing.theirs.unmarked().units - losses_.drift(juror))) {
        if (is_seated || evidence_.record(juror).duty > 0) word = Word::kFor;
      } else if (is_seated) {
        const bool has_case = town(relay).is_thin() || (seats_[juror] != Seat::kDissenting &&
                                                        losses_.was_quick(timing) && !is_more_to_blame(juror, relay));
        if (has_case && !is_much_later(juror, relay)) return Word::kAgainst;
        word = Word::kFor;
      }
    }
    return word;
  }

  const Evidence& evidence_;
  std::span<const Footing> footings_;
  Losses losses_;
  std::vector<std::uint8_t> disowned_;  // By relay, as are seats_ and words_.
  std::vector<Town> towns_;
  std::vector<Seat> seats_;
  std::vector<Word> words_;
};

}  // namespace

void find_challenges(const Evidence& evidence, std::span<Footing> footings) {
  const Jury jury(evidence, footings);
  for_each_index(evidence.size(), [&](std::uint32_t relay) {
    footings[relay].challenge = jury.challenge_to(relay);
    footings[relay].is_juror = jury.is_juror(relay);
  });
}

// Habits improve quickly and worsen slowly, so a move takes days to rehearse.
void remember_for_jury(const Evidence& evidence, std::uint32_t relay, const Footing& footing, Record& record) {
  constexpr int kMostWorsening = 2;
  record.duty = footing.is_juror ? kDay : std::max(record.duty - 1, 0);
  if (evidence.bar(relay)) return;
  record.is_challenged = footing.challenge != Challenge::kNone;
  const int gain = footing.own_bearing - record.usual_bearing;
  const int step = record.best_line == Record::kUntimed ? gain : std::max(gain / 4, -kMostWorsening);
  record.usual_bearing = static_cast<std::int16_t>(record.usual_bearing + step);
  record.best_line = std::clamp(footing.line, 0, std::min(record.best_line + 1, Record::kUntimed - 1));
}

}  // namespace driftway::rule6
