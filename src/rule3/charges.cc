#include "rule3/charges.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::rule3 {
namespace {

constexpr std::int64_t kFewestInCrowd = 10;
constexpr int kRounds = 4;  // Proof spreads one cohort further in each.

struct Dissenter {
  std::uint32_t witness = 0;
  Share weight = 0;
};

class Court {
 public:
  Court(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts)
      : evidence_(evidence), changes_(changes), cohorts_(cohorts), dissenters_(cohorts.sides.size()) {
    result_.of_cohort.resize(cohorts.size());
    result_.lag.resize(evidence.size());
    result_.believed.resize(evidence.size());
    for (std::uint32_t witness = 0; witness < evidence.size(); ++witness) find_dissent(witness);
    for (std::uint32_t cohort = 0; cohort < cohorts.size(); ++cohort) read_record(cohort);
    weigh_dissent();
    add_up();
    result_.lag = map_indices(evidence.size(), [&](std::uint32_t relay) { return lag_of(relay); });
    weigh_dissent();
    for (int round = 0; round < kRounds; ++round) {
      for_each_index(cohorts.size(), [&](std::uint32_t cohort) { hear_other_towns(cohort, round < 2); });
      if (round == 0) raise_alarm();
      add_up();
    }
    refuse();
  }

  Charges take() { return std::move(result_); }

 private:
  std::int64_t size_of(std::uint32_t cohort) const { return std::ssize(cohorts_.members[cohort]); }
  bool is_anchor(std::uint32_t cohort) const { return kWhole * size_of(cohort) > kAnchor * evidence_.size(); }
  bool is_sound(std::uint32_t relay) const {
    const std::uint32_t cohort = cohorts_.cohort_of[relay];
    return cohort != Cohorts::kNone && result_.of_cohort[cohort].total < kSound;
  }
  Share share_among(std::span<const std::uint32_t> relays, const auto& holds) const {
    return share_of(std::ranges::count_if(relays, holds), std::ssize(relays));
  }

  // A witness dissents from each side near it whose cohort has shown it no good time. Bad peering is common and
  // shallow, so a time weighs by how slow it is, unless it is news.
  void find_dissent(std::uint32_t witness) {
    const Ticks line = evidence_.relays[witness].line;
    boost::container::flat_set<std::uint32_t> good{cohorts_.cohort_of[witness], Cohorts::kNone};
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (timing.quick || (timing.km < kNextKm && timing.slower() - line < kSlowestLine)) {
        good.insert(cohorts_.cohort_of[timing.partner]);
      }
    }
    boost::container::flat_map<std::uint32_t, Share> weights;  // By side.
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (!timing.asked || timing.km >= kNextKm || good.contains(cohorts_.cohort_of[timing.partner])) continue;
      if (changes_.is_set_aside(witness, timing)) continue;
      const bool is_seat = changes_.kinds[timing.partner] != Kind::kNew;
      if (is_seat && !evidence_.standing(witness).seated) continue;
      const bool is_news = is_seat && changes_.is_slower(timing.slower() - kShift, timing);
      const Share depth = ramp(timing.slower() - line - kSlowestLine, kRift - kSlowestLine);
      const Share weight = is_news ? kNews : kShallow + (kWhole - kShallow) * depth / kWhole;
      Share& most = weights[cohorts_.side_of[timing.partner]];
      most = std::max(most, timing.km < kTownKm ? weight : weight / 2);
    }
    for (const auto& [side, weight] : weights) dissenters_[side].push_back({witness, weight});
  }

  void read_record(std::uint32_t cohort) {
    const std::vector<std::uint32_t>& members = cohorts_.members[cohort];
    Charge& charge = result_.of_cohort[cohort];
    charge.moved = kMovedCharge *
                   share_among(members, [&](std::uint32_t relay) { return changes_.kinds[relay] == Kind::kMoved; }) /
                   kWhole;
    charge.sticky = kSticky *
                    share_among(members, [&](std::uint32_t relay) { return evidence_.standing(relay).misses > 0; }) /
                    kWhole;
    std::int64_t early = 0;
    std::int64_t strangers = kFewestInCrowd;
    for (const std::uint32_t relay : members) {
      for (const Timing& timing : evidence_.timings_of(relay)) {
        if (!timing.stranger || !timing.heard) continue;
        ++strangers;
        early += timing.early ? 1 : 0;
      }
    }
    charge.early = kEarly * std::max<Share>(share_of(early, strangers) - kColluders, 0) / kWhole;
  }

  // Against its own past, or else against the typical curve. Only cohorts of some size have a say.
  Share lag_of(std::uint32_t relay) const {
    Share slow = 0;
    std::int64_t pairs = 2;
    const bool seated = evidence_.standing(relay).seated;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km < kTownKm || !is_sound(timing.partner)) continue;
      if (changes_.is_set_aside(relay, timing) ||
          kWhole * size_of(cohorts_.cohort_of[timing.partner]) < 4 * evidence_.size())
        continue;
      if (seated ? !timing.has_past() : timing.km > 1500) continue;
      const Ticks typical = evidence_.typical(timing.km);
      ++pairs;
      slow += !seated ? ramp(evidence_.testimony(timing) - typical, typical / 2 + 12 * kMs)
              : changes_.is_slower(timing.said, timing) ? kWhole
                                                        : 0;
    }
    return slow / pairs;
  }

  // A dissenter that others find slower than the side has the bad route itself.
  void weigh_dissent() {
    const std::size_t sides = cohorts_.sides.size();
    std::vector<Share> raw(sides);
    std::vector<Share> against(sides);
    std::vector<Share> heads(sides);
    std::vector<Share> remembered(sides);
    for (std::size_t side = 0; side < sides; ++side) {
      const std::vector<std::uint32_t>& relays = cohorts_.sides[side].relays;
      Share lag = 0;
      for (const std::uint32_t relay : relays) {
        lag += result_.lag[relay];
        remembered[side] += evidence_.standing(relay).dispute * kWhole / 100;
      }
      heads[side] = kWhole * std::ssize(relays);
      for (const auto [witness, weight] : dissenters_[side]) {
        raw[side] += weight;
        against[side] += weight * (kWhole - ramp(result_.lag[witness] - lag / std::ssize(relays), kLag)) / kWhole;
      }
    }
    result_.usual_dissent = usual_rate(raw, heads);
    result_.dissent.assign(sides, 0);
    std::vector<Share> sums(cohorts_.size());
    std::vector<std::int64_t> outnumbered(cohorts_.size());
    for (std::size_t side = 0; side < sides; ++side) {
      const auto& [cohort, kind, relays] = cohorts_.sides[side];
      const std::int64_t size = std::ssize(relays);
      const Share scattered = kScatter * std::max<Share>(result_.usual_dissent - 10, 0) / kWhole *
                              (kind == Kind::kSteady ? size : std::min<std::int64_t>(size, kRemote));
      const Share allowed =
          kBase + kRoot * static_cast<Share>(square_root(size * kWhole * kWhole)) / kWhole + scattered;
      const Share level = std::min(share_of(against[side], std::min(allowed, heads[side] / 2)), kMostDissent);
      result_.dissent[side] = std::max(level, remembered[side] / size);
      sums[cohort] += result_.dissent[side] * size;
      outnumbered[cohort] += against[side] > heads[side] ? size : 0;
    }
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      result_.of_cohort[cohort].dissent = sums[cohort] / size_of(cohort);
      result_.of_cohort[cohort].outnumbered = 4 * outnumbered[cohort] > size_of(cohort);
    }
  }

  // The n pairs with one side share their routes, so they weigh √n, and no more than that side has relays.
  void hear_other_towns(std::uint32_t cohort, bool for_oddness) {
    if (is_anchor(cohort)) return;
    const auto counts = [&](std::uint32_t relay, const Timing& timing) {
      return timing.heard && timing.km >= kTownKm && timing.km < kRegionKm && is_sound(timing.partner) &&
             cohorts_.cohort_of[timing.partner] != cohort && !changes_.is_set_aside(relay, timing);
    };
    boost::container::flat_map<std::uint32_t, std::int64_t> voices;  // By side. At first, its pairs.
    Share company = 0;
    std::int64_t unseated = 0;
    for (const std::uint32_t relay : cohorts_.members[cohort]) {
      unseated += changes_.kinds[relay] == Kind::kNew ? 1 : 0;
      for (const Timing& timing : evidence_.timings_of(relay)) {
        const std::uint32_t side = cohorts_.side_of[timing.partner];
        if (!counts(relay, timing) || voices[side]++ > 0 || timing.km > 2000) continue;
        company += (timing.abroad ? kWhole : kDomestic) * std::ssize(cohorts_.sides[side].relays);
      }
    }
    constexpr std::int64_t kVoice = scoring::Rivals::kFullVoice;
    for (auto& [side, voice] : voices) {
      voice = std::min<std::int64_t>(square_root(voice * kVoice * kVoice),
                                     kVoice * std::ssize(cohorts_.sides[side].relays)) /
              voice;
    }
    scoring::Tally tally(evidence_.faint_rivals);
    constexpr std::int64_t kPresumed = 5 * kVoice;
    std::int64_t late = kPresumed * kLonely / kLate;
    std::int64_t all = kPresumed;
    for (const std::uint32_t relay : cohorts_.members[cohort]) {
      for (const Timing& timing : evidence_.timings_of(relay)) {
        if (!counts(relay, timing)) continue;
        const std::int64_t voice = voices.at(cohorts_.side_of[timing.partner]);
        tally.add(timing.offset, evidence_.testimony(timing), static_cast<std::uint16_t>(voice));
        late += timing.said > kLateFactor * evidence_.typical(timing.km) / kWhole + kLateExtra ? voice : 0;
        all += voice;
      }
    }
    Charge& charge = result_.of_cohort[cohort];
    charge.proof = std::min(share_of(tally.proof(), kProof), kMostProof);
    if (!for_oddness || 2 * unseated <= size_of(cohort)) return;
    charge.odd = kLate * late / all;
    charge.crowd =
        std::clamp<Share>(share_of(kWhole * size_of(cohort) - 6 * company, kCrowd * evidence_.size()), 0, 2500);
  }

  // Any world has a few odd cohorts. Where many have appeared, most of them lie.
  void raise_alarm() {
    Share odd = 0;  // Of the roster.
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      const Charge& charge = result_.of_cohort[cohort];
      if (size_of(cohort) < kFewestInCrowd || 2 * charge.dissent > kWhole) continue;
      odd += std::min(kWhole * size_of(cohort), kOddCap * evidence_.size()) *
             ramp(charge.odd + charge.crowd / 2 + charge.early - charge.proof, kOddFull) / kWhole;
    }
    result_.alarm = ramp(odd / evidence_.size() - kAlarmFrom, kAlarmRange);
  }

  void add_up() {
    for (std::uint32_t cohort = 0; cohort < cohorts_.size(); ++cohort) {
      Charge& charge = result_.of_cohort[cohort];
      const Share strangeness = charge.odd * (kWhole + kAlarm * result_.alarm / kWhole) / kWhole +
                                std::max<Share>(charge.crowd - kWhole + result_.alarm, 0);
      charge.total = is_anchor(cohort)
                         ? 0
                         : charge.dissent + charge.early + charge.moved + charge.sticky + strangeness - charge.proof;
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
      } else if (charge.outnumbered || size_of(cohort) < kFewestInCrowd) {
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
