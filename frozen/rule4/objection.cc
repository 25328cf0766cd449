#include "frozen/rule4/objection.h"

#include <boost/container/flat_map.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"
#include "frozen/rule4/breaks.h"
#include "frozen/rule4/other_towns.h"
#include "frozen/rule4/rifts.h"

namespace driftway::rule4 {
namespace {

// Of its pairs, those in which either end got no answer.
Share loss_of(const Evidence& evidence, std::uint32_t relay) {
  const auto timings = evidence.timings_of(relay);
  return share_of(std::ranges::count(timings, kSilence, &Timing::slower), std::ssize(timings));
}

struct SilenceCount {
  std::int64_t pairs = 0;
  std::int64_t silent = 0;

  void add(const Timing& timing) {
    ++pairs;
    silent += timing.told == kSilence ? 1 : 0;
  }
  Share rate() const { return share_of(silent, pairs); }
};

struct Group {
  std::vector<std::uint32_t> relays;  // That pass.
  std::int64_t arrivals = 0;          // Among those.
  std::int64_t narrow = 0;
  std::int64_t failed = 0;     // Newcomers that do not pass.
  std::int64_t witnesses = 0;  // That timed some of them.
  RiftCount count;
  std::vector<std::uint32_t> objectors;
  std::vector<Ticks> rifts;            // The middle one of each objector.
  std::vector<std::uint32_t> accused;  // Once for each objector that finds it slow.
  std::int64_t silences = 0;           // Among those pairs, as are the next three.
  std::int64_t changed = 0;
  std::int64_t kept = 0;
  std::int64_t stopped = 0;  // Silences of relays that filed no report.
  bool upheld = false;       // The case against it.
  bool doubted = false;
  bool filtered = false;  // Only the accused are in doubt.
  bool mostly_cleared = false;
  bool split = false;

  std::int64_t objectors_needed() const { return (least_allowance(kWhole * std::ssize(relays)) + kWhole - 1) / kWhole; }
  // Most of it has met no objector.
  bool is_crowd() const {
    return std::ssize(relays) > std::max<std::int64_t>(kLargeTown, kGrowth * std::ssize(objectors));
  }
  bool has_case() const { return std::ssize(objectors) >= objectors_needed(); }
};

class Objection {
 public:
  // Groups in doubt must not prove each other. So all that have enough objectors are barred while each case is heard.
  explicit Objection(const Hearing& hearing)
      : hearing_(hearing),
        evidence_(hearing.evidence),
        kinds_(hearing.changes.kinds),
        other_towns_(evidence_, hearing.changes, hearing.cohorts, hearing.charges.believed),
        groups_(evidence_.towns.size() * kKinds),
        losses_(map_indices(evidence_.size(), [&](std::uint32_t relay) { return loss_of(evidence_, relay); })),
        barred_(evidence_.size()),
        may_escort_(evidence_.size(), true) {
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      groups_[group_of(relay)].narrow += is_narrow(relay) ? 1 : 0;
      groups_[group_of(relay)].failed += !hearing.passes[relay] && !evidence_.relays[relay].witness ? 1 : 0;
      if (!hearing.passes[relay]) continue;
      groups_[group_of(relay)].relays.push_back(relay);
      groups_[group_of(relay)].arrivals += has_arrived(relay) ? 1 : 0;
    }
    std::vector<std::tuple<std::uint32_t, std::size_t, RiftCount>> complaints;
    boost::container::flat_map<std::size_t, RiftCount> by_group;
    for (std::uint32_t witness = 0; witness < evidence_.size(); ++witness, by_group.clear()) {
      for_neighbours(witness, [&](const Timing& timing, Ticks rift) {
        by_group[group_of(timing.partner)].add(rift);
        groups_[group_of(timing.partner)].count.add(rift);
      });
      for (const auto& [group, count] : by_group) {
        ++groups_[group].witnesses;
        if (count.deeper.front() > 1) complaints.emplace_back(witness, group, count);
      }
    }
    find_usual_rates();
    for (const auto& [witness, group, count] : complaints) hear(witness, group, count);
    for (Group& group : groups_) {
      group.split = group.is_crowd() && is_split(hearing, evidence_.towns.town_of[group.relays.front()]);
      group.doubted = group.has_case() || lacks_objectors(group);
    }
    bar_doubted();
    for (Group& group : groups_) {
      if (!group.has_case()) continue;
      const bool filtered = is_filtered(group);
      const bool holds = charge_against(group) >= kWhole;
      group.upheld = holds && !filtered;
      if (lacks_objectors(group)) continue;
      group.filtered = holds && filtered;
      group.doubted = group.upheld;
      const auto met =
          std::ranges::count_if(group.relays, [&](std::uint32_t relay) { return satisfies_objectors(relay); });
      group.mostly_cleared = 2 * met > std::ssize(group.relays);
    }
    bar_doubted();
  }

  Objections take() {
    Objections result{.doubts = CheckedVector<Objections::Doubt>(evidence_.size()),
                      .objectors = CheckedVector<std::vector<RelayIndex>>(evidence_.towns.size()),
                      .upheld = CheckedVector<std::vector<RelayIndex>>(evidence_.towns.size())};
    for (std::uint32_t town = 0; town < evidence_.towns.size(); ++town) {
      const auto groups = std::span(groups_).subspan(town * kKinds, kKinds);
      std::vector<RelayIndex>& objectors = result.objectors[town];
      for (const Group& group : groups) {
        for (const std::uint32_t witness : group.objectors) {
          objectors.push_back({witness});
          if (group.upheld) result.upheld[town].push_back({witness});
        }
      }
      std::ranges::sort(objectors);
      for (const Group& group : groups) {
        for (const std::uint32_t relay : group.relays) {
          const auto [accusers, backers] = pairs_with(objectors, relay);
          result.doubts[relay] = {.doubted = group.filtered ? accusers > 0 : group.doubted && !is_cleared(relay),
                                  .is_beside = std::ranges::any_of(groups, &Group::doubted),
                                  .is_accused = accusers > 0,
                                  .is_backed = backers > 0,
                                  .is_split = group.split,
                                  .is_in_crowd = is_rushed(relay) || is_often_slow(group) || has_met_too_few(relay)};
        }
      }
    }
    result.barred = std::move(barred_);
    result.may_escort = std::move(may_escort_);
    return result;
  }

 private:
  // How many of them find it slow, and how many quick.
  std::pair<int, int> pairs_with(std::span<const RelayIndex> objectors, std::uint32_t relay) const {
    std::pair<int, int> count;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km >= kNearKm || !std::ranges::binary_search(objectors, RelayIndex{timing.partner}))
        continue;
      const bool is_rift = hearing_.rift_of(timing.partner, relay, timing.said, timing) > kSlowestLine;
      count.first += is_rift || (!timing.abroad && hearing_.changes.is_far_slower(timing.said, timing)) ? 1 : 0;
      count.second += timing.quick ? 1 : 0;
    }
    return count;
  }

  bool is_rushed(std::uint32_t relay) const {
    return is_narrow(relay) && groups_[group_of(relay)].narrow > kChance + stayers_beside(relay) / (2 * kGrowth);
  }

  // A flood uses up a town's witnesses, and leaves some of its members to meet only their friends. The rest of it
  // then fail. So the more of a town's newcomers do, the more witnesses each must have met.
  bool has_met_too_few(std::uint32_t relay) const {
    if (evidence_.relays[relay].witness) return false;
    const auto timings = evidence_.timings_of(relay);
    const auto met =
        std::ranges::count_if(timings, [](const Timing& timing) { return timing.heard && timing.km < kNextKm; });
    const auto could_meet = [&](std::uint32_t witness) {
      return evidence_.relays[witness].filed &&
             (evidence_.subjects[witness].families & evidence_.subjects[relay].families) != 0;
    };
    const Group& group = groups_[group_of(relay)];
    const Share failure = ramp(kChance * (group.failed + 1), group.failed + group.arrivals);
    return kWhole * met < kLeastMet * failure &&
           2 * met < std::ranges::count_if(groups_[group_of(relay, Kind::kSteady)].relays, could_meet);
  }

  bool has_arrived(std::uint32_t relay) const { return hearing_.has_arrived(relay); }
  bool is_backed_newcomer(std::uint32_t relay) const {
    return !evidence_.standing(relay).witness && hearing_.votes[relay] >= kColluders;
  }
  // A newcomer that nearly passes, or only just does. One that is offline may be hiding from an unlucky panel.
  bool is_narrow(std::uint32_t relay) const {
    if (!evidence_.relays[relay].up) return !evidence_.standing(relay).witness;
    return is_backed_newcomer(relay) && hearing_.votes[relay] < 3 * kBar;
  }
  std::size_t group_of(std::uint32_t relay, Kind kind) const {
    return evidence_.towns.town_of[relay] * kKinds + std::to_underlying(kind);
  }
  std::size_t group_of(std::uint32_t relay) const { return group_of(relay, kinds_[relay]); }

  std::int64_t stayers_beside(std::uint32_t relay) const {
    const Group& moved = groups_[group_of(relay, Kind::kMoved)];
    return std::ssize(groups_[group_of(relay, Kind::kSteady)].relays) + std::ssize(moved.relays) - moved.arrivals;
  }

  // Most neighbours of each of its relays are then honest, so a mover's own pairs give it away.
  bool is_mostly_honest(const Group& group) const {
    return kinds_[group.relays.front()] == Kind::kSteady &&
           std::ssize(group.relays) > times(evidence_.size(), 2 * kColluders);
  }

  // Towns that vouch for each other stand together, or a few who stop in each would cost a whole country.
  bool is_left_alone(const Group& group, std::uint32_t town) {
    const auto heed = [&](const Timing& timing) { return hearing_.heed_elsewhere(timing, {}); };
    return hearing_.changes.is_bereft[town] && !other_towns_.watch(group.relays, heed);
  }

  bool lacks_most(std::uint32_t town) const {
    std::int64_t lead = 0;
    for (const std::uint32_t relay : evidence_.towns.relays[town]) {
      if (evidence_.relays[relay].witness) lead += evidence_.relays[relay].filed ? 1 : -1;
    }
    return lead < 0 && hearing_.changes.in_outage[town];
  }

  // Those who would object cannot: all of the town's honest witnesses may be missing or lost in a crowd, or enough of
  // those who cast an earlier doubt are silenced.
  bool lacks_objectors(const Group& group) {
    if (group.relays.empty() || is_mostly_honest(group)) return false;
    const std::uint32_t town = evidence_.towns.town_of[group.relays.front()];
    if (kinds_[group.relays.front()] == Kind::kNew ? lacks_most(town) : group.split || is_left_alone(group, town))
      return true;
    const auto was_refused = [&](std::uint32_t relay) { return evidence_.standing(relay).misses > 0; };
    if (2 * std::ranges::count_if(group.relays, was_refused) <= std::ssize(group.relays)) return false;
    std::int64_t accusers = 0;
    std::int64_t silenced = 0;
    for (const std::uint32_t relay : evidence_.towns.relays[town]) {
      accusers += evidence_.standing(relay).accuses > 0 ? 1 : 0;
      silenced += hearing_.changes.is_silenced(relay) ? 1 : 0;
    }
    return silenced >= group.objectors_needed() && is_unusual(silenced, accusers * kAway);
  }

  // Escorts can be so many that no honest witness meets enough arrivals to object. Together they still find too many
  // slow.
  bool is_often_slow(const Group& group) const {
    return group.arrivals > kChance && is_unusual(group.count.deeper.back(), usual_rates_.back() * group.count.pairs);
  }

  // Every objector has timed it, and found it quick.
  bool satisfies_objectors(std::uint32_t relay) const {
    const Group& group = groups_[group_of(relay)];
    const auto met = std::ranges::count_if(evidence_.timings_of(relay), [&](const Timing& timing) {
      return timing.heard && timing.quick && std::ranges::binary_search(group.objectors, timing.partner);
    });
    return met == std::ssize(group.objectors);
  }

  // That clears a relay only if it clears most of its group, or the objectors could pick who stays verified.
  bool is_cleared(std::uint32_t relay) const {
    return groups_[group_of(relay)].mostly_cleared && satisfies_objectors(relay);
  }

  // Routes are cut or lengthened every day. So a few who get no answer, or a somewhat late one, do not outweigh a large
  // steady group, if other towns prove more of it than that. Nor do relays that stopped within the hour speak against
  // those that ran on.
  bool is_filtered(const Group& group) const {
    if (kinds_[group.relays.front()] != Kind::kSteady) return false;
    if (is_mostly_honest(group) || share_of(group.stopped, std::ssize(group.accused)) > kWhole - kBar) return true;
    const std::int64_t objectors = std::ssize(group.objectors);
    const bool is_everyday =
        2 * group.silences > std::ssize(group.accused) || scoring::quantile(group.rifts, 2) < 2 * kSlowestLine;
    if (!is_everyday || std::ssize(group.relays) <= times(objectors * evidence_.size(), kFiltered)) return false;
    const auto is_proved = [&](std::uint32_t relay) { return hearing_.is_proved_elsewhere(relay, barred_); };
    return std::ranges::count_if(group.relays, is_proved) > objectors;
  }

  // How far those who have arrived as this one has are more than a town's usual few.
  Share rush_with(std::uint32_t relay) const {
    const Group& group = groups_[group_of(relay)];
    const std::int64_t residents = stayers_beside(relay) + std::ssize(group.relays) - group.arrivals;
    return ramp(group.arrivals - kChance, kFew + times(residents, kColluders));
  }

  // Routes between towns are worse than those within one, so a town nearby is heard only on deep rifts, unless it is
  // about arrivals where nobody is steady. Against seats that have not left it is heard only on kept pairs that have
  // changed.
  std::optional<Ticks> rift_seen_by(std::uint32_t witness, const Timing& timing) const {
    const std::uint32_t relay = timing.partner;
    if (timing.km >= kNearKm) return std::nullopt;
    const bool is_own =
        timing.km < kTownKm || (has_arrived(relay) && !hearing_.watched[relay] && stayers_beside(relay) <= kChance);
    const Ticks rift = hearing_.rift_of(witness, relay, timing.told, timing) - (is_own ? 0 : kRift - kSlowestLine);
    if (timing.km < kNextKm || kinds_[relay] == Kind::kNew || hearing_.is_gone(relay)) return rift;
    return timing.has_past() ? std::optional(std::min(rift, timing.raw - timing.best)) : std::nullopt;
  }

  // The liars who pass are those who met the fewest honest witnesses. So their less lucky fellows are evidence too.
  bool is_tried(std::uint32_t relay) const {
    return hearing_.passes[relay] || (is_backed_newcomer(relay) && !groups_[group_of(relay)].relays.empty());
  }

  // It misses no more answers at home than elsewhere, so its own firewall explains them. A partner that fails many
  // others too shows nothing of that, and its strangers must bear it out, since colluders cannot stack those.
  bool is_behind_firewall(std::uint32_t witness) const {
    SilenceCount at_home;
    SilenceCount elsewhere;
    SilenceCount strangers;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      const bool shows_nothing =
          2 * losses_[timing.partner] > losses_[witness] || !evidence_.relays[timing.partner].witness;
      if (!timing.asked || (timing.km >= kNearKm && shows_nothing)) continue;
      (timing.km < kNearKm ? at_home : elsewhere).add(timing);
      if (timing.stranger) strangers.add(timing);
    }
    const Share rate = std::min(elsewhere.rate(), strangers.rate() + kFramed);
    return elsewhere.silent >= kChance && !is_unlikely(at_home.silent, at_home.pairs, rate, kProofOdds);
  }

  // Calls visit(timing, rift). Any other refused witness is heard too if it has shown itself near. But it needs a seat
  // against seats, and is not heard while liars trouble most towns. Nor is a refused seat then, against the steady.
  void for_neighbours(std::uint32_t witness, const auto& visit) const {
    const auto timings = evidence_.timings_of(witness);
    const auto shows_near = [&](const Timing& timing) { return timing.quick && hearing_.passes[timing.partner]; };
    const bool is_refused = !hearing_.is_heard(witness);
    const bool is_one_of_many = !hearing_.passes[witness] && hearing_.charges.usual_dissent > kLeastRate;
    if (is_refused && (is_one_of_many || std::ranges::none_of(timings, shows_near))) return;
    const bool spares_the_steady = is_one_of_many || (is_refused && kinds_[witness] == Kind::kNew);
    const bool is_deaf = is_behind_firewall(witness);
    for (const Timing& timing : timings) {
      if (is_deaf && timing.told == kSilence) continue;
      if (!timing.asked || !is_tried(timing.partner) || hearing_.changes.is_set_aside(witness, timing)) continue;
      if (kinds_[timing.partner] == Kind::kSteady && spares_the_steady) continue;
      if (const std::optional<Ticks> rift = rift_seen_by(witness, timing)) visit(timing, *rift);
    }
  }

  // Those of the middle town, from lost probes and bad routes.
  void find_usual_rates() {
    for (std::size_t depth = 0; depth < kDepths.size(); ++depth) {
      std::vector<Share> rates;
      for (const Group& group : groups_) {
        rates.insert(rates.end(), std::min<std::size_t>(group.relays.size(), kLargeTown),
                     share_of(group.count.deeper[depth], group.count.pairs));
      }
      usual_rates_[depth] = std::max(scoring::quantile(rates, 2).value_or(0), kLeastRate);
    }
  }

  // It objects at the greatest depth at which chance would seldom give anybody of the town so many slow pairs.
  void hear(std::uint32_t witness, std::size_t number, const RiftCount& count) {
    const std::int64_t odds = kObjectionOdds * (kFew + groups_[number].witnesses);
    for (std::size_t depth = kDepths.size(); depth-- > 0;) {
      if (count.deeper[depth] < 2 || !is_unlikely(count.deeper[depth], count.pairs, usual_rates_[depth], odds))
        continue;
      Group& group = groups_[number];
      std::vector<Ticks> rifts;
      for_neighbours(witness, [&](const Timing& timing, Ticks rift) {
        if (group_of(timing.partner) != number || rift <= kDepths[depth]) return;
        rifts.push_back(rift);
        group.accused.push_back(timing.partner);
        group.changed += timing.told - timing.best > kSlowestLine ? 1 : 0;
        group.kept += timing.has_past() ? 1 : 0;
        group.stopped += timing.told == kSilence && !evidence_.relays[timing.partner].filed ? 1 : 0;
        group.silences += timing.told == kSilence && hearing_.passes[witness] ? 1 : 0;
      });
      group.objectors.push_back(witness);
      group.rifts.push_back(scoring::quantile(rifts, 2).value());
      return;
    }
  }

  // It is in favour of those who were there, but less so if pairs that were quick have become slow. It is against
  // movers, and against a rush into a settled town. Founders have it only once, or they could wait for a lucky epoch.
  Share presumption(const Group& group, Share changed) const {
    const std::uint32_t first = group.relays.front();
    if (kinds_[first] != Kind::kNew) {
      const Share left = ramp(2 * group.arrivals, std::ssize(group.relays));
      return times(2 * kDoubt, left + times(changed - kWhole, kWhole - left));
    }
    if (2 * group.arrivals <= std::ssize(group.relays)) {
      const auto is_untried = [&](std::uint32_t relay) { return evidence_.standing(relay).misses == 0; };
      return times(kFaint, changed) -
             kDoubt * std::ranges::count_if(group.relays, is_untried) / std::ssize(group.relays);
    }
    return stayers_beside(first) > kChance ? times(2 * kDoubt, rush_with(first)) : 0;
  }

  // Two providers that peer badly make objectors too, and that is presumed. But they answer, their rift is seldom deep,
  // and other towns find them alike. The accused are a sample of the liars, if there are any. A group's size counts
  // against it only as far as the rift is deep or the objectors are many.
  Share charge_against(Group& group) {
    const auto heed = [&](const Timing& timing) { return hearing_.heed_elsewhere(timing, barred_); };
    const Share changed =
        share_of(group.changed, std::min<std::int64_t>(group.kept + kChance, std::ssize(group.accused)));
    const Share silent = share_of(group.silences, std::ssize(group.accused));
    std::ranges::sort(group.accused);
    group.accused.erase(std::ranges::unique(group.accused).begin(), group.accused.end());
    std::ranges::sort(group.rifts, std::greater{});
    const Share deep = ramp(group.rifts[group.objectors_needed() - 1] - kSlowestLine, kRift - kSlowestLine);
    const Share breadth = ramp(kGrowth * std::ssize(group.objectors), std::ssize(group.relays));
    const Share crowded =
        times(ramp(kWhole * std::ssize(group.relays), kCrowd * evidence_.size()), std::max(deep, breadth));

    const Word word = other_towns_.word_on(group.accused, heed);
    Word theirs = other_towns_.word_on(group.objectors, heed);
    if (!other_towns_.watch(group.accused, heed)) {  // Nor does lateness then excuse a rift that is new.
      theirs = theirs.unframed();
      theirs.lateness -= times(std::max<Share>(theirs.lateness - word.lateness, 0), changed);
    }
    const Share later = word.lag() - theirs.lag();
    const Share proof = ramp(other_towns_.vote_on(group.accused, heed), kBar) / 2;
    return presumption(group, changed) + deep + 3 * silent / 2 + 2 * crowded / 3 + std::max<Share>(word.lateness, 0) +
           2 * later - proof;
  }

  // A large group in doubt bars its whole town, which may hold its escorts. Where most of a country is in doubt, its
  // other towns may only lack the honest witnesses to object. So they are barred too, if the whole country could
  // collude. But if well more are in doubt than can collude, many of them are honest, and barring them would let
  // slander refuse a continent.
  void bar_doubted() {
    boost::container::flat_map<Country, std::int64_t> leads;
    std::int64_t doubted = 0;
    const auto in_doubt = [&](const Group& group) {
      if (group.doubted || group.relays.empty()) return group.doubted;
      std::int64_t others = 0;
      for (const Group& other : std::span(groups_).subspan(group_of(group.relays.front(), Kind::kNew), kKinds))
        others += other.doubted ? std::ssize(other.relays) : 0;
      return others > kChance + std::ssize(group.relays) / kGrowth;
    };
    for (const Group& group : groups_) {
      doubted += group.doubted ? std::ssize(group.relays) : 0;
      for (const std::uint32_t relay : group.relays) {
        leads[evidence_.country(relay)] += in_doubt(group) ? 1 : -1;
      }
    }
    const bool may_collude = doubted < times(evidence_.size(), kBar);
    for (const Group& group : groups_) {
      for (const std::uint32_t relay : group.relays) {
        const bool is_small = !evidence_.relays[relay].in_large_country;
        const std::uint32_t cohort = hearing_.cohorts.cohort_of[relay];
        const bool is_of_few = is_small && (cohort == Cohorts::kNone || !hearing_.cohorts.is_anchor(cohort));
        barred_[relay] = may_collude && (in_doubt(group) || (is_small && leads[evidence_.country(relay)] > 0));
        may_escort_[relay] = in_doubt(group) || is_of_few;
      }
    }
  }

  const Hearing& hearing_;
  const Evidence& evidence_;
  const std::vector<Kind>& kinds_;
  OtherTowns other_towns_;
  std::vector<Group> groups_;  // By town, and then by kind.
  std::array<Share, kDepths.size()> usual_rates_{};
  std::vector<Share> losses_;     // By relay.
  std::vector<bool> barred_;      // By relay: it proves nobody.
  std::vector<bool> may_escort_;  // By relay: it is in doubt, or all of its cohort and of its country could collude.
};

}  // namespace

Objections find_objections(const Hearing& hearing) { return Objection(hearing).take(); }

}  // namespace driftway::rule4
