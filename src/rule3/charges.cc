#include "rule3/charges.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::rule3 {
namespace {

constexpr std::int64_t kFewestInCrowd = 10;
constexpr std::int64_t kVoice = scoring::Rivals::kFullVoice;
//  // Proof spreads one cohort further in each.

struct Dissenter {
  std::uint32_t witness = 0;
  Share weight = 0;
  Share depth = 0;
};

// What other towns say of a cohort, or of one stray.
struct Word {
  Share lag = 0;
  Share lonely = 0;  // How few they are.
  Share crowd = 0;   // How far it outnumbers them.
};

class Court {
 public:
  Court(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts)
      : evidence_(evidence),
        changes_(changes),
        cohorts_(cohorts),
        dissenters_(cohorts.sides.size()),
        words_(cohorts.size()),
        lags_(evidence.size()),
        voices_(cohorts.sides.size()),
        sound_(evidence.size()) {
    result_.of_cohort.resize(cohorts.size());
    result_.believed.resize(evidence.size());
    for (std::uint32_t witness = 0; witness < evidence.size(); ++witness) find_dissent(witness);
    read_conduct();
    weigh_dissent();
    add_up(false);
    for (int round = 0; round < kRounds; ++round) {
      if (round < kLagRounds) {
        hear_other_towns();
        weigh_dissent();
      }
      add_up(true);
      if (round == 0) raise_alarm();
    }
    refuse();
  }

  Charges take() { return std::move(result_); }

 private:
  std::int64_t size_of(std::uint32_t cohort) const { return std::ssize(cohorts_.members[cohort]); }
  bool is_anchor(std::uint32_t cohort) const { return kWhole * size_of(cohort) > kAnchor * evidence_.size(); }
  Share share_in(std::uint32_t cohort, Kind kind) const {
    const auto is_of_kind = [&](std::uint32_t relay) { return changes_.kinds[relay] == kind; };
    return share_of(std::ranges::count_if(cohorts_.members[cohort], is_of_kind), size_of(cohort));
  }

  // A witness dissents from each side near it whose cohort has shown it no good time.
  void find_dissent(std::uint32_t witness) {
    const Ticks line = evidence_.relays[witness].line;
    const auto is_other = [&](const Timing& timing) {
      const std::uint32_t cohort = cohorts_.cohort_of[timing.partner];
      return timing.km < kNextKm && timing.asked && cohort != Cohorts::kNone && cohort != cohorts_.cohort_of[witness];
    };
    if (std::ranges::none_of(evidence_.timings_of(witness), is_other)) return;
    boost::container::flat_set<std::uint32_t> good;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (timing.quick || (timing.km < kNextKm && timing.slower() - line < kSlowestLine)) {
        good.insert(cohorts_.cohort_of[timing.partner]);
      }
    }
    boost::container::flat_map<std::uint32_t, std::pair<Share, Share>> weights;  // By side.
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (!is_other(timing) || good.contains(cohorts_.cohort_of[timing.partner])) continue;
      if (changes_.is_set_aside(witness, timing)) continue;
      const bool is_seat = changes_.kinds[timing.partner] != Kind::kNew;
      if (is_seat && !evidence_.standing(witness).seated) continue;
      const bool is_news = is_seat && changes_.is_slower(timing.slower() - kShift, timing);
      const Share depth = ramp(timing.slower() - line - kSlowestLine, kRift - kSlowestLine);
      Share weight = is_news ? kNews : kShallow + (kWhole - kShallow) * depth / kWhole;
      if (cohorts_.cohort_of[witness] == Cohorts::kNone && !is_news) weight = weight * kStrayVoice / kWhole;
      if (is_seat && !is_news) weight = weight * kOld / kWhole;
      auto& most = weights[cohorts_.side_of[timing.partner]];
      most = std::max(most, std::pair(timing.km < kTownKm ? weight : weight * kNextVoice / kWhole, is_news   ? -1
                                                                                                   : is_seat ? 0
                                                                                                             : depth));
    }
    for (const auto& [side, weight] : weights) dissenters_[side].push_back({witness, weight.first, weight.second});
  }

  void read_conduct() {
    struct Conduct {
      Share silent = 0;
      Share early = 0;
    };
    std::vector<Share> silences;
    std::vector<Conduct> conduct(cohorts_.size());
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      std::int64_t refused = 0;
      std::int64_t early = 0;
      std::int64_t strangers = kFewestInCrowd;
      std::int64_t silent = 0;
      std::int64_t others = kMostPartners;
      for (const std::uint32_t relay : cohorts_.members[cohort]) {
        refused += evidence_.standing(relay).misses > 0 ? 1 : 0;
        for (const Timing& timing : evidence_.timings_of(relay)) {
          if (!timing.heard || cohorts_.cohort_of[timing.partner] == cohort) continue;
          if (timing.km >= kSilKm) {
            ++others;
            silent += timing.said == kSilence && !timing.early ? 1 : 0;
          }
          if (!timing.stranger || timing.km < kFalseKm) continue;
          ++strangers;
          early += timing.early || timing.said < evidence_.fastest(timing.km) ? 1 : 0;
        }
      }
      conduct[cohort] = {share_of(silent, others), share_of(early, strangers)};
      if (size_of(cohort) >= kFewestInCrowd) silences.push_back(conduct[cohort].silent);
      result_.of_cohort[cohort].record = kShiftCharge * 0 + kMovedCharge * share_in(cohort, Kind::kMoved) / kWhole +
                                         kSticky * refused / size_of(cohort);
    }
    const Share usual = scoring::quantile(silences, 2).value_or(0);
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      result_.of_cohort[cohort].amiss =
          kEarly * std::max<Share>(conduct[cohort].early - kEarlyFrom, 0) / kWhole +
          std::clamp<Share>(kSilent * (conduct[cohort].silent - usual - 10) / kWhole, 0, kMostSilent);
    }
  }

  // Calls visit(relay, timing, voice) for their pairs with sound cohorts of other towns. The n pairs with one side
  // share their routes, so they weigh √n, and no more than that side has relays.
  void for_other_towns(std::span<const std::uint32_t> relays, const auto& visit) {
    const std::uint32_t cohort = cohorts_.cohort_of[relays.front()];
    std::vector<std::pair<std::uint32_t, const Timing*>> pairs;
    std::vector<std::uint32_t> met;
    for (const std::uint32_t relay : relays) {
      for (const Timing& timing : evidence_.timings_of(relay)) {
        if (!timing.heard || timing.km < kTownKm || sound_[timing.partner] == 0) continue;
        if (cohorts_.cohort_of[timing.partner] == cohort) continue;
        pairs.emplace_back(relay, &timing);
        if (voices_[cohorts_.side_of[timing.partner]]++ == 0) met.push_back(cohorts_.side_of[timing.partner]);
      }
    }
    for (const std::uint32_t side : met) {
      const std::int64_t most = kVoice * std::ssize(cohorts_.sides[side].relays);
      voices_[side] = std::min<std::int64_t>(square_root(voices_[side] * kVoice * kVoice), most) / voices_[side];
    }
    for (const auto& [relay, timing] : pairs) visit(relay, *timing, voices_[cohorts_.side_of[timing->partner]]);
    for (const std::uint32_t side : met) voices_[side] = 0;
  }

  Word word_on(std::span<const std::uint32_t> relays) {
    Share lag = 0;
    std::int64_t heard = 2 * kVoice;
    std::int64_t near = 0;
    boost::container::flat_map<std::uint32_t, Share> company;  // By side.
    for_other_towns(relays, [&](std::uint32_t relay, const Timing& timing, std::int64_t voice) {
      if (timing.km < kCompanyKm)
        company.try_emplace(cohorts_.side_of[timing.partner], timing.abroad ? kWhole : kDomestic);
      near += timing.km < kRegionKm ? voice : 0;
      const bool is_stackable = timing.km < kSeatLagKm && !is_anchor(cohorts_.cohort_of[timing.partner]);
      if (changes_.kinds[relay] != Kind::kNew && is_stackable) return;
      if (const std::optional<Share> its = changes_.lag(evidence_, relay, timing)) {
        lag += *its * voice;
        heard += voice;
      }
    });
    Share surplus = kWhole * std::ssize(relays);
    for (const auto& [side, weight] : company) surplus -= kCompany * weight * std::ssize(cohorts_.sides[side].relays);
    return {.lag = lag / heard,
            .lonely = share_of(5 * kVoice, 5 * kVoice + near),
            .crowd = std::clamp<Share>(share_of(surplus, kCrowd * evidence_.size()), 0, kMostCrowd)};
  }

  void hear_other_towns() {
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (!is_anchor(cohort)) words_[cohort] = word_on(cohorts_.members[cohort]);
    }
    std::vector<bool> done(evidence_.size());
    for (const std::vector<Dissenter>& dissenters : dissenters_) {
      for (const Dissenter& dissenter : dissenters) {
        const std::uint32_t witness = dissenter.witness;
        if (done[witness]) continue;
        done[witness] = true;
        const std::uint32_t cohort = cohorts_.cohort_of[witness];
        lags_[witness] = cohort == Cohorts::kNone
                             ? word_on({&witness, 1}).lag
                             : words_[cohort].lag + kAmissLag * result_.of_cohort[cohort].amiss / kWhole;
      }
    }
  }

  // Of two who contradict each other, the one that other towns find slower is likelier to lie, or to have the bad
  // route.
  void weigh_dissent() {
    const std::size_t sides = cohorts_.sides.size();
    std::vector<Share> against(sides);
    std::vector<Share> heads(sides);
    for (std::size_t side = 0; side < sides; ++side) {
      heads[side] = kWhole * std::ssize(cohorts_.sides[side].relays);
      for (const Dissenter& dissenter : dissenters_[side]) against[side] += dissenter.weight;
    }
    result_.usual_dissent = usual_rate(against, heads);
    result_.dissent.assign(sides, 0);
    outnumbered_.assign(cohorts_.size(), 0);
    std::vector<Share> sums(cohorts_.size());
    for (std::size_t side = 0; side < sides; ++side) {
      const auto& [cohort, kind, relays] = cohorts_.sides[side];
      const std::int64_t size = std::ssize(relays);
      Share blame = 0;
      const Share lag = words_[cohort].lag + kAmissLag * result_.of_cohort[cohort].amiss / kWhole;
      for (const auto [witness, weight, depth] : dissenters_[side])
        blame +=
            weight * std::clamp<Share>(kEven + kUnrest * unrest_ / kWhole +
                                           (depth < 0 ? kEvenNews : kEvenDeep * depth / kWhole) +
                                           share_of(lag - lags_[witness], kLag),
                                       kBlameFloor * depth / kWhole + kUnrestFloor * unrest_ / kWhole, kMostDissent);
      const Share scattered = kScatter * std::max<Share>(result_.usual_dissent - 10, 0) / kWhole *
                              (kind == Kind::kSteady ? size : std::min<std::int64_t>(size, kRemote));
      const Share allowed =
          kBase + kRoot * static_cast<Share>(square_root(size * kWhole * kWhole)) / kWhole + scattered;
      Share remembered = 0;
      for (const std::uint32_t relay : relays) remembered += evidence_.standing(relay).dispute * kWhole / 100;
      result_.dissent[side] =
          std::max(blame / std::max(against[side], std::min(allowed, heads[side] / 2)), remembered / size);
      sums[cohort] += result_.dissent[side] * size;
      outnumbered_[cohort] += blame > kWhole * heads[side] ? size : 0;
    }
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort)
      result_.of_cohort[cohort].dissent = sums[cohort] / size_of(cohort);
  }

  Share proof_of(std::uint32_t cohort) {
    scoring::Tally tally(evidence_.faint_rivals);
    for_other_towns(cohorts_.members[cohort], [&](std::uint32_t relay, const Timing& timing, std::int64_t voice) {
      if (timing.km >= kRegionKm || changes_.is_set_aside(relay, timing)) return;
      tally.add(timing.offset, evidence_.testimony(timing), static_cast<std::uint16_t>(voice));
    });
    return std::min(share_of(tally.proof(), kProof), kMostProof);
  }

  // Any world has a few late crowds that nobody disputes or proves. Where there are many, most of them lie.
  void raise_alarm() {
    std::int64_t odd = 0;
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      const Charge& charge = result_.of_cohort[cohort];
      if (size_of(cohort) < kFewestInCrowd || charge.dissent > kAlarmDissent || is_anchor(cohort) ||
          2 * share_in(cohort, Kind::kNew) <= kWhole)
        continue;
      if (words_[cohort].lag + charge.amiss + words_[cohort].lonely * kAlarmLonely / kWhole < kAlarmLag ||
          2 * proof_of(cohort) > kWhole)
        continue;
      odd += std::min(kWhole * size_of(cohort), kOddCap * evidence_.size());
    }
    std::int64_t disputed = 0;
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      const Charge& charge = result_.of_cohort[cohort];
      if (size_of(cohort) < kFewestInCrowd || charge.dissent < kDisputed || is_anchor(cohort) ||
          2 * share_in(cohort, Kind::kNew) <= kWhole)
        continue;
      if (4 * outnumbered_[cohort] > size_of(cohort) || 2 * proof_of(cohort) > kWhole) continue;
      disputed += std::min(kWhole * size_of(cohort), kDisputeCap * evidence_.size());
    }
    unrest_ = ramp(disputed / evidence_.size() - kUnrestFrom, kUnrestRange);
    result_.alarm = ramp(odd / evidence_.size() - kAlarmFrom, kAlarmRange);
  }

  void add_up(bool with_proof) {
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (is_anchor(cohort)) continue;
      Charge& charge = result_.of_cohort[cohort];
      const Word& word = words_[cohort];
      const Share size = ramp(logarithm(size_of(cohort)), logarithm(kBigCohort));
      const Share late = (kLate * std::max<Share>(word.lag - kLateFrom, 0) + kLonely * word.lonely) / kWhole;
      const Share odd = late * (kLateBase + size * (kWhole - kLateBase) / kWhole) / kWhole +
                        kCrowdCharge * word.crowd / kWhole +
                        kSizeCharge * ramp(size_of(cohort), kSizeFull * evidence_.size() / kWhole) / kWhole +
                        result_.alarm * size / kWhole * (kAlarm + kAlarmLate * late / kWhole) / kWhole +
                        kUnrestOdd * unrest_ / kWhole * size / kWhole;
      charge.odd = odd * share_in(cohort, Kind::kNew) / kWhole;
      const Share gross = charge.dissent + charge.record + charge.amiss + charge.odd +
                          kShiftCharge * std::max<Share>(word.lag - kShiftFrom, 0) / kWhole *
                              (kWhole - share_in(cohort, Kind::kNew)) / kWhole;
      charge.proof = with_proof && gross >= kSound ? proof_of(cohort) : 0;
      charge.total = gross - charge.proof;
    }
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      for (const std::uint32_t relay : cohorts_.members[cohort])
        sound_[relay] = result_.of_cohort[cohort].total < kSound ? 1 : 0;
    }
  }

  // Liars could take any number of the honest with them. So the most charged are refused only while they fit under a
  // ceiling, and only the small and the outnumbered beyond it.
  void refuse() {
    std::vector<std::uint32_t> accused;
    std::int64_t room = kCeiling * evidence_.size() / kWhole;
    const auto believe = [&](std::uint32_t cohort) {
      for (const std::uint32_t relay : cohorts_.members[cohort]) result_.believed[relay] = true;
    };
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      const Charge& charge = result_.of_cohort[cohort];
      if (charge.total < kWhole) {
        believe(cohort);
      } else if (4 * outnumbered_[cohort] > size_of(cohort) || size_of(cohort) < kFewestInCrowd) {
        room -= size_of(cohort);
      } else {
        accused.push_back(cohort);
      }
    }
    std::ranges::stable_sort(accused, std::greater{},
                             [&](std::uint32_t cohort) { return result_.of_cohort[cohort].total; });
    for (const std::uint32_t cohort : accused) {
      if (size_of(cohort) > room) {
        believe(cohort);
      } else {
        room -= size_of(cohort);
      }
    }
  }

  const Evidence& evidence_;
  const Changes& changes_;
  const Cohorts& cohorts_;
  std::vector<std::vector<Dissenter>> dissenters_;  // By side.
  std::vector<Word> words_;                         // By cohort, as is the next.
  std::vector<std::int64_t> outnumbered_;           // Its members in sides that have more dissenters than relays.
  std::vector<Share> lags_;                         // By dissenter: its cohort's, if it has one.
  std::vector<std::int64_t> voices_;                // By side. Zero between calls.
  std::vector<std::uint8_t> sound_;                 // By relay: its cohort's charge is low enough for it to give proof.
  Share unrest_ = 0;
  Charges result_;
};

}  // namespace

Share usual_rate(std::span<const Share> against, std::span<const Share> heads) {
  std::vector<Share> rates;
  for (std::size_t group = 0; group < heads.size(); ++group) {
    if (heads[group] < kFewestInCrowd * kWhole || heads[group] <= against[group]) continue;
    rates.insert(rates.end(), std::min<std::int64_t>(heads[group] / kWhole, kRemote),
                 share_of(against[group], heads[group]));
  }
  return scoring::quantile(rates, 2).value_or(0);
}

Charges charge(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts) {
  return Court(evidence, changes, cohorts).take();
}

}  // namespace driftway::rule3
