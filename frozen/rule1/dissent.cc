#include "frozen/rule1/dissent.h"

#include <algorithm>
#include <set>

#include "audit/quantile.h"

namespace driftway::rule1 {
namespace {

// From the lower quartile, over witnesses, of the share of their town that is outside its largest side.
std::int64_t scattered_share(const Evidence& evidence, const Cohorts& cohorts) {
  std::vector<std::int64_t> shares;
  for (const std::vector<std::uint32_t>& town : evidence.towns.relays) {
    std::int64_t witnesses = 0;
    std::int64_t largest = 0;
    for (const std::uint32_t relay : town) {
      if (!cohorts.present[relay]) continue;
      ++witnesses;
      largest = std::max(largest, cohorts.sides[cohorts.side_of[relay]].size);
    }
    if (witnesses > 0) shares.insert(shares.end(), witnesses, kWhole * (witnesses - largest) / witnesses);
  }
  return kStrayFactor * std::max<std::int64_t>(quantile(std::move(shares), 4).value_or(0) - kUsualStrays, 0);
}

// How much slower than typical a side's pairs with other towns are, in sum.
struct Lag {
  std::int64_t sum = 0;
  std::int64_t pairs = 0;
};

std::vector<Lag> lags_by_side(const Evidence& evidence, const Cohorts& cohorts, const std::vector<bool>& proven) {
  std::vector<Lag> lags(cohorts.sides.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (!evidence.relays[relay].founded || cohorts.kind_of(relay) == Cohort::Kind::kAnchor) continue;
    Lag& lag = lags[cohorts.side_of[relay]];
    for (const Timing& timing : evidence.timings_of(relay)) {
      const std::uint32_t other = cohorts.cohort_of[timing.witness];
      if (!timing.from_other_town() || !proven[other] || other == cohorts.cohort_of[relay]) continue;
      lag.sum += evidence.lag(timing);
      ++lag.pairs;
    }
  }
  return lags;
}

// By town: the witnesses who were verified last time, and are absent now. The long absent would keep out the honest
// too.
std::vector<std::vector<std::uint32_t>> find_missed(const Evidence& evidence, const Cohorts& cohorts) {
  std::vector<std::vector<std::uint32_t>> missed(evidence.towns.relays.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const Standing& standing = evidence.subjects[relay].standing;
    if (standing.has_voice() && standing.verified_since && !cohorts.present[relay]) {
      missed[evidence.towns.town_of[relay]].push_back(relay);
    }
  }
  return missed;
}

// The mean over a cohort's members, given the sum for each side.
std::int64_t mean_over(const Cohort& cohort, const Cohorts& cohorts, auto sum_of) {
  std::int64_t sum = 0;
  for (const std::uint32_t side : cohort.sides) sum += sum_of(side, cohorts.sides[side]);
  return sum / cohort.size();
}

}  // namespace

Dissent::Dissent(const Evidence& evidence, const Cohorts& cohorts)
    : evidence_(&evidence),
      cohorts_(&cohorts),
      scattered_(scattered_share(evidence, cohorts)),
      missed_(find_missed(evidence, cohorts)),
      dissenters_(cohorts.sides.size()),
      neighbours_(cohorts.sides.size()) {
  std::vector<std::uint32_t> content_until(cohorts.all.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (evidence.relays[relay].testifies && cohorts.present[relay] && !cohorts.outruns[relay])
      hear(relay, content_until);
  }
  add_untimed();

  // Scattered liars are near every town, so from other towns only cohorts that hold their own are heard.
  std::vector<bool> heard;
  heard.reserve(cohorts.all.size());
  for (const Cohort& cohort : cohorts.all) heard.push_back(cohort.kind != Cohort::Kind::kStray && !outvotes(cohort));
  for (std::vector<std::uint32_t>& others : neighbours_) {
    std::erase_if(others, [&](std::uint32_t relay) { return !heard[cohorts.cohort_of[relay]]; });
  }
}

// `content_until` is by cohort: one past the last relay that had no quarrel with it.
void Dissent::hear(std::uint32_t relay, std::vector<std::uint32_t>& content_until) {
  const auto timings = evidence_->timings_of(relay);
  const auto is_slow = [&](const Timing& timing) {
    const Ticks route = timing.within(kTown) ? 0 : evidence_->typical(timing);
    return timing.time - evidence_->line_of(relay) - route >= ticks_of(kSlowestLine);
  };
  content_until[cohorts_->cohort_of[relay]] = relay + 1;
  for (const Timing& timing : timings) {
    if (timing.told && (timing.quick || (timing.within(kNear) && !is_slow(timing)))) {
      content_until[cohorts_->cohort_of[timing.witness]] = relay + 1;
    }
  }
  for (const Timing& timing : timings) {
    if (!timing.within(kNextTown) || !is_slow(timing) || content_until[cohorts_->cohort_of[timing.witness]] > relay)
      continue;
    std::vector<std::uint32_t>& others =
        (timing.within(kTown) ? dissenters_ : neighbours_)[cohorts_->side_of[timing.witness]];
    if (others.empty() || others.back() != relay) others.push_back(relay);
  }
}

// Witnesses of one town that share no address family cannot time each other, which is as good as silence.
void Dissent::add_untimed() {
  for (std::size_t number = 0; number < cohorts_->sides.size(); ++number) {
    const Side& side = cohorts_->sides[number];
    if (cohorts_->all[side.cohort].kind != Cohort::Kind::kExposed) continue;
    for (const std::uint32_t relay : evidence_->towns.relays[side.town]) {
      if (!evidence_->relays[relay].testifies || cohorts_->cohort_of[relay] == side.cohort) continue;
      if ((evidence_->subjects[relay].families & side.families) == 0) dissenters_[number].push_back(relay);
    }
  }
}

void Dissent::dismiss_laggards(const std::vector<bool>& proven) {
  const std::vector<Lag> lags = lags_by_side(*evidence_, *cohorts_, proven);
  for (std::size_t side = 0; side < lags.size(); ++side) {
    if (lags[side].pairs == 0) continue;
    const std::int64_t mean = lags[side].sum / lags[side].pairs;
    const auto lags_behind = [&](std::uint32_t dissenter) {
      const Lag& own = lags[cohorts_->side_of[dissenter]];
      return own.sum - own.pairs * mean > kLagBar * (own.pairs + kPresumedPairs);
    };
    std::erase_if(dissenters_[side], lags_behind);
    std::erase_if(neighbours_[side], lags_behind);
  }
}

// An outage must not hand a town to those whom its witnesses had kept out.
std::span<const std::uint32_t> Dissent::absent(std::uint32_t side) const {
  const Side& left = cohorts_->sides[side];
  const std::span<const std::uint32_t> missed = missed_[left.town];
  return std::ssize(missed) > left.size && 2 * left.verified <= left.size ? missed : missed.first(0);
}

std::int64_t Dissent::charge(const Cohort& cohort) const {
  return mean_over(cohort, *cohorts_, [this](std::uint32_t number, const Side& side) {
    const auto chance = static_cast<std::int64_t>(square_root(square(kDissentRoot) * side.size));
    const std::int64_t bar = std::min(kDissentBase + chance + scattered_ * side.size, kWhole * side.size);
    const std::int64_t voices = kWhole * (std::ssize(dissenters_[number]) + std::ssize(absent(number))) +
                                kNextTownVoice * std::ssize(neighbours_[number]);
    return side.outrunners * kMostDissent +
           (side.size - side.outrunners) * std::min(kWhole * voices / bar, kMostDissent);
  });
}

std::int64_t Dissent::opponents(const Cohort& cohort) const {
  std::set<std::uint32_t> all;
  for (const std::uint32_t side : cohort.sides) all.insert(dissenters_[side].begin(), dissenters_[side].end());
  return std::ssize(all);
}

bool Dissent::outvotes(const Cohort& cohort) const {
  return kOutvotedShare <
         mean_over(
             cohort, *cohorts_,
             [this](std::uint32_t number, const Side& side) {
               return kWhole * (std::ssize(dissenters_[number]) > side.size ? side.size : side.outrunners);
             });
}

bool Dissent::outvotes(const Cohort& cohort, const std::vector<bool>& by) const {
  const auto counts = [&](std::uint32_t dissenter) { return by[cohorts_->cohort_of[dissenter]]; };
  return kOutvotedShare <
         mean_over(
             cohort, *cohorts_,
             [&](std::uint32_t number, const Side& side) {
               return std::ranges::count_if(dissenters_[number], counts) > side.size ? kWhole * side.size : 0;
             });
}

}  // namespace driftway::rule1
