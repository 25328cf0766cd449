// Gathers what the steps of the rule found about one relay. It decides nothing.
#include "audit/explanation.h"

#include <memory>

#include "frozen/rule4/findings.h"

namespace driftway::rule4 {
namespace {

std::vector<Explanation::Group::Charge> heaviest_first(const Charge& charge) {
  using enum Explanation::Group::Charge;
  std::vector names{kDissent, kRecord, kTooFast, kOdd};
  const std::array weights{charge.dissent, charge.record, charge.early, charge.odd};
  const auto weight_of = [&](Explanation::Group::Charge name) { return weights.at(std::to_underlying(name)); };
  std::erase_if(names, [&](auto name) { return weight_of(name) <= charge.gross() / kFew; });
  std::ranges::sort(names, {}, [&](auto name) { return std::pair(-weight_of(name), name); });
  return names;
}

class Transcript {
 public:
  Transcript(const LatencyModel& model, std::vector<Subject> subjects, const Draw& draw,
             const Measurements& measurements, Epoch epoch)
      : schedule_(&draw.schedule),
        subjects_(std::move(subjects)),
        hearing_(model, subjects_, draw, measurements),
        judgement_(judgement_of(model, hearing_, draw, measurements, epoch)) {}

  Explanation explain(std::uint32_t relay) const {
    const Evidence& evidence = hearing_.evidence;
    Explanation seen{.finding = judgement_.findings[relay],
                     .witness = judgement_.standings[relay].witness,
                     .group = group_of(relay),
                     .past = past_of(relay)};
    for (const RelayIndex partner : schedule_->partners_of({relay})) {
      seen.ballots.push_back({hearing_.charges.believed[partner.value] != 0});
    }
    if (!evidence.relays[relay].up || !evidence.relays[relay].valid) return seen;
    add_vote(relay, seen);
    seen.obstacle = hearing_.obstacles[relay];
    const bool seems_to_win = !evidence.standing(relay).witness && seen.rivals.front().ruled_out;
    if (seems_to_win && seen.obstacle == Explanation::Obstacle::kNone && !hearing_.passes[relay]) {
      seen.obstacle = Explanation::Obstacle::kRationed;
    }
    if (hearing_.must_wait(relay)) seen.obstacle = Explanation::Obstacle::kUntried;
    if (hearing_.objected[relay]) {
      seen.obstacle = Explanation::Obstacle::kObjection;
      std::ranges::unique_copy(hearing_.objectors[evidence.towns.town_of[relay]], std::back_inserter(seen.objectors));
    }
    return seen;
  }

  std::vector<WholeGroup> whole_groups() const {
    std::vector<WholeGroup> groups(hearing_.cohorts.size(), {.refused = true});
    for (std::size_t number = 0; const Side& side : hearing_.cohorts.sides) {
      WholeGroup& group = groups[side.cohort];
      WholeGroup::Side listed{.dissenters = hearing_.charges.dissenters[number++]};
      for (const std::uint32_t relay : side.relays) {
        listed.members.push_back({relay});
        ++group.size;
        if (hearing_.charges.believed[relay] != 0) group.refused = false;
        if (hearing_.objected[relay] && listed.objectors.empty()) listed.objectors = explain(relay).objectors;
      }
      group.anchor = hearing_.charges.of_cohort[side.cohort].anchor;
      group.sides.push_back(std::move(listed));
    }
    std::ranges::sort(groups, {}, [](const WholeGroup& group) {
      return std::pair(-static_cast<std::int64_t>(group.size), group.sides.front().members.front());
    });
    return groups;
  }

 private:
  // Of a relay that lost its vote, only those who had a say in it are shown.
  bool is_counted(std::uint32_t relay, const Timing& timing) const {
    return hearing_.passes[relay] ? hearing_.may_vote(relay, timing) : hearing_.has_vote(relay, timing);
  }

  void add_vote(std::uint32_t relay, Explanation& seen) const {
    scoring::Tally tally(hearing_.evidence.rivals);
    for (const Timing& timing : hearing_.evidence.timings_of(relay)) {
      if (is_counted(relay, timing)) tally.add(timing.offset, hearing_.evidence.testimony(timing), kVoice);
    }
    auto rivals = scoring::kFarRivals;
    std::ranges::sort(rivals, {},
                      [&](auto rival) { return std::tuple(tally.share(rival), rival.circle, rival.direction); });
    for (const scoring::Tally::Rival rival : rivals) {
      seen.rivals.push_back(
          {.distance = {scoring::kCirclesKm.at(rival.circle)},
           .bearing_tenths = static_cast<std::uint16_t>(rival.direction * 3600 / scoring::kDirections),
           .score_percent = static_cast<std::uint8_t>(times(100, tally.share(rival))),
           .ruled_out = tally.share(rival) >= hearing_.bars[relay]});
    }
    for (const Timing& timing : hearing_.evidence.timings_of(relay)) {
      const std::uint32_t entry = entry_of(*schedule_, {relay}, {timing.partner}).value();
      seen.ballots[entry - schedule_->first[relay]] = ballot_of(relay, timing, rivals.front());
    }
  }

  Explanation::Ballot ballot_of(std::uint32_t relay, const Timing& timing, scoring::Tally::Rival rival) const {
    Explanation::Ballot ballot{
        .believed = hearing_.charges.believed[timing.partner] != 0,
        .juror = timing.juror,
        .stranger = timing.stranger,
        .beats_light = timing.heard && timing.early,
        .slower = timing.heard && !timing.early && hearing_.changes.is_slower(timing.said, timing)};
    if (timing.has_past()) ballot.before = timing.best * RoundTrip::kUnit;
    if (!is_counted(relay, timing)) return ballot;
    const scoring::Rivals::View view = hearing_.evidence.rivals.from(timing.offset, rival.circle);
    ballot.weight = view.weights[rival.direction];
    ballot.supports = hearing_.evidence.testimony(timing) < view.floors[rival.direction];
    return ballot;
  }

  std::optional<Explanation::Group> group_of(std::uint32_t relay) const {
    const Cohorts& cohorts = hearing_.cohorts;
    if (cohorts.cohort_of[relay] == Cohorts::kNone) return std::nullopt;
    const Charge& own = hearing_.charges.of_side[cohorts.side_of[relay]];
    const Charge& charge = own.refuses() ? own : hearing_.charges.of_cohort[cohorts.cohort_of[relay]];
    return Explanation::Group{
        .members = static_cast<std::uint32_t>(cohorts.members[cohorts.cohort_of[relay]].size()),
        .members_in_town = static_cast<std::uint32_t>(cohorts.sides[cohorts.side_of[relay]].relays.size()),
        .dissenters = hearing_.charges.dissenters[cohorts.side_of[relay]],
        .absent = hearing_.charges.unmet[cohorts.side_of[relay]],
        .disputed = charge.dissent > 0,
        .refused = hearing_.charges.believed[relay] == 0,
        .anchor = charge.anchor,
        .charges = heaviest_first(charge)};
  }

  Explanation::Past past_of(std::uint32_t relay) const {
    const Changes& changes = hearing_.changes;
    return {.moved = changes.kinds[relay] == Kind::kMoved,
            .in_fault = changes.in_fault[relay],
            .in_outage = changes.in_outage[hearing_.evidence.towns.town_of[relay]],
            .streak = judgement_.standings[relay].streak,
            .probation = kProbation,
            .memory = kMemory};
  }

  const Schedule* schedule_;
  std::vector<Subject> subjects_;
  Hearing hearing_;
  Judgement judgement_;
};

}  // namespace

Explainer explain(const LatencyModel& model, std::vector<Subject> subjects, const Draw& draw,
                  const Measurements& measurements, Epoch epoch) {
  const auto transcript = std::make_shared<const Transcript>(model, std::move(subjects), draw, measurements, epoch);
  Explainer explainer = [transcript](RelayIndex relay) { return transcript->explain(relay.value); };
  explainer.groups = transcript->whole_groups();
  return explainer;
}

}  // namespace driftway::rule4
