// Step 6: real machines at a claim can carry far ones into their cohort, or outvote the town. The honest who are there
// still find those far ones slow. So where too many witnesses find a part of a group slow, the town's word counts for
// nothing, and other towns must prove each relay of the group.
#include <boost/container/flat_map.hpp>

#include "rule3/hearing.h"

namespace driftway::rule3 {
namespace {

// One witness's pairs with one group.
struct Met {
  std::int64_t pairs = 0;
  std::int64_t slow = 0;
  Share grievance = 0;
};

class Objection {
 public:
  explicit Objection(const Hearing& hearing)
      : hearing_(hearing),
        evidence_(hearing.evidence),
        against_(evidence_.towns.size() * kKinds),
        backers_(against_.size()),
        objects_(evidence_.size() * kKinds) {
    for (std::uint32_t witness = 0; witness < evidence_.size(); ++witness) hear(witness);
    usual_ = usual_rate(against_, backers_);
  }

  bool holds_against(std::uint32_t relay) const {
    if (!hearing_.passes[relay] || is_proven(relay)) return false;
    const Kind kind = hearing_.changes.kinds[relay];
    if (kind == Kind::kMoved && hearing_.changes.dark[evidence_.towns.town_of[relay]]) return true;
    if (!evidence_.standing(relay).witness && hearing_.changes.dark[evidence_.towns.town_of[relay]]) return true;
    const std::uint32_t side = hearing_.cohorts.side_of[relay];
    if (side != Cohorts::kNone && hearing_.charges.dissent[side] >= kAlone &&
        hearing_.charges.of_cohort[hearing_.cohorts.cohort_of[relay]].proof < kWhole &&
        hearing_.charges.of_cohort[hearing_.cohorts.cohort_of[relay]].total != 0)
      return true;

    std::int64_t near = 0;
    std::int64_t slow = 0;
    Share cleared = 0;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km >= kNextKm) continue;
      const bool is_slow = excess(timing.partner, relay, timing.said) > 0;
      if (hearing_.changes.kinds[timing.partner] == Kind::kSteady && hearing_.passes[timing.partner]) {
        ++near;
        slow += is_slow ? 1 : 0;
      }
      cleared += objects_[timing.partner * kKinds + std::to_underlying(kind)] * (is_slow ? -kClear : 1);
    }
    if ((kind == Kind::kMoved || !evidence_.standing(relay).witness) && slow >= 2 && kWhole * slow >= kOwnSlow * near)
      return true;
    const std::size_t group = group_of(relay);
    const std::int64_t heads = backers_[group] / kWhole;
    const Share allowed =
        kObjBase + kObjRoot * static_cast<Share>(square_root(backers_[group] * kWhole)) / kWhole +
        kObjScatter * std::max<Share>(usual_ - 10, 0) / kWhole * std::min<std::int64_t>(heads, kRemote);
    return against_[group] >= allowed && cleared < kClear * kWhole;
  }

 private:
  std::size_t group_of(std::uint32_t relay) const {
    return evidence_.towns.town_of[relay] * kKinds + std::to_underlying(hearing_.changes.kinds[relay]);
  }
  bool is_proven(std::uint32_t relay) const {
    const bool is_trusted = evidence_.standing(relay).witness && hearing_.changes.kinds[relay] != Kind::kMoved;
    return hearing_.elsewhere[relay] >= (is_trusted ? kOwnProof : kNewProof);
  }
  Ticks excess(std::uint32_t witness, std::uint32_t relay, Ticks time) const {
    return time - evidence_.relays[witness].line - evidence_.relays[relay].line / 2 - kSlowestLine;
  }

  void hear(std::uint32_t witness) {
    const bool seated = evidence_.standing(witness).seated;
    if (!hearing_.passes[witness] && !seated) return;
    boost::container::flat_map<std::size_t, Met> met;  // By group.
    Met steady;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (!timing.asked || timing.km >= kNextKm || hearing_.changes.kinds[timing.partner] != Kind::kSteady) continue;
      ++steady.pairs;
      steady.slow += excess(witness, timing.partner, timing.told) > 0 ? 1 : 0;
    }
    const bool is_content = seated && steady.pairs >= 2 && kWhole * steady.slow <= kRiftShare * steady.pairs;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      const std::uint32_t relay = timing.partner;
      if (!timing.asked || timing.km >= kObjKm || !hearing_.passes[relay] ||
          hearing_.changes.is_set_aside(witness, timing))
        continue;
      Met& group = met[group_of(relay)];
      ++group.pairs;
      const Ticks slow_by = excess(witness, relay, timing.told);
      if (slow_by <= 0 || is_proven(relay)) continue;
      const Kind kind = hearing_.changes.kinds[relay];
      const bool is_news =
          kind == Kind::kNew ? is_content : seated && hearing_.changes.is_slower(timing.told - kShift, timing);
      const Share later = hearing_.charges.lag[relay] - hearing_.charges.lag[witness];
      const Share depth = kObjShallow + ramp(slow_by, kObjRift - kSlowestLine);
      const Share weight = is_news ? (kind == Kind::kSteady ? kSteadyNews : kWhole) : depth;
      ++group.slow;
      group.grievance += std::clamp<Share>(weight + share_of(later, kLater), 0, kWhole);
    }
    for (const auto& [group, pairs] : met) {
      const Share strength = pairs.slow < 2 ? 0
                                            : ramp(pairs.grievance - kObjFloor * pairs.pairs,
                                                   std::max<Share>(kRiftShare * pairs.pairs, 2 * kWhole));
      against_[group] +=
          strength * (group % kKinds == std::to_underlying(Kind::kMoved) ? kMovedVoice : kWhole) / kWhole;
      backers_[group] += (kWhole - strength) * ramp(pairs.pairs, 4) / kWhole;
      Share& objects = objects_[witness * kKinds + group % kKinds];
      objects = std::max(objects, strength);
    }
  }

  const Hearing& hearing_;
  const Evidence& evidence_;
  std::vector<Share> against_;  // By group, as is the next.
  std::vector<Share> backers_;
  std::vector<Share> objects_;  // By witness and kind.
  Share usual_ = 0;
};

}  // namespace

std::vector<bool> find_objected(const Hearing& hearing) {
  const Objection objection(hearing);
  std::vector<bool> objected(hearing.evidence.size());
  for (std::uint32_t relay = 0; relay < objected.size(); ++relay) objected[relay] = objection.holds_against(relay);
  return objected;
}

}  // namespace driftway::rule3
