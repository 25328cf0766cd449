// Step 6: real machines at a claim can carry far ones into their cohort, or outvote the town. The honest who are there
// still find those far ones slow. So a town's new, steady and moved relays are three groups, and where too many
// witnesses find a part of a group slow, the town's word counts for nothing: other towns must prove each of the group.
#include <boost/container/flat_map.hpp>

#include "audit/hearing.h"

namespace driftway::rule3 {
namespace {

// One witness's pairs with one group.
struct Met {
  std::int64_t pairs = 0;
  std::int64_t slow = 0;
  Share blame = 0;      // Summed over the slow.
  Share newcomers = 0;  // The same, over newcomers who are slower than their town is. A good part of them must be.

  // Probes are often lost and routes often bad, so it takes many slow pairs.
  Share objection() const {
    if (slow < 2) return 0;
    const auto beyond = [&](Share count, Share usual, Share range) {
      return ramp(count - usual * pairs, std::max(range * pairs, 2 * kWhole));
    };
    return std::max(times(ramp(blame, kWhole * slow), beyond(kWhole * slow, kUsualSlow, kColluders)),
                    beyond(std::min(newcomers, kWhole * slow), kFaint, kUsualSlow));
  }
};

class Objection {
 public:
  // Troubled towns must not prove each other, so they are found first, with no regard to proof.
  explicit Objection(const Hearing& hearing)
      : hearing_(hearing),
        evidence_(hearing.evidence),
        kinds_(hearing.changes.kinds),
        proofs_(evidence_.size()),
        lags_(evidence_.size()) {
    for (const std::vector<std::uint32_t>& town : evidence_.towns.relays) {
      is_settled_.push_back(
          std::ranges::count(town, Kind::kSteady, [&](std::uint32_t relay) { return kinds_[relay]; }) > kChance);
    }
    hear_all();
    troubled_.resize(evidence_.towns.size());
    for (std::size_t group = 0; group < doubted_.size(); ++group) {
      if (doubted_[group] || hearing.changes.outages[group / kKinds] == Outage::kOfFew)
        troubled_[group / kKinds] = true;
    }
    hear_all();
    for (std::size_t group = 0; group < doubted_.size(); ++group) {
      if (doubted_[group]) in_doubt_[group / kKinds] = true;
    }
  }

  // Colluders in the towns around can forge proof. So it saves no mover from an objection, and no newcomer from most of
  // its town. Whoever arrives in a town in doubt needs it. While witnesses are missing, nobody is there to object, and
  // that counts as if they had.
  bool holds_against(std::uint32_t relay) {
    if (!hearing_.passes[relay]) return false;
    const std::size_t group = group_of(relay);
    const Outage outage = hearing_.changes.outages[group / kKinds];
    if (!has_arrived(relay)) return (doubted_[group] || outage == Outage::kOfFew) && proof_of(relay) < kWhole;
    if (doubted_[group] && (kinds_[relay] == Kind::kMoved || against_[group] > backers_[group])) return true;
    const Share slow = slow_share_of(relay);
    const bool is_doubted = in_doubt_[group / kKinds] || outage != Outage::kNone || slow > kFaint;
    return slow >= 2 * kFaint || (is_doubted && proof_of(relay) < kWhole);
  }

  std::vector<std::vector<RelayIndex>> take_objectors() { return std::move(objectors_); }

 private:
  bool has_arrived(std::uint32_t relay) const {
    return kinds_[relay] == Kind::kMoved || !evidence_.standing(relay).witness;
  }
  std::size_t group_of(std::uint32_t relay) const {
    return evidence_.towns.town_of[relay] * kKinds + std::to_underlying(kinds_[relay]);
  }

  // A relay could feign its line, so only half of it is allowed for.
  Ticks excess(std::uint32_t witness, std::uint32_t relay, Ticks time, const Timing& timing) const {
    return time - evidence_.fastest(timing.km) - evidence_.relays[witness].line - evidence_.relays[relay].line / 2 -
           kSlowestLine;
  }

  // Of its pairs with the steady witnesses of its town. One alone may be a lost probe.
  Share slow_share_of(std::uint32_t relay) const {
    std::int64_t pairs = 0;
    std::int64_t slow = 0;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (!timing.heard || timing.km >= kNextKm || kinds_[timing.partner] != Kind::kSteady ||
          !hearing_.passes[timing.partner])
        continue;
      ++pairs;
      slow += excess(timing.partner, relay, timing.said, timing) > 0 ? 1 : 0;
    }
    return slow < 2 ? 0 : share_of(slow, pairs);
  }

  Share proof_of(std::uint32_t relay) {
    if (troubled_.empty()) return 0;
    if (!proofs_[relay]) proofs_[relay] = hearing_.proof_elsewhere(relay, troubled_);
    return *proofs_[relay];
  }

  // A seat is held against its own past. Beating light is as bad as being late.
  Share lag_of(std::uint32_t relay) {
    if (lags_[relay]) return *lags_[relay];
    Changes::Lag lag(hearing_.changes);
    Mean early;
    for (const Timing& timing : evidence_.timings_of(relay)) {
      if (timing.stranger && timing.heard) early.add(timing.early ? kWhole : 0, kVoice);
      if (!hearing_.is_believed(timing) || timing.km < kNextKm) continue;
      lag.add_lateness(relay, timing, kVoice);
      lag.add_shift(relay, timing, kVoice);
    }
    return lags_[relay].emplace((kinds_[relay] == Kind::kNew ? lag.lateness().share() : lag.shift()) + early.share());
  }

  // Whether it finds the steady relays of a newcomer's town quick, or there are none to time.
  bool is_content(std::uint32_t witness, std::uint32_t town) const {
    std::int64_t pairs = 0;
    std::int64_t slow = 0;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      if (!timing.asked || group_of(timing.partner) != town * kKinds + std::to_underlying(Kind::kSteady)) continue;
      ++pairs;
      slow += excess(witness, timing.partner, timing.told, timing) > 0 ? 1 : 0;
    }
    return pairs >= 2 ? share_of(slow, pairs) <= kUsualSlow : !is_settled_[town];
  }

  // A slow pair is presumed to be a bad route, unless it is news. It is blamed on the relay the more, the deeper it is,
  // the more crowded the town, the later other towns find the relay than the witness, and the less they prove it.
  void add_slow_pair(std::uint32_t witness, const Timing& timing, Ticks slow_by, Met& met) {
    const std::uint32_t relay = timing.partner;
    const std::uint32_t town = evidence_.towns.town_of[relay];
    const bool is_seat = kinds_[relay] != Kind::kNew;
    const bool is_news = kinds_[witness] != Kind::kNew && (is_seat ? hearing_.changes.is_news(timing.told, timing)
                                                                   : has_arrived(relay) && is_content(witness, town));
    const Share crowded = ramp(kWhole * std::ssize(evidence_.towns.relays[town]), kCrowd * evidence_.size());
    const Share rift =
        ramp(slow_by, kRift - kSlowestLine) + times(kDoubt, crowded) / 2 - kPresumption - (is_seat ? kDoubt / 2 : 0);
    const Share elsewhere = share_of(lag_of(relay) - lag_of(witness), kOwnLag) - proof_of(relay) / 2;
    ++met.slow;
    met.blame += (is_news && is_seat ? kWhole : rift) + elsewhere;
    if (is_news && !is_seat) met.newcomers += kWhole + elsewhere;
  }

  // A town speaks for itself. Where it has no steady relays, the towns near it speak about those who have arrived.
  void hear(std::uint32_t witness) {
    if (!hearing_.passes[witness] && kinds_[witness] != Kind::kSteady) return;
    boost::container::flat_map<std::size_t, Met> by_group;
    for (const Timing& timing : evidence_.timings_of(witness)) {
      const std::uint32_t relay = timing.partner;
      if (!timing.asked || timing.km >= kNearKm) continue;
      if (timing.km >= kTownKm && (!has_arrived(relay) || is_settled_[evidence_.towns.town_of[relay]])) continue;
      if (!hearing_.passes[relay] || hearing_.changes.is_set_aside(witness, timing)) continue;
      Met& met = by_group[group_of(relay)];
      ++met.pairs;
      const Ticks slow_by = excess(witness, relay, timing.told, timing);
      if (slow_by > 0) add_slow_pair(witness, timing, slow_by, met);
    }
    for (const auto& [group, met] : by_group) {
      const Share objection = met.objection();
      against_[group] += objection;
      if (objection > 0) objectors_[group / kKinds].push_back({witness});
      backers_[group] += times(kWhole - objection, ramp(met.pairs, 4));
    }
  }

  // With no past to compare, objection is weaker than dissent, and has twice its allowance.
  void hear_all() {
    against_.assign(evidence_.towns.size() * kKinds, 0);
    backers_.assign(against_.size(), 0);
    objectors_.assign(evidence_.towns.size(), {});
    for (std::uint32_t witness = 0; witness < evidence_.size(); ++witness) hear(witness);
    const Allowance allowance(against_, backers_);
    doubted_.clear();
    for (std::size_t group = 0; group < against_.size(); ++group) {
      const bool are_new = group % kKinds == std::to_underlying(Kind::kNew);
      doubted_.push_back(against_[group] >= (are_new ? 2 : 1) * allowance.of(backers_[group]));
    }
  }

  const Hearing& hearing_;
  const Evidence& evidence_;
  const std::vector<Kind>& kinds_;
  std::vector<Share> against_;  // By group, as are the next two.
  std::vector<Share> backers_;
  std::vector<bool> doubted_;
  std::vector<bool> in_doubt_ = std::vector<bool>(evidence_.towns.size());  // By town: one of its groups is doubted.
  std::vector<bool> is_settled_;                                            // By town: it has some steady relays.
  std::vector<bool> troubled_;                                              // By town. Empty until it is known.
  std::vector<std::optional<Share>> proofs_;                                // By relay, as is the next. Few are needed.
  std::vector<std::optional<Share>> lags_;
  std::vector<std::vector<RelayIndex>> objectors_;  // By town.
};

}  // namespace

Objections find_objections(const Hearing& hearing) {
  Objection objection(hearing);
  std::vector<bool> objected(hearing.evidence.size());
  for (std::uint32_t relay = 0; relay < objected.size(); ++relay) objected[relay] = objection.holds_against(relay);
  return {std::move(objected), objection.take_objectors()};
}

}  // namespace driftway::rule3
