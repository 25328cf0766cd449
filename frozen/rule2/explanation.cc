#include "frozen/rule2/explanation.h"

#include <algorithm>
#include <memory>

#include "frozen/rule2/by_town.h"
#include "frozen/rule2/judge.h"

namespace driftway::rule2 {
namespace {

std::uint8_t percent_of(std::int64_t share) { return static_cast<std::uint8_t>(100 * share / kWhole); }

class Record {
 public:
  Record(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
         const Measurements& measurements, Epoch epoch)
      : schedule_(&schedule),
        sorted_(subjects, schedule, measurements),
        hearing_(parameters.model, sorted_.subjects, sorted_.schedule, sorted_.measurements),
        judgement_(judgement_of(parameters, hearing_, epoch)),
        indices_(subjects.size()) {
    for (RelayIndex index; const std::uint32_t number : sorted_.numbers) indices_[number] = {index.value++};
  }

  Explanation explain(RelayIndex index) const {
    const std::uint32_t relay = sorted_.numbers[index.value];
    Explanation seen{.finding = judgement_.findings[relay], .witness = judgement_.standings[relay].witness};
    const Vote both = hearing_.vote_on(relay);
    const Tally& vote = both.all;
    const auto [deciding, bar] = both.best(hearing_.bar_for(relay));
    if (seen.finding.reason == Reason::kTooFewWitnesses && hearing_.evidence.relays[relay].up &&
        hearing_.has_only_rare_families(relay)) {
      seen.obstacle = Explanation::Obstacle::kRareFamily;
    } else if (seen.finding.reason == Reason::kInconclusive && both.proves(hearing_.bar_for(relay))) {
      seen.obstacle = Explanation::Obstacle::kRationed;
    }
    auto rivals = kFarRivals;
    std::ranges::sort(rivals, {},
                      [&](Tally::Rival rival) { return std::tuple(vote.share(rival), rival.circle, rival.direction); });
    const bool was_voted_on = hearing_.evidence.relays[relay].up && hearing_.evidence.relays[relay].in_country;
    for (const Tally::Rival rival : std::span(rivals).first(was_voted_on ? rivals.size() : 0)) {
      seen.rivals.push_back({.distance = {kCirclesKm.at(rival.circle)},
                             .bearing_tenths = static_cast<std::uint16_t>(rival.direction * 3600 / kDirections),
                             .score_percent = percent_of(vote.share(rival)),
                             .ruled_out = deciding.share(rival) >= bar});
    }
    for (const RelayIndex partner : schedule_->partners_of(index)) {
      const std::uint32_t witness = sorted_.numbers[partner.value];
      seen.ballots.push_back(was_voted_on ? ballot_of(relay, witness, rivals.front())
                                          : Explanation::Ballot{hearing_.believed[witness]});
    }
    if (hearing_.cohorts.kind_of(relay) != Cohort::Kind::kStray) seen.group = group_of(relay);
    return seen;
  }

 private:
  Explanation::Ballot ballot_of(std::uint32_t relay, std::uint32_t witness, Tally::Rival rival) const {
    const auto timings = hearing_.evidence.timings_of(relay);
    const auto timing = std::ranges::find(timings, witness, &Timing::witness);
    if (timing == timings.end() || !timing->votes()) return {hearing_.believed[witness]};
    const Rivals::View view = hearing_.rivals.from(timing->offset, rival.circle);
    return {.believed = hearing_.believed[witness],
            .weight = std::uint32_t{view.weights[rival.direction]} * hearing_.voice_of(witness),
            .supports = hearing_.testimony(relay, *timing) < view.floors[rival.direction]};
  }

  Explanation::Group group_of(std::uint32_t relay) const {
    const std::uint32_t cohort = hearing_.cohorts.cohort_of[relay];
    const std::uint32_t side = hearing_.cohorts.side_of[relay];
    Explanation::Group group{.members = static_cast<std::uint32_t>(hearing_.cohorts.all[cohort].size()),
                             .members_in_town = static_cast<std::uint32_t>(hearing_.cohorts.sides[side].size),
                             .disputed = hearing_.charges.of[cohort].dissent > 0,
                             .late_percent = percent_of(hearing_.charges.of[cohort].late_share),
                             .proof_percent = percent_of(hearing_.charges.of[cohort].proof_share),
                             .refused = !hearing_.charges.accepted[cohort],
                             .anchor = hearing_.cohorts.all[cohort].kind == Cohort::Kind::kAnchor};
    for (const std::uint32_t dissenter : hearing_.dissent.dissenters(side)) {
      group.dissenters.push_back(indices_[dissenter]);
    }
    for (const std::uint32_t witness : hearing_.dissent.absent(side)) group.absent.push_back(indices_[witness]);
    return group;
  }

  const Schedule* schedule_;
  ByTown sorted_;
  Hearing hearing_;
  Judgement judgement_;              // By number in `sorted_`.
  std::vector<RelayIndex> indices_;  // Likewise.
};

}  // namespace

Explainer explain(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                  const Measurements& measurements, Epoch epoch) {
  require(has_enough(parameters, schedule, measurements), "the epoch has too few measurements for a verdict");
  return [record = std::make_shared<const Record>(parameters, subjects, schedule, measurements, epoch)](
             RelayIndex relay) { return record->explain(relay); };
}

}  // namespace driftway::rule2
