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
  std::int64_t news = 0;
  Share news_depth = 0;
  Share depth = 0;
  Share later = 0;
};

class Objection {
 public:
  explicit Objection(const Hearing& hearing)
      : hearing_(hearing),
        evidence_(hearing.evidence),
        against_(evidence_.towns.size() * kKinds),
        backers_(against_.size()),
        objects_(evidence_.size() * kKinds),
        proofs_(evidence_.size()),
        lags_(evidence_.size()) {
    for (std::uint32_t witness = 0; witness < evidence_.size(); ++witness) hear(witness);
    usual_ = usual_rate(against_, backers_);
    for (std::size_t group = 0; group < against_.size(); ++group) {
      if (against_[group] >= kTroubled * allowance(group) / kWhole) troubled_[group / kKinds] = true;
    }
    if (kObjProof == 0) return;
    second_ = true;
    std::ranges::fill(against_, 0);
    std::ranges::fill(backers_, 0);
    std::ranges::fill(objects_, 0);
    for (std::uint32_t witness = 0; witness < evidence_.size(); ++witness) hear(witness);
  }

  bool holds_against(std::uint32_t relay) {
    if (!hearing_.passes[relay]) return false;
    const Share slow = slow_share_of_arrival(relay);
    if (kMovedFinal != 0 && hearing_.changes.kinds[relay] == Kind::kMoved &&
        against_[group_of(relay)] >= allowance(group_of(relay)))
      return true;
    return slow >= kVeto || ((slow >= kOwnSlow || is_doubted(relay)) && proof_of(relay) < kWhole);
  }

 private:
  Share slow_share_of_arrival(std::uint32_t relay) const {
    if (hearing_.changes.kinds[relay] != Kind::kMoved && evidence_.standing(relay).witness) return 0;
    std::int64_t near = 0;
    std::int64_t slow = 0;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km >= kNextKm) continue;
      if (hearing_.changes.kinds[timing.partner] != Kind::kSteady || !hearing_.passes[timing.partner]) continue;
      ++near;
      slow += excess(timing.partner, relay, timing.said) > 0 ? 1 : 0;
    }
    return slow < 2 ? 0 : share_of(slow, near);
  }

  bool is_doubted(std::uint32_t relay) const {
    const Kind kind = hearing_.changes.kinds[relay];
    const bool has_arrived = kind == Kind::kMoved || !evidence_.standing(relay).witness;
    if (has_arrived && hearing_.changes.dark[evidence_.towns.town_of[relay]]) return true;
    if (kDarkSteady != 0 && kind == Kind::kSteady && hearing_.changes.thinned[evidence_.towns.town_of[relay]])
      return true;
    const std::uint32_t side = hearing_.cohorts.side_of[relay];
    if (side != Cohorts::kNone && hearing_.charges.believed[relay] &&
        hearing_.charges.dissent[side] - hearing_.charges.of_cohort[hearing_.cohorts.cohort_of[relay]].dissent >=
            kAlone)
      return true;

    Share cleared = 0;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km >= kNextKm) continue;
      const bool is_slow = excess(timing.partner, relay, timing.said) > 0;
      cleared += objects_[timing.partner * kKinds + std::to_underlying(kind)] * (is_slow ? -kClearAgainst : 1);
    }
    return against_[group_of(relay)] >= allowance(group_of(relay)) &&
           (cleared < kClear || (has_arrived && kClearArrival == 0));
  }

  Share allowance(std::size_t group) const {
    const std::int64_t heads = backers_[group] / kWhole;
    return kObjBase + kObjRoot * static_cast<Share>(square_root(backers_[group] * kWhole)) / kWhole +
           kObjScatter * std::max<Share>(usual_ - 10, 0) / kWhole * std::min<std::int64_t>(heads, kObjRemote);
  }

  std::size_t group_of(std::uint32_t relay) const {
    return evidence_.towns.town_of[relay] * kKinds + std::to_underlying(hearing_.changes.kinds[relay]);
  }
  Share proof_of(std::uint32_t relay) {
    const bool is_trusted = evidence_.standing(relay).witness && hearing_.changes.kinds[relay] != Kind::kMoved;
    if (!proofs_[relay])
      proofs_[relay] = ramp(hearing_.vote_elsewhere(relay, &troubled_), is_trusted ? kOwnProof : kNewProof);
    return *proofs_[relay];
  }
  Share lag_of(std::uint32_t relay) {
    if (lags_[relay]) return *lags_[relay];
    Share sum = 0;
    std::int64_t pairs = 2;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!hearing_.is_believed(timing) || timing.km < kNextKm || timing.km > kObjLagKm) continue;
      const std::optional<Share> lag = hearing_.changes.lag(evidence_, relay, timing);
      sum += lag.value_or(0);
      pairs += lag ? 1 : 0;
    }
    return lags_[relay].emplace(sum / pairs);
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
      if (!timing.asked ||
          timing.km >= (hearing_.changes.kinds[relay] == Kind::kMoved || !evidence_.standing(relay).witness ? kArrivalKm
                                                                                                            : kObjKm) ||
          !hearing_.passes[relay] || hearing_.changes.is_set_aside(witness, timing))
        continue;
      Met& group = met[group_of(relay)];
      ++group.pairs;
      const Ticks slow_by = excess(witness, relay, timing.told - evidence_.fastest(timing.km));
      if (slow_by <= 0) continue;
      const Kind kind = hearing_.changes.kinds[relay];
      const bool is_news =
          kind == Kind::kNew ? is_content : seated && hearing_.changes.is_slower(timing.told - kShift, timing);
      const Share depth =
          kObjShallow - 1000 +
          kObjSize * ramp(std::ssize(evidence_.towns.relays[evidence_.towns.town_of[relay]]), kObjSizeFull) / kWhole +
          ramp(slow_by, kObjRift - kSlowestLine) * kObjDeep / kWhole;
      ++group.slow;
      group.news += is_news && timing.told != kSilence ? 1 : 0;
      group.news_depth += is_news && timing.told != kSilence
                              ? kWhole + share_of(lag_of(relay) - lag_of(witness), kLater) -
                                    (second_ ? kObjProof * proof_of(relay) / kWhole : 0)
                              : 0;
      group.depth += std::max(depth, !is_news ? depth : kind == Kind::kSteady ? kSteadyNews : kObjNews);
      if (second_) group.depth -= kObjProof * proof_of(relay) / kWhole;
      group.later += lag_of(relay) - lag_of(witness);
    }
    for (const auto& [group, pairs] : met) {
      const Share blame =
          pairs.slow < (2 * pairs.news > pairs.slow ? kFewNews : kFewSlow)
              ? 0
              : std::clamp<Share>((pairs.depth + share_of(pairs.later, kLater)) / pairs.slow, 0, kWhole);
      const Share strength = std::max(blame *
                                          ramp(kWhole * pairs.slow - kObjFloor * pairs.pairs,
                                               std::max<Share>(kRiftShare * pairs.pairs, 2 * kWhole)) /
                                          kWhole,
                                      kNewsPath == 0 ? 0
                                                     : ramp(std::min(pairs.news_depth, kWhole * pairs.news),
                                                            std::max<Share>(kNewsPath * pairs.pairs, kNewsFull)));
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
  std::vector<Share> objects_;                // By witness and kind.
  std::vector<std::optional<Share>> proofs_;  // By relay, as is the next. Few are needed.
  std::vector<std::optional<Share>> lags_;
  std::vector<bool> troubled_ = std::vector<bool>(evidence_.towns.size());
  bool second_ = false;
  Share usual_ = 0;
};

}  // namespace

std::vector<bool> find_objected(const Hearing& hearing) {
  Objection objection(hearing);
  std::vector<bool> objected(hearing.evidence.size());
  for (std::uint32_t relay = 0; relay < objected.size(); ++relay) objected[relay] = objection.holds_against(relay);
  return objected;
}

}  // namespace driftway::rule3
