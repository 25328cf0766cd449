#include "rule/jury.h"

#include "base/parallel.h"
#include "rule/bearings.h"
#include "rule/bench.h"
#include "rule/elders.h"

namespace driftway::rule6 {
namespace {

// By Losses::lateness. Colluders can add their own share to anybody's, so a difference must be more.
constexpr int kMuchLater = 200;
constexpr int kTroubledTown = 150;  // Its routes have changed, so its pairs with other towns say nothing of one relay.
constexpr int kSomewhatLate = 60;
constexpr int kBarelyLate = 40;

constexpr int kLostShare = 300;  // Of its town. It is twice the colluders' share.

// In a town with more witnesses, refusing both sides for a detour or a dissent costs too much.
constexpr std::uint32_t kThinTown = 170;

class Jury {
 public:
  Jury(const Evidence& evidence, std::span<const Footing> footings)
      : evidence_(evidence),
        footings_(footings),
        losses_(evidence, footings),
        bench_(evidence, footings, losses_),
        disowned_(disowned_by_elders(evidence, footings, losses_)),
        bearings_(bearings_under_trial(
            evidence, footings,
            map_indices(evidence.size(),
                        [&](std::uint32_t relay) -> std::uint8_t { return bench_.town(relay).sits; }))),
        words_(map_indices(evidence.size(), [&](std::uint32_t relay) { return word_on(relay); })),
        tallies_(evidence.draw.towns.size()) {
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      if (words_[relay] == Word::kNone || footings[relay].estranged || !evidence.record(relay).anchor) continue;
      Tally& tally = tallies_[evidence.town_of(relay)];
      ++tally.met;
      tally.refused += words_[relay] == Word::kAgainst && !is_placed(relay, bench_.town(relay).best_juror) ? 1 : 0;
    }
  }

  bool is_juror(std::uint32_t relay) const {
    return (bench_.seat(relay) == Seat::kBereft || bench_.seat(relay) == Seat::kDissenting) && refuse_one_in(4, relay);
  }

  // Many relays meet no juror, or only friends who pose as one. So in a thin town all share the fate of a quarter, and
  // in any town the exposed who met none share that of a tenth. Silence ends no challenge.
  Challenge challenge_to(std::uint32_t relay) const {
    if (evidence_.bar(relay)) return Challenge::kNone;
    const Bench::Town& town = bench_.town(relay);
    const bool is_disowned = disowned_[relay] != 0 && !is_placed(relay, town.bearing);
    const Challenge by_elders = is_disowned ? Challenge::kElders : Challenge::kNone;
    if (is_placed(relay, town.best_juror)) return by_elders;
    if (has_lost_witnesses(relay)) return Challenge::kLostWitnesses;
    if (words_[relay] == Word::kAgainst || (is_in_thin_town(relay) && refuse_one_in(4, relay)))
      return Challenge::kJurors;
    const bool is_suspect = evidence_.record(relay).is_challenged || (is_exposed(relay) && refuse_one_in(10, relay));
    return town.sits && words_[relay] == Word::kNone && is_suspect ? Challenge::kJurors : by_elders;
  }

 private:
  // Of a town's main party: those who met a juror.
  struct Tally {
    int met = 0;
    int refused = 0;
  };

  bool refuse_one_in(int parts, std::uint32_t relay) const {
    const Tally& tally = tallies_[evidence_.town_of(relay)];
    return parts * tally.refused > tally.met;
  }

  // With a rift, no number of keys makes a town large.
  bool is_in_thin_town(std::uint32_t relay) const {
    return bench_.town(relay).witnesses <= kThinTown || bench_.town(relay).has_rift;
  }
  bool is_later_than_its_town(std::uint32_t relay, int by) const {
    return losses_.lateness(relay) >= losses_.lateness_of_town(relay) + by;
  }
  // Other towns cannot say that it is where it was.
  bool is_exposed(std::uint32_t relay) const {
    return bench_.town(relay).bearing < kSoundBearing || is_later_than_its_town(relay, kSomewhatLate);
  }

  // Other towns rule out every far place: three fifths as well as they usually do, and a third as well as for its
  // `rival`. A quick route gives a mover a bearing too, so none helps one that its town and they both find changed.
  bool is_placed(std::uint32_t relay, int rival) const {
    if (losses_.share_lost(relay) >= kLostShare && is_later_than_its_town(relay, kBarelyLate)) return false;
    if (5 * footings_[relay].own_bearing < 3 * evidence_.record(relay).usual_bearing) return false;
    return bearings_[relay] >= kPlacingBearing && 3 * bearings_[relay] >= rival;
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
      if (losses_.is_steady(witness) && !is_much_later(witness, relay) && !is_more_to_blame(witness, relay))
        losses_.add(relay, timing, timing.theirs, count);
    }
    const int usual = evidence_.record(relay).usual_bearing;
    const bool has_faded = usual >= kPlacingBearing && 3 * footings_[relay].own_bearing < usual &&
                           losses_.lateness(relay) >= kSomewhatLate && !is_troubled(relay);
    return losses_.are_many(relay, count) || (has_faded && count.lost() >= 2);
  }

  // Whether a juror's slow time counts. Movers who pad are jurors too, and in a large town cost the most.
  bool has_case(const Timing& timing, std::uint32_t relay) const {
    const int most_later = bench_.town(relay).witnesses <= kThinTown ? kMuchLater : kBarelyLate;
    if (losses_.lateness(timing.partner) >= losses_.lateness(relay) + most_later) return false;
    if (is_in_thin_town(relay)) return true;
    return bench_.seat(timing.partner) != Seat::kDissenting &&
           (is_exposed(relay) || (losses_.was_quick(timing) && !is_more_to_blame(timing.partner, relay)));
  }

  // There is no vote, since the relay's friends can be jurors too. One whose duty is not over can still end a
  // challenge.
  Word word_on(std::uint32_t relay) const {
    if (!bench_.town(relay).sits || evidence_.bar(relay)) return Word::kNone;
    Word word = Word::kNone;
    for (const Timing timing : evidence_.timings_of(relay, kAroundTown)) {
      const std::uint32_t juror = timing.partner;
      const bool is_seated = bench_.seat(juror) != Seat::kNone;
      if (!evidence_.are_neighbours(relay, juror) || !timing.theirs.asked()) continue;
      if (evidence_.is_quick(timing.km, timing.theirs.unmarked().units - losses_.drift(juror))) {
        if (is_seated || evidence_.record(juror).duty > 0) word = Word::kFor;
      } else if (is_seated) {
        if (has_case(timing, relay)) return Word::kAgainst;
        word = Word::kFor;
      }
    }
    return word;
  }

  const Evidence& evidence_;
  std::span<const Footing> footings_;
  Losses losses_;
  Bench bench_;
  std::vector<std::uint8_t> disowned_;  // By relay, as are the next two.
  std::vector<std::int16_t> bearings_;
  std::vector<Word> words_;
  std::vector<Tally> tallies_;  // By town.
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
