// Step 6: real machines at a claim can carry far ones into their cohort, or outvote the town. The honest who are there
// still find those far ones slow. So a town's new, steady and moved relays are three groups, and where witnesses make a
// case against a part of a group, the town's word counts for nothing: other towns must prove each of the group.
#include <boost/container/flat_map.hpp>

#include "audit/quantile.h"
#include "frozen/rule3/hearing.h"
#include "frozen/rule3/other_towns.h"

namespace driftway::rule3 {
namespace {

// Deep rifts are rarer than shallow ones, so fewer of them show that chance is not the cause.
constexpr std::array kDepths = {kSlowestLine, 2 * kSlowestLine, 4 * kSlowestLine};

// Whether so many hits, or more, come less than once in `odds` runs of these trials.
bool is_unlikely(std::int64_t hits, std::int64_t trials, Share rate, std::int64_t odds) {
  constexpr std::int64_t kCertain = std::int64_t{1} << 36;
  std::vector<std::int64_t> at_least(hits + 1);
  at_least.front() = kCertain;
  for (; trials > 0; --trials) {
    for (std::int64_t count = hits; count > 0; --count)
      at_least[count] += times(at_least[count - 1] - at_least[count], rate);
  }
  return at_least.back() * odds <= kCertain;
}

struct RiftCount {
  std::int64_t pairs = 0;
  std::array<std::int64_t, kDepths.size()> deeper{};

  void add(Ticks rift) {
    ++pairs;
    for (std::size_t depth = 0; depth < kDepths.size(); ++depth) deeper[depth] += rift > kDepths[depth] ? 1 : 0;
  }
};

struct Group {
  std::vector<std::uint32_t> relays;  // That pass.
  std::int64_t arrivals = 0;          // Among those.
  std::int64_t narrow = 0;
  std::int64_t witnesses = 0;  // That timed some of them.
  RiftCount count;
  std::vector<std::uint32_t> objectors;
  std::vector<Ticks> rifts;            // The middle one of each objector.
  std::vector<std::uint32_t> accused;  // Once for each objector that finds it slow.
  std::int64_t silences = 0;           // Among those pairs, as is the next.
  std::int64_t changed = 0;
  bool doubted = false;

  std::int64_t objectors_needed() const { return (least_allowance(kWhole * std::ssize(relays)) + kWhole - 1) / kWhole; }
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
        barred_(evidence_.size()) {
    for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
      groups_[group_of(relay)].narrow += is_narrow(relay) ? 1 : 0;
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
    for (Group& group : groups_) group.doubted = group.has_case() || is_unwatched(group);
    bar_doubted();
    for (Group& group : groups_)
      group.doubted = is_unwatched(group) || (group.has_case() && charge_against(group) >= kWhole);
    bar_doubted();
  }

  // Colluders in the towns around can forge proof. So it saves no mover from an objection, and no newcomer from most of
  // its town. Whoever arrives in a town in doubt needs it, or in one whose witnesses are not there to object, or in a
  // rush of movers or of barely passing newcomers.
  bool holds_against(std::uint32_t relay) const {
    if (!hearing_.passes[relay]) return false;
    const Group& group = groups_[group_of(relay)];
    const auto is_unproven = [&] { return hearing_.proof_elsewhere(relay, barred_) < kWhole; };
    if (!has_arrived(relay))
      return ((group.doubted && !is_cleared(relay)) || has_left_with_movers(relay)) && is_unproven();
    if (group.doubted && (kinds_[relay] == Kind::kMoved || 2 * group.count.deeper.front() > group.count.pairs))
      return true;
    const Share slow = slow_share_of(relay);
    const bool is_rushed = kinds_[relay] == Kind::kMoved
                               ? rush_with(relay) == kWhole
                               : is_narrow(relay) && group.narrow > kChance + steady_beside(relay) / (2 * kGrowth);
    const auto town = std::span(groups_).subspan(group_of(relay, Kind::kNew), kKinds);
    const bool is_doubted = std::ranges::any_of(town, &Group::doubted) || is_in_outage(relay) || slow > kFaint ||
                            is_rushed || is_often_slow(group);
    return slow >= 2 * kFaint || (is_doubted && is_unproven());
  }

  std::vector<std::vector<RelayIndex>> objectors_by_town() const {
    std::vector<std::vector<RelayIndex>> objectors(evidence_.towns.size());
    for (std::size_t group = 0; group < groups_.size(); ++group) {
      for (const std::uint32_t witness : groups_[group].objectors) objectors[group / kKinds].push_back({witness});
    }
    for (std::vector<RelayIndex>& town : objectors) std::ranges::sort(town);
    return objectors;
  }

 private:
  bool has_arrived(std::uint32_t relay) const { return hearing_.has_arrived(relay); }
  bool is_backed_newcomer(std::uint32_t relay) const {
    return !evidence_.standing(relay).witness && hearing_.votes[relay] >= kColluders;
  }
  // A newcomer that nearly passes, or only just does. One that is offline may be hiding from an unlucky panel.
  bool is_narrow(std::uint32_t relay) const {
    if (!evidence_.relays[relay].up) return !evidence_.standing(relay).witness;
    return is_backed_newcomer(relay) && hearing_.votes[relay] < 3 * kBar;
  }
  bool is_in_outage(std::uint32_t relay) const { return hearing_.changes.in_outage[evidence_.towns.town_of[relay]]; }
  std::size_t group_of(std::uint32_t relay, Kind kind) const {
    return evidence_.towns.town_of[relay] * kKinds + std::to_underlying(kind);
  }
  std::size_t group_of(std::uint32_t relay) const { return group_of(relay, kinds_[relay]); }

  std::int64_t steady_beside(std::uint32_t relay) const {
    return std::ssize(groups_[group_of(relay, Kind::kSteady)].relays);
  }

  // While a town's witnesses are missing, only a return to their old times lifts a doubt, and a few seen to move cast
  // one on the rest. Where most have no report, those who do may be mostly colluders, and only a past can speak for a
  // relay.
  bool is_unwatched(const Group& group) const {
    if (group.relays.empty() || !is_in_outage(group.relays.front())) return false;
    if (kinds_[group.relays.front()] == Kind::kSteady) {
      const auto was_refused = [&](std::uint32_t relay) {
        return evidence_.standing(relay).misses > 0 && !evidence_.standing(relay).moved;
      };
      const std::int64_t moved = groups_[group_of(group.relays.front(), Kind::kMoved)].arrivals;
      return 2 * std::ranges::count_if(group.relays, was_refused) > std::ssize(group.relays) ||
             (moved > kChance && is_unusual(moved, std::ssize(group.relays) * 2 * hearing_.changes.usual_moves));
    }
    std::int64_t lead = 0;
    for (const std::uint32_t relay : evidence_.towns.relays[evidence_.towns.town_of[group.relays.front()]]) {
      if (evidence_.standing(relay).witness) lead += evidence_.relays[relay].filed ? 1 : -1;
    }
    return lead < 0;
  }

  // Escorts can be so many that no honest witness meets enough arrivals to object. Together they still find too many
  // slow.
  bool is_often_slow(const Group& group) const {
    return group.arrivals > kChance && is_unusual(group.count.deeper.back(), usual_rates_.back() * group.count.pairs);
  }

  // Every objector has timed it, and found it quick.
  bool is_cleared(std::uint32_t relay) const {
    const Group& group = groups_[group_of(relay)];
    const auto met = std::ranges::count_if(evidence_.timings_of(relay), [&](const Timing& timing) {
      return timing.heard && timing.quick && std::ranges::binary_search(group.objectors, timing.partner);
    });
    return met == std::ssize(group.objectors) && group.has_case() && !is_unwatched(group);
  }

  // Witnesses who have exposed their town's movers cast doubt on any other relay that they find slow.
  bool has_left_with_movers(std::uint32_t relay) const {
    const Group& movers = groups_[group_of(relay, Kind::kMoved)];
    if (!movers.doubted || !movers.has_case() || std::ssize(movers.accused) <= kChance) return false;
    return std::ranges::any_of(evidence_.timings_of(relay), [&](const Timing& timing) {
      return timing.heard && timing.km < kNextKm && kinds_[timing.partner] == Kind::kSteady &&
             std::ranges::binary_search(movers.objectors, timing.partner) &&
             rift_of(timing.partner, relay, timing.said, timing) > kSlowestLine;
    });
  }

  // How far those who have arrived as this one has are more than a town's usual few.
  Share rush_with(std::uint32_t relay) const {
    const Group& group = groups_[group_of(relay)];
    const std::int64_t residents = steady_beside(relay) + std::ssize(group.relays) - group.arrivals;
    return ramp(group.arrivals - kChance, kFew + times(residents, kColluders));
  }

  // A relay could feign its line, so only half of it is allowed for. A seat counts only what is new to it.
  Ticks rift_of(std::uint32_t witness, std::uint32_t relay, Ticks time, const Timing& timing) const {
    const Ticks rift =
        time - evidence_.fastest(timing.km) - evidence_.relays[witness].line - evidence_.relays[relay].line / 2;
    return kinds_[witness] == Kind::kNew ? rift : std::min(rift, hearing_.changes.news(witness, relay, time, timing));
  }

  // Of its pairs with the steady witnesses of its town. One alone may be a lost probe.
  Share slow_share_of(std::uint32_t relay) const {
    RiftCount count;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km >= kNextKm || kinds_[timing.partner] != Kind::kSteady) continue;
      if (hearing_.passes[timing.partner]) count.add(rift_of(timing.partner, relay, timing.said, timing));
    }
    return count.deeper.front() < 2 ? 0 : share_of(count.deeper.front(), count.pairs);
  }

  // Routes between towns are worse than those within one, so a town nearby is heard only on deep rifts, unless it is
  // about arrivals where nobody is steady. While a town's witnesses are missing, all who have kept a pair with it
  // speak.
  std::optional<Ticks> rift_seen_by(std::uint32_t witness, const Timing& timing) const {
    const std::uint32_t relay = timing.partner;
    if (timing.km >= kTownKm && timing.has_past() && kinds_[relay] == Kind::kSteady && is_in_outage(relay)) {
      return timing.told - timing.best - timing.best / kFew;
    }
    if (timing.km >= kNearKm) return std::nullopt;
    const bool is_own = timing.km < kTownKm || (has_arrived(relay) && steady_beside(relay) <= kChance);
    return rift_of(witness, relay, timing.told, timing) - (is_own ? 0 : kRift - kSlowestLine);
  }

  // The liars who pass are those who met the fewest honest witnesses. So their less lucky fellows are evidence too.
  bool is_tried(std::uint32_t relay) const {
    return hearing_.passes[relay] || (is_backed_newcomer(relay) && !groups_[group_of(relay)].relays.empty());
  }

  // Calls visit(timing, rift). A refused witness is heard too if it has shown itself near, or liars could silence the
  // honest by getting them refused. But it needs a seat against seats, and is not heard while liars trouble most towns.
  void for_neighbours(std::uint32_t witness, const auto& visit) const {
    const auto timings = evidence_.timings_of(witness);
    const auto shows_near = [&](const Timing& timing) { return timing.quick && hearing_.passes[timing.partner]; };
    const bool is_refused = !hearing_.passes[witness];
    if (is_refused && (hearing_.charges.usual_dissent > kLeastRate || std::ranges::none_of(timings, shows_near)))
      return;
    for (const Timing& timing : timings) {
      if (!timing.asked || !is_tried(timing.partner) || hearing_.changes.is_set_aside(witness, timing)) continue;
      if (is_refused && kinds_[witness] == Kind::kNew && kinds_[timing.partner] == Kind::kSteady) continue;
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
        group.silences += timing.told == kSilence && hearing_.passes[witness] ? 1 : 0;
      });
      group.objectors.push_back(witness);
      group.rifts.push_back(scoring::quantile(rifts, 2).value());
      return;
    }
  }

  // It is in favour of those who were there, but less so if pairs that were quick have become slow. It is against
  // movers, and against a rush into a settled town.
  Share presumption(const Group& group, Share changed) const {
    const std::uint32_t first = group.relays.front();
    if (kinds_[first] == Kind::kMoved) return 2 * kDoubt;
    if (kinds_[first] == Kind::kSteady) return times(2 * kDoubt, changed - kWhole);
    if (2 * group.arrivals <= std::ssize(group.relays)) return times(kFaint, changed) - kDoubt;
    return steady_beside(first) > kChance ? times(2 * kDoubt, rush_with(first)) : 0;
  }

  // Two providers that peer badly make objectors too, and that is presumed. But they answer, their rift is seldom deep,
  // and other towns find them alike. The accused are a sample of the liars, if there are any.
  Share charge_against(Group& group) {
    const auto heed = [&](const Timing& timing) { return hearing_.heed_elsewhere(timing, barred_); };
    const Share changed = share_of(group.changed, std::ssize(group.accused));
    const Share silent = share_of(group.silences, std::ssize(group.accused));
    std::ranges::sort(group.accused);
    group.accused.erase(std::ranges::unique(group.accused).begin(), group.accused.end());
    std::ranges::sort(group.rifts, std::greater{});
    const Share deep = ramp(group.rifts[group.objectors_needed() - 1] - kSlowestLine, kRift - kSlowestLine);
    const Share crowded = ramp(kWhole * std::ssize(group.relays), kCrowd * evidence_.size());

    const Word word = other_towns_.word_on(group.accused, heed);
    const Share later = word.lag() - other_towns_.word_on(group.objectors, heed).lag();
    const Share proof = ramp(other_towns_.vote_on(group.accused, heed), kBar) / 2;
    return presumption(group, changed) + deep + 3 * silent / 2 + 2 * crowded / 3 + std::max<Share>(word.lateness, 0) +
           2 * later - proof;
  }

  // A large group in doubt bars its whole town, which may hold its escorts. Where most of a country is in doubt, its
  // other towns may only lack the honest witnesses to object. But if far more are in doubt than can collude, most of
  // them are honest, and barring them would let slander refuse a continent.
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
      for (const std::uint32_t relay : group.relays) leads[evidence_.country(relay)] += in_doubt(group) ? 1 : -1;
    }
    const bool may_collude = doubted < times(evidence_.size(), 2 * kColluders);
    for (const Group& group : groups_) {
      for (const std::uint32_t relay : group.relays) {
        barred_[relay] = may_collude && (in_doubt(group) || leads[evidence_.country(relay)] > 0);
      }
    }
  }

  const Hearing& hearing_;
  const Evidence& evidence_;
  const std::vector<Kind>& kinds_;
  OtherTowns other_towns_;
  std::vector<Group> groups_;  // By town, and then by kind.
  std::array<Share, kDepths.size()> usual_rates_{};
  std::vector<bool> barred_;  // By relay: it proves nobody.
};

}  // namespace

Objections find_objections(const Hearing& hearing) {
  const Objection objection(hearing);
  std::vector<bool> objected(hearing.evidence.size());
  for (std::uint32_t relay = 0; relay < objected.size(); ++relay) objected[relay] = objection.holds_against(relay);
  return {std::move(objected), objection.objectors_by_town()};
}

}  // namespace driftway::rule3
