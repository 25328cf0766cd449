#include "frozen/rule4/charges.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <ranges>

#include "audit/quantile.h"
#include "frozen/rule4/other_towns.h"

namespace driftway::rule4 {
namespace {

struct Dissenter {
  Share voice = 0;
  Share depth = 0;  // Of the rift, from kSlowestLine to kRift.
  bool news = false;
  std::uint32_t witness = 0;
  bool unmet = false;
  bool says_so = true;  // Its own report has the rift.
  bool is_own_doing = false;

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
    for (std::uint32_t side = 0; side < cohorts.sides.size(); ++side) {
      hear_strays(side);
      find_unmet(side);
    }
    weigh_dissent();
    for (const Side& side : cohorts.sides) find_dominance(side);
    believe();
    if (evidence.may_all_collude(std::ranges::count(result_.believed, 1))) believe_all();
    for (const bool is_first : {true, false}) {
      hear_other_towns();
      weigh_dissent();
      weigh_oddness();
      seek_proof();
      if (is_first) raise_alarm();
    }
    seek_proof();
    try_sides();
    try_movers();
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

  // By its own report too, it is too quick for its claim toward more far witnesses than can be misplaced themselves.
  bool is_misplaced(std::uint32_t witness) const {
    Mean hasty;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (timing.heard && timing.asked && timing.km >= (timing.stranger ? kFalseKm : kRegionKm))
        hasty.add(timing.raw < evidence_.fastest(timing.km) ? kWhole : 0, kVoice);
    }
    return hasty.share() > kFramed;
  }

  // A witness dissents from each side near it whose cohort has shown it no good time. Only a seat can dissent from
  // seats, and only if the rift is new. A seat that has lapsed for a day has neither shield. A stray
  // may only have a bad line, unless it has kept its times abroad where its neighbours have not. A pair has the
  // slower of its two reports, so whoever slanders a neighbour is disputed in turn.
  void find_dissent(std::uint32_t witness) {
    const std::uint32_t own = cohorts_.cohort_of[witness];
    const auto is_other = [&](const Timing& timing) {
      const std::uint32_t cohort = cohorts_.cohort_of[timing.partner];
      return timing.km < kNextKm && timing.asked && cohort != Cohorts::kNone && cohort != own;
    };
    if (std::ranges::none_of(evidence_.timings_of(witness), is_other)) return;
    if (changes_.kinds[witness] == Kind::kNew && is_misplaced(witness)) return;
    const auto excess = [&](const Timing& timing) {
      return timing.slower() - evidence_.relays[witness].line - kSlowestLine;
    };
    boost::container::flat_map<std::uint32_t, Ticks> least;  // By cohort. Negative if it has shown a good time.
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (!timing.asked || (!timing.quick && timing.km >= kNextKm)) continue;
      Ticks& known = least.try_emplace(cohorts_.cohort_of[timing.partner], kSilence).first->second;
      known = std::min(known, timing.quick ? -1 : excess(timing));
    }
    boost::container::flat_map<std::uint32_t, Dissenter> by_side;
    // Neither a lost probe nor a new pair makes an old rift new.
    boost::container::flat_map<std::uint32_t, std::int32_t> old_leads;
    boost::container::flat_map<std::uint32_t, std::int32_t> own_word_leads;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (!is_other(timing) || least[cohorts_.cohort_of[timing.partner]] < 0 || changes_.is_set_aside(witness, timing))
        continue;
      const bool is_seat =
          changes_.kinds[timing.partner] != Kind::kNew && evidence_.standing(timing.partner).lapse < kMemory;
      if (is_seat && changes_.kinds[witness] == Kind::kNew) continue;
      const bool news =
          changes_.kinds[timing.partner] != Kind::kNew && changes_.kinds[witness] != Kind::kNew &&
          changes_.news(witness, timing.partner, timing.slower(), timing) + evidence_.relays[timing.partner].line / 2 >
              kSlowestLine;
      const bool is_old = is_seat && !news;
      old_leads[cohorts_.side_of[timing.partner]] += is_old                                              ? 1
                                                     : timing.slower() == kSilence || !timing.has_past() ? -1
                                                                                                         : -kFew;
      if (is_old) continue;
      const bool is_faint = own == Cohorts::kNone && !(news && changes_.is_spared[witness]);
      const bool is_across_fault = timing.abroad && changes_.in_fault[timing.partner];
      const Share voice = times(is_faint ? kFaint : kWhole, timing.km < kTownKm && !is_across_fault ? kWhole : kFaint);
      Dissenter& strongest = by_side[cohorts_.side_of[timing.partner]];
      // A deep rift doubles a stray's voice against founders, which one lost probe must not do.
      const Ticks rift = is_faint && changes_.kinds[timing.partner] == Kind::kNew
                             ? least[cohorts_.cohort_of[timing.partner]]
                             : excess(timing);
      strongest = std::max(strongest, {.voice = voice,
                                       .depth = ramp(rift, kRift - kSlowestLine),
                                       .news = news,
                                       .witness = witness,
                                       .is_own_doing = changes_.is_own_doing(witness, timing.partner)});
      own_word_leads[cohorts_.side_of[timing.partner]] +=
          timing.told < evidence_.relays[witness].line + kSlowestLine ? -1 : 1;
    }
    for (const auto& [side, dissenter] : by_side) {
      if (old_leads[side] >= 0) continue;
      dissenters_[side].emplace_back(dissenter).says_so = own_word_leads[side] >= 0;
      result_.dissenters[side].push_back({witness});
    }
  }

  // In a flood the few honest seldom draw each other, and so are strays. One may have a bad line, but few lines explain
  // a deep rift. So several who find one count up to double against those who have no seats.
  void hear_strays(std::uint32_t side) {
    if (dissenters_[side].size() < 2 || changes_.kinds[cohorts_.sides[side].relays.front()] != Kind::kNew) return;
    for (Dissenter& dissenter : dissenters_[side]) {
      if (cohorts_.cohort_of[dissenter.witness] == Cohorts::kNone)
        dissenter.voice += times(dissenter.voice, dissenter.depth);
    }
  }

  // It has been heard within a day, and is not now. In a thin epoch, founders who never were count too.
  bool is_quiet(std::uint32_t witness) const {
    const Standing& standing = evidence_.standing(witness);
    if (evidence_.subjects[witness].is_unlisted_witness) return true;
    return !evidence_.relays[witness].filed && standing.witness &&
           (standing.seated || standing.misses > 0 || evidence_.is_thin()) && standing.absences < kMemory;
  }

  // Relays that are new or have moved must not get in by avoiding their neighbours: by dodging, by an address family,
  // or by sleeping until an outage. So the neighbours whose cohort has timed none of theirs are taken to dissent. So
  // are the quiet, if they are as many as those of the cohort who were up in the last epoch, or in a thin
  // epoch twice those of the side.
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
        if (evidence_.subjects[witness].families == kIpv6 && evidence_.relays[witness].has_rare_family) continue;
        if (!met.contains(cohorts_.cohort_of[witness]))
          unmet.push_back(witness);
        else if (is_quiet(witness))
          quiet.push_back(witness);
      }
    }
    const auto was_up = [&](std::uint32_t relay) { return evidence_.standing(relay).absences == 0; };
    const bool are_many = std::ssize(quiet) >= std::ranges::count_if(cohorts_.members[cohort], was_up) ||
                          (evidence_.is_thin() && std::ssize(quiet) >= 2 * std::ranges::count_if(relays, was_up));
    if (changes_.kinds[relays.front()] == Kind::kNew && are_many) unmet.insert(unmet.end(), quiet.begin(), quiet.end());
    for (const std::uint32_t witness : unmet | std::views::take(relays.size() + kFew)) {  // More would add nothing.
      dissenters_[side].push_back({.voice = kWhole, .witness = witness, .unmet = true});
      result_.unmet[side].push_back({witness});
    }
  }

  // Strangers are drawn evenly, so the colluders are only their share of them. Twice that share costs a charge of 1.
  // A slow answer cannot undo a fast one, so that charge only fades.
  void read_record(std::uint32_t cohort) {
    result_.of_cohort[cohort].anchor = is_anchor(cohort);
    if (is_anchor(cohort)) return;
    std::int64_t refused = 0;
    std::int64_t early = 0;
    std::int64_t strangers = kFew;
    Share remembered = 0;
    for (const std::uint32_t relay : cohorts_.members[cohort]) {
      refused += evidence_.standing(relay).misses > 0 && evidence_.standing(relay).unopposed < kProbation ? 1 : 0;
      remembered += evidence_.standing(relay).haste * kFading;
      for (const Timing& timing : evidence_.timings_of(relay)) {
        if (!timing.stranger || !timing.heard || timing.km < kFalseKm) continue;
        ++strangers;
        early += timing.early || timing.said < evidence_.fastest(timing.km) ? 1 : 0;
      }
    }
    Charge& charge = result_.of_cohort[cohort];
    charge.early = std::max(share_of(share_of(early, strangers), kColluders) - kWhole, remembered / size_of(cohort));
    charge.record = (has_stayers(cohort) ? 0 : charge_for_leaving(cohort)) +
                    (changes_.is_congested() ? kWhole : kDoubt) * refused / size_of(cohort);
  }

  // If many have left, it is in full, since the rest are still beside those.
  Share charge_for_leaving(std::uint32_t cohort) const {
    const std::int64_t gone =
        std::ranges::count_if(cohorts_.members[cohort], [&](std::uint32_t relay) { return changes_.has_left[relay]; });
    const Share share = share_of(gone, size_of(cohort));
    return 2 * (share > kShifted && gone >= kFew ? kWhole : share);
  }

  // Its steady members are not merely the luckiest of its movers: hardly any of their pairs is slower.
  bool has_stayers(std::uint32_t cohort) const {
    std::int64_t steady = 0;
    Share shifted = 0;
    for (const std::uint32_t relay : cohorts_.members[cohort]) {
      if (changes_.kinds[relay] != Kind::kSteady || changes_.in_fault[relay]) continue;
      ++steady;
      shifted += changes_.shifted[relay];
    }
    return steady >= kChance + size_of(cohort) / kGrowth && 4 * shifted < steady * kShifted;
  }

  // Where some of a cohort have stayed, its movers alone answer for leaving.
  void try_movers() {
    for (std::size_t index = 0; index < cohorts_.sides.size(); ++index) {
      const auto& [cohort, relays] = cohorts_.sides[index];
      if (changes_.kinds[relays.front()] != Kind::kMoved || is_anchor(cohort) || !has_stayers(cohort)) continue;
      Charge own = result_.of_cohort[cohort];
      own.record += charge_for_leaving(cohort);
      if (own.gross() < kWhole || result_.of_cohort[cohort].refuses()) continue;
      own.proof = proof_of(relays);
      charge_side(index, own);
    }
  }

  void charge_side(std::size_t side, const Charge& charge) {
    result_.of_side[side] = charge;
    if (!charge.refuses()) return;
    for (const std::uint32_t relay : cohorts_.sides[side].relays) result_.believed[relay] = 0;
  }

  OtherTowns::Heed outside(std::uint32_t cohort) const {
    return [this, cohort](const Timing& timing) { return cohorts_.cohort_of[timing.partner] == cohort ? 0 : kWhole; };
  }
  // A party to a dispute could make its opponents seem late, so it is hardly heard unless other towns prove it.
  // So could the towns around a dominant cohort.
  Word word_on(std::span<const std::uint32_t> relays) {
    const OtherTowns::Heed is_outside = outside(cohorts_.cohort_of[relays.front()]);
    const bool is_dominated = is_dominated_[evidence_.towns.town_of[relays.front()]];
    return other_towns_.word_on(relays, [&](const Timing& timing) -> Share {
      if (is_dominated && timing.km < kReachKm && !is_anchor(cohorts_.cohort_of[timing.partner])) return 0;
      const Charge& charge = result_.of_cohort[cohorts_.cohort_of[timing.partner]];
      return times(is_outside(timing), std::max(kWhole - ramp(charge.dissent - charge.proof, kFaint), kColluders));
    });
  }

  void hear_other_towns() {
    words_.resize(cohorts_.size());
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (is_anchor(cohort)) continue;
      words_[cohort] = word_on(cohorts_.members[cohort]);
      is_watched_[cohort] = result_.of_cohort[cohort].dissent > 0
                                ? other_towns_.watch(cohorts_.members[cohort], provers_of(cohort))
                                : is_watched_[cohort];
    }
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      if (cohorts_.cohort_of[relay] == Cohorts::kNone && evidence_.standing(relay).witness)
        stray_words_[relay] = word_on({&relay, 1});
    }
  }

  // Of two who contradict each other, the one that other towns find later is likelier to lie, or to have the bad route.
  // That cannot wholly excuse a deep rift, since a liar at a hub is later than nobody. In a small town that nobody
  // watches, it excuses none unless the dissenter is plainly late. Where the rift is new, one of
  // the two has moved, and only a shift of the other excuses a deep one.
  Share blame_by(const Dissenter& dissenter, std::uint32_t cohort) const {
    if (words_.empty() || dissenter.unmet) return kEven;
    const std::uint32_t own = cohorts_.cohort_of[dissenter.witness];
    const Word& theirs = own == Cohorts::kNone ? stray_words_[dissenter.witness] : words_[own];
    const bool may_be_at_hub = !is_watched_[cohort] && theirs.lateness < kLag && size_of(cohort) < kLargeTown;
    const Share unexcused = may_be_at_hub ? kEven : kWhole / 2;
    const auto blame_beside = [&](const Word& other) {
      const Share shifted = 2 * (words_[cohort].shift - other.shift);
      const Share later = (words_[cohort].lateness - other.lateness) / (dissenter.news ? 2 : 1) + shifted;
      const Share even = kEven + (dissenter.news ? kDoubt : times(kFaint, dissenter.depth));
      const Share least = dissenter.news ? std::clamp<Share>(kEven + share_of(shifted, kLag), 0, kEven) : unexcused;
      return std::clamp(even + share_of(later, kLag), times(dissenter.depth, least), kMostProof + kDoubt);
    };
    // Seats that other towns watch are not blamed the more for what colluders alone could report of them.
    if (dissenter.news && is_watched_[cohort] && words_[cohort].shift < kBar)
      return std::min(blame_beside(theirs), kEven + kDoubt);
    // A shift that may be framed lessens the blame of the unwatched, but never so far that they stand.
    return std::max(blame_beside(theirs),
                    is_watched_[cohort] ? 0 : std::min(blame_beside(theirs.unframed()), kEven + kDoubt));
  }

  // So few founders that their town's only honest witness has nobody to form a cohort with.
  bool is_handful(const Side& side) const {
    return changes_.kinds[side.relays.front()] == Kind::kNew && size_of(side.cohort) < kFew;
  }

  // A witness that reports seats quick, while they report it slow, has left or is slandered. Either way they are where
  // they claim. So that counts against them only if slander would have won them much of their town.
  bool is_dismissed(const Dissenter& dissenter, std::size_t side) const {
    const Share stake = share_of(std::ssize(dissenters_[side]), std::ssize(cohorts_.sides[side].relays));
    return dissenter.news && (dissenter.is_own_doing || (!dissenter.says_so && stake < kQuick));
  }

  // The mean blame, in full if the dissenters fill their allowance. A refusal's dissent is remembered while enough of
  // its authors are silenced. One without a report may be in the cohort merely because that calls it quick.
  void weigh_dissent() {
    const std::size_t sides = cohorts_.sides.size();
    std::vector<Share> against(sides);
    std::vector<Share> heads(sides);
    for (std::size_t side = 0; side < sides; ++side) {
      heads[side] = kWhole * std::ssize(cohorts_.sides[side].relays);
      for (const Dissenter& dissenter : dissenters_[side]) against[side] += dissenter.voice;
    }
    const Allowance allowance(against, heads, evidence_.size());
    result_.usual_dissent = allowance.usual_rate();
    result_.dissent.clear();
    std::vector<Share> sums(cohorts_.size());
    for (std::size_t side = 0; side < sides; ++side) {
      const auto& [cohort, relays] = cohorts_.sides[side];
      Share blame = 0;
      for (const Dissenter& dissenter : dissenters_[side]) {
        if (is_dismissed(dissenter, side))
          against[side] -= dissenter.voice;
        else
          blame += dissenter.voice * blame_by(dissenter, cohort);
      }
      blame -= times(blame, ramp(allowance.background(heads[side]), against[side]));
      const Share enough = times(heads[side] / 2, is_handful(cohorts_.sides[side]) ? kFaint : kWhole);
      blame /= std::max(against[side], std::min(allowance.of(heads[side]), enough));
      is_disputed_[side] = against[side] >= allowance.of(heads[side]) + kChance * kWhole;
      Share remembered = 0;
      for (const std::uint32_t relay : relays) remembered += evidence_.standing(relay).dispute * kFading;
      if (remembered > 0) {
        const auto quiet = std::ranges::count_if(
            evidence_.towns.relays[evidence_.towns.town_of[relays.front()]], [&](std::uint32_t witness) {
              return changes_.is_silenced(witness) &&
                     (cohorts_.cohort_of[witness] != cohorts_.sides[side].cohort || !evidence_.relays[witness].filed);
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

  std::int64_t towns_of(std::uint32_t cohort) const {
    boost::container::flat_set<std::uint32_t> towns;
    for (const std::uint32_t relay : cohorts_.members[cohort]) towns.insert(evidence_.towns.town_of[relay]);
    return std::ssize(towns);
  }

  std::int64_t least_crowd() const { return std::max<std::int64_t>(kLargeTown, times(evidence_.size(), kCrowd)); }

  // A disputed cohort's founders in one place may outnumber all other witnesses within kFalseKm by a whole crowd.
  // Whoever brought those could have brought the towns around too.
  void find_dominance(const Side& side) {
    if (size_of(side.cohort) <= least_crowd() || 2 * result_.of_cohort[side.cohort].dissent < kWhole) return;
    const std::int64_t region = chord_squared(Kilometres{kFalseKm});
    const std::int64_t next_door = chord_squared(Kilometres{kNextKm});
    std::int64_t lead = 0;
    for (const Side& other : cohorts_.sides) {
      const std::int64_t apart = chord_squared(place_of(side), place_of(other));
      const bool is_of_crowd =
          other.cohort == side.cohort && apart < next_door && changes_.kinds[other.relays.front()] == Kind::kNew;
      if (apart < region) lead += (is_of_crowd ? 1 : -1) * std::ssize(other.relays);
    }
    if (lead <= least_crowd()) return;
    is_dominant_[side.cohort] = true;
    is_dominated_[evidence_.towns.town_of[side.relays.front()]] = true;
  }

  // No other town watches it, it is most of its country, and it is far too large for so lonely a place. Towns nearby
  // excuse less of that if it is dominant, and still disputed once they are heard.
  bool is_flood(std::uint32_t cohort) {
    if (size_of(cohort) <= least_crowd()) return false;
    const std::uint32_t first = cohorts_.members[cohort].front();
    const auto is_compatriot = [&](const Subject& other) {
      return other.standing.witness && other.claim.country == evidence_.country(first);
    };
    if (2 * size_of(cohort) <= std::ranges::count_if(evidence_.subjects, is_compatriot)) return false;
    const Point& place = evidence_.towns.claimed[first];
    const auto is_near = [&, reach = chord_squared(Kilometres{kReachKm})](const Point& centre) {
      return chord_squared(place, centre) < reach;
    };
    const std::int64_t towns = std::ranges::count_if(evidence_.towns.centres, is_near);
    const bool is_disputed = is_dominant_[cohort] && result_.of_cohort[cohort].dissent >= kFaint;
    return size_of(cohort) > least_crowd() * (is_disputed ? std::min<std::int64_t>(towns, 2) : towns) &&
           !other_towns_.watch(cohorts_.members[cohort], provers_of(cohort));
  }

  // How far it needs proof though nobody dissents. An alarm falls on
  // the late, and on those whose few towns may all lack an honest witness. The weaker it is, the fewer the liars are,
  // and the smaller the cohorts that it reaches.
  Share distrust_of(std::uint32_t cohort) {
    if (is_flood(cohort)) return kWhole;
    if (times(size_of(cohort), kWhole - result_.alarm) >= kFew / 2) return 0;
    const Share breadth = words_[cohort].lateness < kLag ? ramp(towns_of(cohort) - 1, kChance) : 0;
    return times(result_.alarm, kWhole - breadth);
  }

  // A test for admission, which is never held against seats. A few late relays are common, and a late crowd is not.
  void weigh_oddness() {
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (is_anchor(cohort) || share_in(cohort, Kind::kNew) == 0) continue;
      const Word& word = words_[cohort];
      const Share size = ramp(logarithm(size_of(cohort) + kFew / 2), logarithm(kLargeTown / 4));
      const Share crowded = ramp(kWhole * size_of(cohort), kCrowd * evidence_.size());
      const Share shy = std::clamp<Share>(share_of(word.silence, kShy) - kWhole, 0, kMostProof);
      const Share odd = times(std::max<Share>(word.lateness, 0), size) + times(kDoubt, crowded) + shy +
                        times(kEven, distrust_of(cohort));
      result_.of_cohort[cohort].odd = times(odd, share_in(cohort, Kind::kNew));
    }
  }

  // Where most of a country is disputed, its other towns may only lack the honest witnesses to dissent. So they prove
  // nothing, unless the disputed are more than can collude. Only an anchor proves a dominant cohort.
  OtherTowns::Heed provers_of(std::uint32_t cohort) {
    return [this, cohort, is_outside = outside(cohort)](const Timing& timing) -> Share {
      if (is_dominant_[cohort] && !is_anchor(cohorts_.cohort_of[timing.partner])) return 0;
      const std::int64_t lead = timing.abroad ? 0 : leads_[evidence_.country(timing.partner)];
      return lead > 0 && evidence_.may_all_collude(lead) ? 0 : is_outside(timing);
    };
  }
  Share proof_of(std::span<const std::uint32_t> relays) {
    const Share vote = other_towns_.vote_on(relays, provers_of(cohorts_.cohort_of[relays.front()]));
    Share most = 0;
    for (const std::uint32_t relay : relays) {
      const Standing& standing = evidence_.standing(relay);
      most += standing.seated ? kMostProof : standing.misses == 0 ? kFirstProof : kLaterProof;
    }
    return std::min(share_of(vote, kProof), most / std::ssize(relays));
  }

  void seek_proof() {
    leads_.clear();
    for (std::size_t side = 0; side < cohorts_.sides.size(); ++side) {
      for (const std::uint32_t relay : cohorts_.sides[side].relays)
        leads_[evidence_.country(relay)] += result_.dissent[side] >= kWhole ? 1 : -1;
    }
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      Charge& charge = result_.of_cohort[cohort];
      charge.proof = charge.gross() >= kWhole ? proof_of(cohorts_.members[cohort]) : 0;
    }
    believe();
  }

  // Nearly every cohort is disputed, as when probes split each town. So the rule must start from all of them.
  void believe_all() {
    for (const std::vector<std::uint32_t>& members : cohorts_.members) {
      for (const std::uint32_t relay : members) result_.believed[relay] = 1;
    }
  }

  void believe() {
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      for (const std::uint32_t relay : cohorts_.members[cohort])
        result_.believed[relay] = result_.of_cohort[cohort].refuses() ? 0 : 1;
    }
  }

  // A disputed side cannot hide in an anchor, which a chain of false claims could have joined it to. It needs proof of
  // its own. The anchor can give that only from where well more of it lie within reach than can collude.
  void try_sides() {
    const std::int64_t reach = chord_squared(Kilometres{kReachKm});
    std::vector<bool> is_core;
    for (const Side& side : cohorts_.sides) {
      std::int64_t near = 0;
      for (const Side& other : cohorts_.sides) {
        if (other.cohort == side.cohort && chord_squared(place_of(side), place_of(other)) < reach)
          near += std::ssize(other.relays);
      }
      is_core.push_back(near > times(evidence_.size(), kBar));
    }
    for (std::size_t index = 0; index < cohorts_.sides.size(); ++index) {
      const Side& side = cohorts_.sides[index];
      if (!is_disputed_[index] || !is_anchor(side.cohort) ||
          std::ssize(side.relays) > times(evidence_.size(), kColluders))
        continue;
      if (changes_.kinds[side.relays.front()] == Kind::kSteady) continue;  // Objection deals with those.
      const OtherTowns::Heed heed = [&](const Timing& timing) {
        return is_core[cohorts_.side_of[timing.partner]] || cohorts_.cohort_of[timing.partner] != side.cohort ? kWhole
                                                                                                              : 0;
      };
      std::vector<std::uint32_t> dissenters;
      for (const Dissenter& dissenter : dissenters_[index]) dissenters.push_back(dissenter.witness);
      const Share later = other_towns_.word_on(side.relays, heed).lag() - other_towns_.word_on(dissenters, heed).lag();
      charge_side(index, {.dissent = std::max<Share>(kEven + share_of(later, kLag), 0),
                          .proof = std::min(share_of(other_towns_.vote_on(side.relays, heed), kProof), kMostProof)});
    }
  }

  // Any world has a few late groups that nobody disputes or proves. Where there are many, most of them lie. No one
  // group counts for much, so a slow country raises no alarm. Seats count too, or it would end once a few got in.
  void raise_alarm() {
    Share late = 0;  // In relays.
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      const Charge& charge = result_.of_cohort[cohort];
      if (size_of(cohort) < kFew / 2 || 2 * charge.dissent > kWhole) continue;
      const Share lateness = std::max(words_[cohort].lateness, words_[cohort].lateness_nearby - kLag / 2);
      if (lateness + charge.early < kLag || 2 * proof_of(cohorts_.members[cohort]) > kWhole) continue;
      late += std::min(kWhole * size_of(cohort), kCrowd * evidence_.size() / kChance);
    }
    result_.alarm = ramp(late - kUsuallyLate * evidence_.size(), kCrowd * evidence_.size());
  }

  const Evidence& evidence_;
  const Changes& changes_;
  const Cohorts& cohorts_;
  std::vector<std::vector<Dissenter>> dissenters_;  // By side.
  std::vector<Word> words_;                         // By cohort. Empty until other towns are heard.
  std::vector<Word> stray_words_ = std::vector<Word>(evidence_.size());         // By relay.
  CheckedVector<bool> is_disputed_ = std::vector<bool>(cohorts_.sides.size());  // By side.
  CheckedVector<bool> is_watched_ = CheckedVector<bool>(cohorts_.size());       // By cohort, once it is disputed.
  boost::container::flat_map<Country, std::int64_t> leads_;                 // Of its disputed witnesses over the rest.
  CheckedVector<bool> is_dominant_ = CheckedVector<bool>(cohorts_.size());  // By cohort.
  CheckedVector<bool> is_dominated_ = CheckedVector<bool>(evidence_.towns.size());  // By town.
  Charges result_;
  OtherTowns other_towns_;
};

}  // namespace

Share least_allowance(Share heads) { return kBase + times(static_cast<Share>(square_root(heads * kWhole)), kRoot); }

// No town counts for so many that it can be the middle one alone. Nor is there a usual rate if the colluders could be
// half of those who show it.
Allowance::Allowance(std::span<const Share> against, std::span<const Share> heads, std::int64_t roster) {
  std::vector<Share> rates;
  Share counted = 0;
  for (std::size_t group = 0; group < heads.size(); ++group) {
    if (heads[group] < kFew * kWhole || heads[group] <= against[group]) continue;
    counted += heads[group];
    rates.insert(rates.end(), std::min(heads[group] / kWhole, std::int64_t{kLargeTown}),
                 share_of(against[group], heads[group]));
  }
  if (counted > 2 * kColluders * roster) usual_rate_ = scoring::quantile(rates, 2).value_or(0);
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

}  // namespace driftway::rule4
