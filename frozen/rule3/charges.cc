#include "frozen/rule3/charges.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <ranges>

#include "audit/quantile.h"
#include "frozen/rule3/other_towns.h"

namespace driftway::rule3 {
namespace {

struct Dissenter {
  Share voice = 0;
  Share depth = 0;  // Of the rift, from kSlowestLine to kRift.
  bool news = false;
  std::uint32_t witness = 0;
  bool unmet = false;

  auto operator<=>(const Dissenter&) const = default;
};

class Court {
 public:
  // Other towns are heard twice, the second time without those whom the first refuses. Proof spreads one cohort further
  // in each round.
  Court(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts)
      : evidence_(evidence),
        changes_(changes),
        cohorts_(cohorts),
        dissenters_(cohorts.sides.size()),
        other_towns_(evidence, changes, cohorts, result_.believed) {
    result_.of_cohort.resize(cohorts.size());
    result_.of_side.resize(cohorts.sides.size());
    result_.believed.resize(evidence.size());
    result_.dissenters.resize(cohorts.sides.size());
    result_.unmet.resize(cohorts.sides.size());
    for (std::uint32_t witness = 0; witness < evidence.size(); ++witness) find_dissent(witness);
    for (std::uint32_t cohort = 0; cohort < cohorts.size(); ++cohort) read_record(cohort);
    for (std::uint32_t side = 0; side < cohorts.sides.size(); ++side) find_unmet(side);
    weigh_dissent();
    believe();
    for (const bool is_first : {true, false}) {
      hear_other_towns();
      weigh_dissent();
      weigh_oddness();
      seek_proof();
      if (is_first) raise_alarm();
    }
    seek_proof();
    try_sides();
  }

  Charges take() { return std::move(result_); }

 private:
  std::int64_t size_of(std::uint32_t cohort) const { return std::ssize(cohorts_.members[cohort]); }
  bool is_anchor(std::uint32_t cohort) const { return cohorts_.is_anchor(cohort); }
  Point place_of(const Side& side) const {
    return evidence_.towns.centres[evidence_.towns.town_of[side.relays.front()]];
  }
  Share share_in(std::uint32_t cohort, Kind kind) const {
    const auto is_of_kind = [&](std::uint32_t relay) { return changes_.kinds[relay] == kind; };
    return share_of(std::ranges::count_if(cohorts_.members[cohort], is_of_kind), size_of(cohort));
  }

  // A witness dissents from each side near it whose cohort has shown it no good time. Only a seat can dissent from
  // seats, and from steady ones only if the rift is new. A seat that has lapsed for a day has neither shield.
  void find_dissent(std::uint32_t witness) {
    const std::uint32_t own = cohorts_.cohort_of[witness];
    const auto is_other = [&](const Timing& timing) {
      const std::uint32_t cohort = cohorts_.cohort_of[timing.partner];
      return timing.km < kNextKm && timing.asked && cohort != Cohorts::kNone && cohort != own;
    };
    if (std::ranges::none_of(evidence_.timings_of(witness), is_other)) return;
    const auto excess = [&](const Timing& timing) {
      return timing.slower() - evidence_.relays[witness].line - kSlowestLine;
    };
    boost::container::flat_set<std::uint32_t> good;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (timing.asked && (timing.quick || (timing.km < kNextKm && excess(timing) < 0)))
        good.insert(cohorts_.cohort_of[timing.partner]);
    }
    boost::container::flat_map<std::uint32_t, Dissenter> by_side;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (!is_other(timing) || good.contains(cohorts_.cohort_of[timing.partner]) ||
          changes_.is_set_aside(witness, timing))
        continue;
      const bool is_seat =
          changes_.kinds[timing.partner] != Kind::kNew && evidence_.standing(timing.partner).lapse < kMemory;
      if (is_seat && changes_.kinds[witness] == Kind::kNew) continue;
      const bool news =
          is_seat && changes_.news(witness, timing) + evidence_.relays[timing.partner].line / 2 > kSlowestLine;
      if (is_seat && changes_.kinds[timing.partner] == Kind::kSteady && !news) continue;
      const Share voice = times(own == Cohorts::kNone ? kFaint : kWhole, timing.km < kTownKm ? kWhole : kFaint);
      Dissenter& strongest = by_side[cohorts_.side_of[timing.partner]];
      strongest = std::max(strongest, {voice, ramp(excess(timing), kRift - kSlowestLine), news, witness});
    }
    for (const auto& [side, dissenter] : by_side) {
      dissenters_[side].push_back(dissenter);
      result_.dissenters[side].push_back({witness});
    }
  }

  // It has been heard within a day, and is not now. In a thin epoch, founders who never were count too.
  bool is_quiet(std::uint32_t witness) const {
    const Standing& standing = evidence_.standing(witness);
    return !evidence_.relays[witness].filed && standing.witness &&
           (standing.seated || standing.misses > 0 || evidence_.is_thin()) && standing.absences < kMemory;
  }

  // Relays that are new or have moved must not get in by avoiding their neighbours: by dodging, by an address family,
  // or by sleeping until an outage. So the neighbours whose cohort has timed none of theirs are taken to dissent. So
  // are the quiet, if they are as many as those of the cohort who were up in the last epoch.
  void find_unmet(std::uint32_t side) {
    const auto& [cohort, relays] = cohorts_.sides[side];
    const auto is_settled = [&](std::uint32_t relay) {
      return evidence_.standing(relay).seated && !evidence_.standing(relay).moved;
    };
    if (is_anchor(cohort) || 2 * std::ranges::count_if(relays, is_settled) >= std::ssize(relays)) return;
    boost::container::flat_set<std::uint32_t> met{cohort, Cohorts::kNone};
    for (const std::uint32_t relay : relays) {
      for (const Timing& timing : evidence_.timings_of(relay)) {
        if (timing.heard && timing.km < kNearKm) met.insert(cohorts_.cohort_of[timing.partner]);
      }
    }
    const Towns& towns = evidence_.towns;
    const std::int64_t reach = chord_squared(Kilometres{kNextKm});
    std::vector<std::uint32_t> unmet;
    std::vector<std::uint32_t> quiet;
    for (std::uint32_t town = 0; town < towns.size(); ++town) {
      if (chord_squared(place_of(cohorts_.sides[side]), towns.centres[town]) >= reach) continue;
      for (const std::uint32_t witness : towns.relays[town]) {
        if (!met.contains(cohorts_.cohort_of[witness]))
          unmet.push_back(witness);
        else if (is_quiet(witness))
          quiet.push_back(witness);
      }
    }
    const auto was_up = [&](std::uint32_t relay) { return evidence_.standing(relay).absences == 0; };
    if (changes_.kinds[relays.front()] == Kind::kNew &&
        std::ssize(quiet) >= std::ranges::count_if(cohorts_.members[cohort], was_up))
      unmet.insert(unmet.end(), quiet.begin(), quiet.end());
    for (const std::uint32_t witness : unmet | std::views::take(relays.size() + kFew)) {  // More would add nothing.
      dissenters_[side].push_back({.voice = kWhole, .witness = witness, .unmet = true});
      result_.unmet[side].push_back({witness});
    }
  }

  // Strangers are drawn evenly, so the colluders are only their share of them. Twice that share costs a charge of 1.
  void read_record(std::uint32_t cohort) {
    result_.of_cohort[cohort].anchor = is_anchor(cohort);
    if (is_anchor(cohort)) return;
    std::int64_t refused = 0;
    std::int64_t early = 0;
    std::int64_t strangers = kFew;
    for (const std::uint32_t relay : cohorts_.members[cohort]) {
      refused += evidence_.standing(relay).misses > 0 ? 1 : 0;
      for (const Timing& timing : evidence_.timings_of(relay)) {
        if (!timing.stranger || !timing.heard || timing.km < kFalseKm) continue;
        ++strangers;
        early += timing.early || timing.said < evidence_.fastest(timing.km) ? 1 : 0;
      }
    }
    Charge& charge = result_.of_cohort[cohort];
    charge.early = std::max<Share>(share_of(share_of(early, strangers), kColluders) - kWhole, 0);
    charge.record =
        2 * share_in(cohort, Kind::kMoved) + (changes_.is_congested() ? kWhole : kDoubt) * refused / size_of(cohort);
  }

  OtherTowns::Heed outside(std::uint32_t cohort) const {
    return [this, cohort](const Timing& timing) { return cohorts_.cohort_of[timing.partner] == cohort ? 0 : kWhole; };
  }
  Word word_on(std::span<const std::uint32_t> relays) {
    return other_towns_.word_on(relays, outside(cohorts_.cohort_of[relays.front()]));
  }

  void hear_other_towns() {
    words_.resize(cohorts_.size());
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (!is_anchor(cohort)) words_[cohort] = word_on(cohorts_.members[cohort]);
    }
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      if (cohorts_.cohort_of[relay] == Cohorts::kNone && evidence_.standing(relay).witness)
        stray_words_[relay] = word_on({&relay, 1});
    }
  }

  // Of two who contradict each other, the one that other towns find later is likelier to lie, or to have the bad route.
  // That cannot wholly excuse a deep rift, since a liar at a hub is later than nobody. Where the rift is new, one of
  // the two has moved, and only a shift of the other excuses a deep one.
  Share blame_by(const Dissenter& dissenter, std::uint32_t cohort) const {
    if (words_.empty() || dissenter.unmet) return kEven;
    const std::uint32_t own = cohorts_.cohort_of[dissenter.witness];
    const Word& theirs = own == Cohorts::kNone ? stray_words_[dissenter.witness] : words_[own];
    const Share shifted = 2 * (words_[cohort].shift - theirs.shift);
    const Share later = (words_[cohort].lateness - theirs.lateness) / (dissenter.news ? 2 : 1) + shifted;
    const Share even = kEven + (dissenter.news ? kDoubt : times(kFaint, dissenter.depth));
    const Share least = dissenter.news ? std::clamp<Share>(kEven + share_of(shifted, kLag), 0, kEven) : kWhole / 2;
    return std::clamp(even + share_of(later, kLag), times(dissenter.depth, least), kMostProof + kDoubt);
  }

  // The mean blame, in full if the dissenters fill their allowance. A refusal's dissent is remembered while enough of
  // its town are quiet to have been its authors.
  void weigh_dissent() {
    const std::size_t sides = cohorts_.sides.size();
    std::vector<Share> against(sides);
    std::vector<Share> heads(sides);
    for (std::size_t side = 0; side < sides; ++side) {
      heads[side] = kWhole * std::ssize(cohorts_.sides[side].relays);
      for (const Dissenter& dissenter : dissenters_[side]) against[side] += dissenter.voice;
    }
    const Allowance allowance(against, heads);
    result_.usual_dissent = allowance.usual_rate();
    result_.dissent.clear();
    std::vector<Share> sums(cohorts_.size());
    for (std::size_t side = 0; side < sides; ++side) {
      const auto& [cohort, relays] = cohorts_.sides[side];
      Share blame = 0;
      for (const Dissenter& dissenter : dissenters_[side]) blame += dissenter.voice * blame_by(dissenter, cohort);
      blame -= times(blame, ramp(allowance.background(heads[side]), against[side]));
      blame /= std::max(against[side], std::min(allowance.of(heads[side]), heads[side] / 2));
      is_disputed_[side] = against[side] >= allowance.of(heads[side]) + kChance * kWhole;
      Share remembered = 0;
      for (const std::uint32_t relay : relays) remembered += evidence_.standing(relay).dispute;
      if (remembered > 0) {
        const auto quiet = std::ranges::count_if(
            evidence_.towns.relays[evidence_.towns.town_of[relays.front()]], [&](std::uint32_t witness) {
              return is_quiet(witness) && cohorts_.cohort_of[witness] != cohorts_.sides[side].cohort;
            });
        remembered =
            times(remembered, ramp(kWhole * quiet + (changes_.kinds[relays.front()] == Kind::kNew ? against[side] : 0),
                                   least_allowance(heads[side])));
      }
      sums[cohort] +=
          std::ssize(relays) * result_.dissent.emplace_back(std::max(blame, remembered / std::ssize(relays)));
    }
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (!is_anchor(cohort)) result_.of_cohort[cohort].dissent = sums[cohort] / size_of(cohort);
    }
  }

  // A test for admission, which is never held against seats. A few late relays are common, and a late crowd is not.
  // Under a full alarm, every cohort needs some proof.
  void weigh_oddness() {
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (is_anchor(cohort)) continue;
      const Word& word = words_[cohort];
      const Share size = ramp(logarithm(size_of(cohort) + kFew / 2), logarithm(kLargeTown / 4));
      const Share crowded = ramp(kWhole * size_of(cohort), kCrowd * evidence_.size());
      const Share shy = std::clamp<Share>(share_of(word.silence, kShy) - kWhole, 0, kMostProof);
      const Share odd =
          times(std::max<Share>(word.lateness, 0), size) + times(kDoubt, crowded) + shy + times(kEven, result_.alarm);
      result_.of_cohort[cohort].odd = times(odd, share_in(cohort, Kind::kNew));
    }
  }

  // Where most of a country is disputed, its other towns may only lack the honest witnesses to dissent. So they prove
  // nothing, unless the disputed are more than can collude.
  Share proof_of(std::uint32_t cohort) {
    const auto heed = [&, is_outside = outside(cohort)](const Timing& timing) {
      const std::int64_t lead = timing.abroad ? 0 : leads_[evidence_.country(timing.partner)];
      return lead > 0 && lead <= times(evidence_.size(), kColluders) ? 0 : is_outside(timing);
    };
    return std::min(share_of(other_towns_.vote_on(cohorts_.members[cohort], heed), kProof), kMostProof);
  }

  void seek_proof() {
    leads_.clear();
    for (std::size_t side = 0; side < cohorts_.sides.size(); ++side) {
      for (const std::uint32_t relay : cohorts_.sides[side].relays)
        leads_[evidence_.country(relay)] += result_.dissent[side] >= kWhole ? 1 : -1;
    }
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      Charge& charge = result_.of_cohort[cohort];
      charge.proof = charge.gross() >= kWhole ? proof_of(cohort) : 0;
    }
    believe();
  }

  void believe() {
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      for (const std::uint32_t relay : cohorts_.members[cohort])
        result_.believed[relay] = result_.of_cohort[cohort].refuses() ? 0 : 1;
    }
  }

  // A disputed side cannot hide in an anchor, which a chain of false claims could have joined it to. It needs proof of
  // its own. The anchor can give that only from
  // where more of it lie within reach than can collude.
  void try_sides() {
    const std::int64_t reach = chord_squared(Kilometres{kReachKm});
    const auto is_many = [&](std::int64_t relays) { return relays > times(evidence_.size(), kColluders); };
    std::vector<bool> is_core;
    for (const Side& side : cohorts_.sides) {
      std::int64_t near = 0;
      for (const Side& other : cohorts_.sides) {
        if (other.cohort == side.cohort && chord_squared(place_of(side), place_of(other)) < reach)
          near += std::ssize(other.relays);
      }
      is_core.push_back(is_many(near));
    }
    for (std::size_t index = 0; index < cohorts_.sides.size(); ++index) {
      const Side& side = cohorts_.sides[index];
      if (!is_disputed_[index] || !is_anchor(side.cohort) || is_many(std::ssize(side.relays))) continue;
      if (changes_.kinds[side.relays.front()] == Kind::kSteady) continue;  // Objection deals with those.
      const OtherTowns::Heed heed = [&](const Timing& timing) {
        return is_core[cohorts_.side_of[timing.partner]] || cohorts_.cohort_of[timing.partner] != side.cohort ? kWhole
                                                                                                              : 0;
      };
      std::vector<std::uint32_t> dissenters;
      for (const Dissenter& dissenter : dissenters_[index]) dissenters.push_back(dissenter.witness);
      const Share later = other_towns_.word_on(side.relays, heed).lag() - other_towns_.word_on(dissenters, heed).lag();
      const Charge& own = result_.of_side[index] = {
          .dissent = std::max<Share>(kEven + share_of(later, kLag), 0),
          .proof = std::min(share_of(other_towns_.vote_on(side.relays, heed), kProof), kMostProof)};
      if (own.refuses())
        for (const std::uint32_t relay : side.relays) result_.believed[relay] = 0;
    }
  }

  // Any world has a few late groups that nobody disputes or proves. Where there are many, most of them lie. No one
  // group counts for much, so a slow country raises no alarm.
  void raise_alarm() {
    Share late = 0;  // In relays.
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      const Charge& charge = result_.of_cohort[cohort];
      if (size_of(cohort) < kFew / 2 || 2 * charge.dissent > kWhole || 2 * share_in(cohort, Kind::kNew) <= kWhole)
        continue;
      if (words_[cohort].lateness + charge.early < kLag || 2 * proof_of(cohort) > kWhole) continue;
      late += std::min(kWhole * size_of(cohort), kCrowd * evidence_.size() / kChance);
    }
    result_.alarm = ramp(late - kCrowd * evidence_.size(), kCrowd * evidence_.size());
  }

  const Evidence& evidence_;
  const Changes& changes_;
  const Cohorts& cohorts_;
  std::vector<std::vector<Dissenter>> dissenters_;  // By side.
  std::vector<Word> words_;                         // By cohort. Empty until other towns are heard.
  std::vector<Word> stray_words_ = std::vector<Word>(evidence_.size());       // By relay.
  std::vector<bool> is_disputed_ = std::vector<bool>(cohorts_.sides.size());  // By side.
  boost::container::flat_map<Country, std::int64_t> leads_;  // Of its disputed witnesses over the rest.
  Charges result_;
  OtherTowns other_towns_;
};

}  // namespace

Share least_allowance(Share heads) { return kBase + times(static_cast<Share>(square_root(heads * kWhole)), kRoot); }

// No town counts for so many that it can be the middle one alone.
Allowance::Allowance(std::span<const Share> against, std::span<const Share> heads) {
  std::vector<Share> rates;
  for (std::size_t group = 0; group < heads.size(); ++group) {
    if (heads[group] < kFew * kWhole || heads[group] <= against[group]) continue;
    rates.insert(rates.end(), std::min(heads[group] / kWhole, std::int64_t{kLargeTown}),
                 share_of(against[group], heads[group]));
  }
  usual_rate_ = scoring::quantile(rates, 2).value_or(0);
}

// More than the colluders' share is a fault of the network, which must excuse nobody.
Share Allowance::background(Share heads) const {
  return usual_rate_ < kBar ? times(std::min(heads, kLargeTown * kWhole / 2), usual_rate_) / 2 : 0;
}

Share Allowance::of(Share heads) const {
  const Share scattered = times(heads, times(kScatter, std::max<Share>(usual_rate_ - kLeastRate, 0)));
  return least_allowance(heads) + scattered;
}

Charges charge(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts) {
  return Court(evidence, changes, cohorts).take();
}

}  // namespace driftway::rule3
