#include "frozen/rule4/suspicion.h"

#include "frozen/rule4/breaks.h"
#include "frozen/rule4/rifts.h"

namespace driftway::rule4 {
namespace {

struct TownCount {
  std::int64_t seats = 0;  // That pass, as do the next two.
  std::int64_t gone = 0;
  std::int64_t newcomers = 0;
  std::int64_t unheard = 0;    // Seats that are up, and have lost their say.
  std::int64_t objectors = 0;  // Of its own, or of its country.

  bool is_deserted() const { return gone >= kFew && share_of(gone, seats) > kBar; }
  bool is_muted() const { return unheard > std::max<std::int64_t>(seats / 2, kChance); }
};

class Suspicion {
 public:
  Suspicion(const Hearing& hearing, const Objections& objections)
      : hearing_(hearing),
        evidence_(hearing.evidence),
        changes_(hearing.changes),
        objections_(objections),
        breaks_(find_breaks(hearing)),
        towns_(evidence_.towns.size()) {
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      TownCount& town = towns_[evidence_.towns.town_of[relay]];
      const Evidence::Relay& seen = evidence_.relays[relay];
      town.unheard += seen.seated && seen.up && !hearing.is_heard(relay) ? 1 : 0;
      if (!hearing.passes[relay]) continue;
      town.seats += seen.seated ? 1 : 0;
      (seen.seated ? town.gone : town.newcomers) += is_unsettled(relay) ? 1 : 0;
    }
    for (std::uint32_t town = 0; town < towns_.size(); ++town) {
      for (const auto [witness] : objections.objectors[town])
        towns_[town].objectors +=
            evidence_.towns.town_of[witness] == town || evidence_.country(witness) == evidence_.towns.countries[town]
                ? 1
                : 0;
    }
  }

  bool holds_against(std::uint32_t relay) const {
    if (!hearing_.passes[relay] || is_undisputed(relay)) return false;
    const int signs = own_signs(relay) + signs_of_town(relay);
    return signs > 0 && !has_proof(relay, signs) && !hearing_.is_placed_by_jury(relay) && !is_placed_by_town(relay);
  }

 private:
  // Its town is all there, its country finds it near, and outsiders prove its group. Any other sign is then one of bad
  // routes.
  bool is_undisputed(std::uint32_t relay) const {
    const std::uint32_t town = evidence_.towns.town_of[relay];
    return changes_.kinds[relay] == Kind::kMoved && hearing_.watched[relay] && towns_[town].objectors < 2 &&
           !changes_.in_outage[town] && !breaks_[relay].shuns && slow_share_of(relay) == 0;
  }

  // Other towns, then outsiders too, and at last only those who are too many to collude. But slander alone can give a
  // steady seat of a watched town that many signs, so outsiders still do for one that much of its town finds near.
  bool has_proof(std::uint32_t relay, int signs) const {
    const auto is_proved = [&](Share bar) {
      return hearing_.is_proved_elsewhere(relay, objections_.barred) && vote_of_outsiders(relay) >= bar;
    };
    if (signs <= 2) return is_proved((signs - 1) * kColluders);
    const bool may_be_slandered =
        changes_.kinds[relay] == Kind::kSteady && hearing_.watched[relay] && slow_share_of(relay) < 2 * kFaint;
    return (may_be_slandered && is_proved(has_shifted(relay) ? kFramed : kColluders)) ||
           (evidence_.relays[relay].seated && !hearing_.is_gone(relay) &&
            hearing_.is_proved_without_grace(relay, objections_.may_escort));
  }

  // Its town is larger than the colluders can be, and too many whom it drew there find it quick for all to collude.
  bool is_placed_by_town(std::uint32_t relay) const {
    const std::uint32_t town = evidence_.towns.town_of[relay];
    if (evidence_.may_all_collude(evidence_.turnouts[town])) return false;
    std::int64_t drawn = 0;
    std::int64_t quick = 0;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.imposed || evidence_.towns.town_of[timing.partner] != town) continue;
      ++drawn;
      quick += timing.said < evidence_.fastest(kFalseKm - timing.km) ? 1 : 0;
    }
    return is_unlikely(quick, drawn, kColluders * evidence_.size() / evidence_.turnouts[town], kPlacingOdds);
  }

  // No past speaks for it.
  bool is_unsettled(std::uint32_t relay) const {
    return evidence_.relays[relay].seated ? hearing_.is_gone(relay) : hearing_.has_arrived(relay);
  }

  bool has_shifted(std::uint32_t relay) const { return 2 * changes_.shifted[relay] > kShifted; }

  // A break is mutual. So it counts for more at an end that other towns find slower too, and for less if the other end
  // is refused.
  int own_signs(std::uint32_t relay) const {
    const Breaks& breaks = breaks_[relay];
    const bool has_changed = hearing_.has_arrived(relay) || changes_.kinds[relay] == Kind::kMoved || breaks.gravely;
    const Share slow = has_changed ? slow_share_of(relay) : 0;
    if (slow >= 2 * kFaint) return 3;
    if (breaks.at_home && has_shifted(relay)) return slow_share_of(relay) > 0 ? 3 : 2;
    if (breaks.gravely || breaks.shuns || has_only_friends_left(relay) || is_slow_to_all(relay)) return 2;
    return breaks.at_home || slow > kFaint ? 1 : 0;
  }

  // A seat whose cohort is refused, or that is still quick with its cohort while others find it far slower.
  bool has_only_friends_left(std::uint32_t relay) const {
    if (!evidence_.relays[relay].seated || hearing_.cohorts.cohort_of[relay] == Cohorts::kNone) return false;
    if (hearing_.charges.believed[relay] == 0) return true;
    const bool may_be_congested =
        evidence_.relays[relay].line > kShift && towns_[evidence_.towns.town_of[relay]].gone <= kChance;
    return (changes_.has_left[relay] || breaks_[relay].outside) && !hearing_.watched[relay] && !may_be_congested;
  }

  bool is_slow_to_all(std::uint32_t relay) const {
    return objections_.doubts[relay].doubted && hearing_.is_slow_at_home(relay) && hearing_.is_late(relay);
  }

  // Where outsiders watch a town, they stand in for witnesses who are missing, and for objectors whom a relay has not
  // met.
  int signs_of_town(std::uint32_t relay) const {
    const std::uint32_t town = evidence_.towns.town_of[relay];
    const Objections::Doubt& doubt = objections_.doubts[relay];
    if (changes_.is_bereft[town] && towns_[town].is_deserted()) return 2;
    if (is_unsettled(relay)) {
      if (doubt.doubted && (evidence_.relays[relay].seated || towns_[town].newcomers > kChance)) return 2;
      return doubt.is_beside || doubt.is_in_crowd || changes_.in_outage[town] || towns_[town].is_muted() ? 1 : 0;
    }
    const bool has_changed = has_shifted(relay);
    if (!doubt.doubted && !(has_changed && (doubt.is_beside || doubt.is_in_crowd || changes_.is_bereft[town])))
      return 0;
    const bool is_clear =
        !doubt.is_accused && (doubt.is_backed || !(has_changed || doubt.is_split)) && own_signs(relay) == 0;
    return evidence_.relays[relay].seated && hearing_.watched[relay] && is_clear ? 0 : 1;
  }

  // Of its pairs with the steady witnesses of its town. One alone may be a lost probe.
  Share slow_share_of(std::uint32_t relay) const {
    RiftCount count;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km >= kNextKm || !changes_.has_stayed(timing.partner)) continue;
      if (hearing_.is_heard(timing.partner)) count.add(hearing_.rift_of(timing.partner, relay, timing.said, timing));
    }
    return count.deeper.front() < 2 ? 0 : share_of(count.deeper.front(), count.pairs);
  }

  Share vote_of_outsiders(std::uint32_t relay) const {
    scoring::Tally tally(evidence_.faint_rivals);
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (hearing_.may_vote(relay, timing) && hearing_.is_outsider(evidence_.towns.town_of[relay], timing))
        tally.add(timing.offset, evidence_.testimony(timing), kVoice);
    }
    return tally.proof();
  }

  const Hearing& hearing_;
  const Evidence& evidence_;
  const Changes& changes_;
  const Objections& objections_;
  std::vector<Breaks> breaks_;  // By relay.
  std::vector<TownCount> towns_;
};

}  // namespace

std::vector<bool> find_unproved(const Hearing& hearing, const Objections& objections) {
  const Suspicion suspicion(hearing, objections);
  std::vector<bool> unproved(hearing.evidence.size());
  for (std::uint32_t relay = 0; relay < unproved.size(); ++relay) unproved[relay] = suspicion.holds_against(relay);
  return unproved;
}

}  // namespace driftway::rule4
