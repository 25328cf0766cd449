#include "frozen/rule2/dissent.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "audit/quantile.h"
#include "base/parallel.h"
#include "frozen/rule2/record.h"

namespace driftway::rule2 {
namespace {

// The share of a town that may dissent from anybody. It follows the lower quartile, over witnesses, of the share of
// their town that is outside its largest side, or shunned in it. But slow lines are outside too, and dispute nobody. So
// it also follows the median share that really dissents from that side, in the towns where that can matter.
//
// Those in credit may be out only by a wide fault.
std::int64_t scattered_share(const Evidence& evidence, const Cohorts& cohorts, const Dissent& dissent,
                             bool with_those_in_credit) {
  const auto counts = [&](std::uint32_t relay) {
    return with_those_in_credit || !has_credit(evidence.subjects[relay].standing);
  };
  std::vector<std::int64_t> outside_shares;
  std::vector<std::int64_t> dissenting_shares;
  for (const std::vector<std::uint32_t>& town : evidence.towns.relays) {
    const auto side_of = [&](std::uint32_t relay) { return cohorts.side_of[relay]; };
    const auto size_of = [&](std::uint32_t side) { return cohorts.sides[side].size; };
    const std::uint32_t largest = std::ranges::max(town | std::views::transform(side_of), {}, size_of);
    std::int64_t witnesses = 0;
    std::int64_t outside = 0;
    std::int64_t dissenting = 0;
    for (const std::uint32_t relay : town) {
      if (!cohorts.present[relay]) continue;
      ++witnesses;
      if (!counts(relay)) continue;
      outside += side_of(relay) != largest || cohorts.shunned[relay] ? 1 : 0;
      dissenting += std::ranges::binary_search(dissent.dissenters(largest), relay) ? 1 : 0;
    }
    if (witnesses == 0) continue;
    outside_shares.insert(outside_shares.end(), witnesses, kWhole * outside / witnesses);
    if (cohorts.all[cohorts.sides[largest].cohort].kind != Cohort::Kind::kAnchor)
      dissenting_shares.insert(dissenting_shares.end(), witnesses, kWhole * dissenting / witnesses);
  }
  const std::int64_t outside = quantile(std::move(outside_shares), 4).value_or(0);
  return std::min(kStrayFactor * std::max<std::int64_t>(outside - kUsualStrays, 0),
                  kDissentFactor * quantile(std::move(dissenting_shares), 2).value_or(0));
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
      dissents_(evidence.size()),
      on_record_(evidence.size()),
      dissenters_(cohorts.sides.size()),
      neighbours_(cohorts.sides.size()),
      absent_(cohorts.sides.size()) {
  const std::vector<std::vector<Nearby>> nearby = find_nearby();
  std::vector<std::vector<std::uint32_t>> away(cohorts.sides.size());
  std::vector<std::uint32_t> content_until(evidence.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const std::span<const Nearby> sides = nearby[evidence.towns.site_of[relay]];
    if (cohorts.outruns[relay]) continue;
    if (evidence.relays[relay].testifies && cohorts.present[relay]) {
      hear(relay, sides, content_until);
    } else if (evidence.subjects[relay].standing.witness) {
      // While it waits at a new address, its dissent does not age.
      if (evidence.relays[relay].founded && !evidence.relays[relay].testifies)
        dissents_[relay] = on_record_[relay] = was_dissenting(evidence.subjects[relay].standing);
      for (const auto [side, in_town] : sides) {
        if (in_town && cohorts.sides[side].cohort != cohorts.cohort_of[relay]) away[side].push_back(relay);
      }
    } else if (held_its_town(evidence.subjects[relay].standing)) {
      hear_dismissed(relay, sides, away);
    }
  }
  for (std::uint32_t side = 0; side < away.size(); ++side) stand_in(side, away[side]);
  scattered_ = scattered_share(evidence, cohorts, *this, true);
  scattered_before_ = scattered_share(evidence, cohorts, *this, false);

  // Scattered liars are near every town, so from other towns only cohorts that hold their own are heard.
  std::vector<bool> heard;
  heard.reserve(cohorts.all.size());
  for (const Cohort& cohort : cohorts.all) heard.push_back(cohort.kind != Cohort::Kind::kStray && !outvotes(cohort));
  for (std::vector<std::uint32_t>& others : neighbours_) {
    std::erase_if(others, [&](std::uint32_t relay) { return !heard[cohorts.cohort_of[relay]]; });
  }
  count_voices();
}

// Two dissenters who are far too slow with each other are not both in the town. So each joins a group if it is that
// slow with all of it, and a group has one voice. Honest relays who peer badly look the same, so times count only
// for a side in credit. Against dissenters in credit they count only if they add up as two slow lines do.
void Dissent::count_voices() {
  const auto is_rift = [this](std::uint32_t relay, const Timing& timing, const Side& disputed) {
    if (!timing.told) return false;
    if (timing.time == Timing::kSilence) return cohorts_->shunned[relay] && cohorts_->shunned[timing.witness];
    if (2 * disputed.in_credit <= disputed.size) return false;
    const auto is_in_credit = [this](std::uint32_t end) { return has_credit(evidence_->subjects[end].standing); };
    const Ticks own = evidence_->relays[relay].line;
    const Ticks other = evidence_->relays[timing.witness].line;
    const bool add_up =
        std::min(own, other) > ticks_of(kSlowestLine) && timing.time + ticks_of(kUsualDetour) >= own + other;
    if (!add_up && (is_in_credit(relay) || is_in_credit(timing.witness))) return false;
    return evidence_->without_lines(relay, timing) >= ticks_of(kSlowestLine);
  };
  std::vector<std::optional<std::size_t>> group_of(evidence_->size());
  voices_.clear();
  for (std::size_t side = 0; side < dissenters_.size(); ++side) {
    const std::vector<std::uint32_t>& dissenters = dissenters_[side];
    std::vector<std::int64_t> sizes;
    for (const std::uint32_t relay : dissenters) {
      std::map<std::size_t, std::int64_t> rifts;  // By group.
      for (const Timing& timing : evidence_->timings_of(relay)) {
        const std::optional<std::size_t> group = group_of[timing.witness];
        if (group && is_rift(relay, timing, cohorts_->sides[side])) ++rifts[*group];
      }
      const auto joined =
          std::ranges::find_if(rifts, [&](const auto& rift) { return rift.second == sizes[rift.first]; });
      const std::size_t group = joined == rifts.end() ? sizes.size() : joined->first;
      if (group == sizes.size()) sizes.push_back(0);
      ++sizes[group];
      group_of[relay] = group;
    }
    for (const std::uint32_t relay : dissenters) group_of[relay].reset();
    voices_.push_back(std::ssize(sizes));
  }
}

// By site: the sides, other than strays, within kNextTown. It goes by distance, since a claim can be just across a
// town's border.
std::vector<std::vector<Dissent::Nearby>> Dissent::find_nearby() const {
  const Towns& towns = evidence_->towns;
  std::vector<Point> sites;
  std::vector<std::set<std::uint32_t>> sides_at;
  for (std::uint32_t relay = 0; relay < evidence_->size(); ++relay) {
    if (towns.site_of[relay] == sites.size()) {
      sites.push_back(towns.claimed[relay]);
      sides_at.emplace_back();
    }
    if (cohorts_->kind_of(relay) != Cohort::Kind::kStray)
      sides_at[towns.site_of[relay]].insert(cohorts_->side_of[relay]);
  }
  const std::int64_t town = chord_squared(kTown);
  const std::int64_t next_town = chord_squared(kNextTown);
  return map_indices(sites.size(), [&](std::uint32_t site) {
    std::map<std::uint32_t, bool> in_town;  // By side.
    for (std::size_t other = 0; other < sites.size(); ++other) {
      const std::int64_t apart = chord_squared(sites[site], sites[other]);
      if (apart >= next_town) continue;
      for (const std::uint32_t side : sides_at[other]) in_town[side] |= apart < town;
    }
    std::vector<Nearby> nearby;
    nearby.reserve(in_town.size());
    for (const auto& [side, is_in_town] : in_town) nearby.push_back({side, is_in_town});
    return nearby;
  });
}

// With no allowance for the route, or liars would buy one by having a few claim a place farther off.
bool Dissent::is_good(std::uint32_t relay, const Timing& timing) const {
  const Ticks slow = evidence_->line_of(relay) + ticks_of(kSlowestLine);
  return timing.told && (timing.quick || (timing.within(kNear) && timing.time < slow));
}

// A relay that held its town until it was dismissed is absent toward each side there that has shown it no good time.
// But it must not dispute a town that has gone on without it after each later fault. So it ages while such a side is
// in credit, and is forgotten at once if that side outnumbers the dismissed.
void Dissent::hear_dismissed(std::uint32_t relay, std::span<const Nearby> nearby,
                             std::vector<std::vector<std::uint32_t>>& away) {
  std::int64_t successors = 0;
  for (const Nearby& near : nearby) {
    const Side& side = cohorts_->sides[near.side];
    const auto is_content = [&](const Timing& timing) {
      return is_good(relay, timing) && cohorts_->party_of[timing.witness] == side.party;
    };
    if (!near.in_town || std::ranges::any_of(evidence_->timings_of(relay), is_content)) continue;
    away[near.side].push_back(relay);
    if (2 * side.in_credit > side.size) successors = std::max(successors, side.in_credit);
  }
  const auto is_dismissed = [this](std::uint32_t other) { return held_its_town(evidence_->subjects[other].standing); };
  const std::vector<std::uint32_t>& town = evidence_->towns.relays[evidence_->towns.town_of[relay]];
  on_record_[relay] = successors > 0 && successors > std::ranges::count_if(town, is_dismissed);
  if (evidence_->relays[relay].up && (successors == 0 || on_record_[relay])) dissents_[relay] = false;
}

// `content_until` is by party: one past the last relay that had no quarrel with it.
void Dissent::hear(std::uint32_t relay, std::span<const Nearby> nearby, std::vector<std::uint32_t>& content_until) {
  content_until[cohorts_->party_of[relay]] = relay + 1;
  for (const Timing& timing : evidence_->timings_of(relay)) {
    if (is_good(relay, timing)) content_until[cohorts_->party_of[timing.witness]] = relay + 1;
  }
  dissents_[relay] = false;
  if (cohorts_->shunned[relay]) dissenters_[cohorts_->side_of[relay]].push_back(relay);
  for (const auto [side, in_town] : nearby) {
    if (content_until[cohorts_->sides[side].party] > relay) continue;
    (in_town ? dissenters_ : neighbours_)[side].push_back(relay);
    if (in_town) dissents_[relay] = true;
  }
  // Strays can be a cohort once it is away. If they are fewer than its friends, stand_in() needs no record.
  std::int64_t lead = 1;
  for (const Timing& timing : evidence_->timings_of(relay)) {
    if (!timing.within(kTown)) continue;
    if (content_until[cohorts_->party_of[timing.witness]] > relay) {
      ++lead;
    } else if (!has_credit(evidence_->subjects[timing.witness].standing)) {
      --lead;
    }
  }
  on_record_[relay] = dissents_[relay] == true || lead <= 0;
}

// An outage must not hand a town to those whom its witnesses had kept out. So until it is forgotten, an absent
// dissenter goes on disputing the sides that are not in credit. So do all the absent who had credit or whom nobody has
// refuted, if they are as many as a side that was refused or slept until now.
void Dissent::stand_in(std::uint32_t side, std::span<const std::uint32_t> away) {
  const Side& left = cohorts_->sides[side];
  if (2 * left.in_credit > left.size) return;
  const auto standing_of = [this](std::uint32_t relay) { return evidence_->subjects[relay].standing; };
  const auto is_missed = [&](const Standing& standing) {
    return !is_forgotten(standing) && (has_credit(standing) || fell_from_credit(standing) ||
                                       (2 * left.in_debt > left.size && !was_too_slow(standing)));
  };
  const bool outnumbered = std::ranges::count_if(away, is_missed, standing_of) >= left.size;
  std::ranges::copy_if(away, std::back_inserter(absent_[side]), [&](std::uint32_t relay) {
    const Standing standing = standing_of(relay);
    if (held_its_town(standing)) return !is_forgotten(standing);
    return was_dissenting(standing) || (outnumbered && is_missed(standing));
  });
}

void Dissent::dismiss_laggards(const std::vector<bool>& proven) {
  const std::vector<Lag> lags = lags_by_side(*evidence_, *cohorts_, proven);
  const auto lags_behind = [&](std::uint32_t dissenter, std::int64_t mean, bool against_credit) {
    const Lag& own = lags[cohorts_->side_of[dissenter]];
    const bool is_doubtful = against_credit || cohorts_->kind_of(dissenter) == Cohort::Kind::kStray;
    return own.sum - own.pairs * mean > (is_doubtful ? kLagBar : kCohortLagBar) * (own.pairs + kPresumedPairs);
  };
  const auto has_record = [this](std::uint32_t dissenter) {
    const Standing& standing = evidence_->subjects[dissenter].standing;
    return has_credit(standing) || was_dissenting(standing);
  };
  for (std::uint32_t relay = 0; relay < evidence_->size(); ++relay) {
    if (!has_record(relay) && lags_behind(relay, 0, false)) on_record_[relay] = false;
  }
  for (std::size_t side = 0; side < lags.size(); ++side) {
    if (lags[side].pairs == 0) continue;
    const Side& disputed = cohorts_->sides[side];
    // Being quicker than is typical earns nothing, since a liar at a hub can be.
    const std::int64_t mean = std::max<std::int64_t>(lags[side].sum / lags[side].pairs, 0);
    const auto is_dismissed = [&](std::uint32_t dissenter) {
      // A town's routes abroad may be what lags. That must not let in a side that its witnesses have kept out.
      if (2 * disputed.in_debt > disputed.size && has_record(dissenter)) return false;
      return lags_behind(dissenter, mean, 2 * disputed.in_credit > disputed.size);
    };
    std::erase_if(dissenters_[side], is_dismissed);
    std::erase_if(neighbours_[side], is_dismissed);
  }
  count_voices();
}

std::int64_t Dissent::charge(const Cohort& cohort) const {
  return mean_over(cohort, *cohorts_,
                   [this](std::uint32_t number, const Side& side) { return side.size * charge(number); });
}

std::int64_t Dissent::allowance(std::uint32_t number) const {
  const Side& side = cohorts_->sides[number];
  const auto chance = static_cast<std::int64_t>(square_root(square(kDissentRoot) * side.size));
  const std::int64_t scattered = 2 * side.in_debt > side.size ? scattered_before_ : scattered_;
  return std::min(kDissentBase + chance + scattered * side.size, kWhole * side.size);
}

bool Dissent::is_split(std::uint32_t side) const { return kWhole * cohorts_->sides[side].objectors > allowance(side); }

std::int64_t Dissent::charge(std::uint32_t number) const {
  const Side& side = cohorts_->sides[number];
  const std::int64_t bar = allowance(number);
  const std::int64_t voices =
      kWhole * (voices_[number] + std::ssize(absent(number))) + kNextTownVoice * std::ssize(neighbours_[number]);
  return (side.outrunners * kMostDissent +
          (side.size - side.outrunners) * std::min(kWhole * voices / bar, kMostDissent)) /
         side.size;
}

std::int64_t Dissent::opponents(const Cohort& cohort) const {
  std::set<std::uint32_t> all;
  for (const std::uint32_t side : cohort.sides) all.insert(dissenters_[side].begin(), dissenters_[side].end());
  return std::ssize(all);
}

bool Dissent::outvotes(const Cohort& cohort) const {
  const std::int64_t outnumbered = mean_over(cohort, *cohorts_, [this](std::uint32_t number, const Side& side) {
    return kWhole * (std::ssize(dissenters_[number]) > side.size ? side.size : side.outrunners);
  });
  return outnumbered >= kOutvotedShare;
}

bool Dissent::outvotes(const Cohort& cohort, const std::vector<bool>& by) const {
  const auto counts = [&](std::uint32_t dissenter) { return by[cohorts_->cohort_of[dissenter]]; };
  const std::int64_t outnumbered = mean_over(cohort, *cohorts_, [&](std::uint32_t number, const Side& side) {
    return std::ranges::count_if(dissenters_[number], counts) > side.size ? kWhole * side.size : 0;
  });
  return outnumbered >= kOutvotedShare;
}

}  // namespace driftway::rule2
