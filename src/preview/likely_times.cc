#include "preview/likely_times.h"

#include <algorithm>

namespace driftway {
namespace {

constexpr std::int32_t kLendersKm = 50;
constexpr std::int32_t kKmPerMsOfLine = 3;     // In choosing lenders.
constexpr std::int32_t kOtherProviderKm = 20;  // Pairs that are this much alike take turns, by chance.
constexpr std::int32_t kSurprisesReachKm = 700;
constexpr std::int32_t kAlikeKm = 40;
// By trial: what a route adds to light, if no pair is that much alike. Places without relays are seldom well connected.
constexpr std::array kUnknownRoutePercent{95, 125, 155};

}  // namespace

// The relays of the town, with those first that are nearest and have the most similar line.
LikelyTimes::LikelyTimes(const Survey& survey, Position place, Microseconds line, const Pings& pings)
    : survey_(survey), place_(point_at(place)), line_(line), pings_(pings) {
  const std::int64_t reach = chord_squared(Kilometres{kLendersKm});
  for (std::uint32_t relay = 0; relay < survey.subjects.size(); ++relay) {
    if (survey.is_verified(relay) && chord_squared(survey.points[relay], place_) < reach) lenders_.push_back(relay);
  }
  Random(Digest{}, "lenders").shuffle(lenders_);  // Neighbouring ids are often one operator's.
  std::multimap<std::int64_t, std::uint32_t> likest;
  for (const std::uint32_t relay : std::exchange(lenders_, {})) {
    likest.emplace(distance(survey.points[relay], place_).value +
                       kKmPerMsOfLine * abs(survey.lines[relay] - line) / Milliseconds{1},
                   relay);
  }
  for (const auto& [unlikeness, relay] : likest) lenders_.push_back(relay);

  Random random(Digest{}, "pings");
  for (const auto& [relay, time] : pings) {
    std::array<Microseconds, 3> guesses{};
    for (std::size_t trial = 0; Microseconds & guess : guesses) guess = guessed(relay, trial++, random);
    std::ranges::sort(guesses);
    surprises_[relay] = time - guesses[1];
  }
}

std::optional<Microseconds> LikelyTimes::measured(std::uint32_t relay, std::uint32_t entry) const {
  const Schedule& schedule = survey_.draw.schedule;
  const std::uint32_t back = entry_of(schedule, schedule.partners[entry], {relay}).value();
  return slower_answer(survey_.measurements[entry], survey_.measurements[back]);
}

Microseconds LikelyTimes::to(std::uint32_t partner, std::size_t trial, Random& random) const {
  if (pings_.contains(partner)) return pings_.at(partner);
  std::pair<std::uint64_t, Microseconds> nearest{kSurprisesReachKm, {}};
  for (const auto& [relay, surprise] : surprises_) {
    const Kilometres apart = distance(survey_.points[relay], survey_.points[partner]);
    nearest = std::min(nearest, {apart.value + random.below(kOtherProviderKm), surprise});
  }
  const Microseconds fastest = survey_.parameters.model.at(distance(place_, survey_.points[partner])).fastest;
  return std::max(guessed(partner, trial, random) + nearest.second, fastest + survey_.lines[partner]);
}

Microseconds LikelyTimes::guessed(std::uint32_t partner, std::size_t trial, Random& random) const {
  const Schedule& schedule = survey_.draw.schedule;
  const Kilometres apart = distance(place_, survey_.points[partner]);
  const LatencyModel::Knot usual = survey_.parameters.model.at(apart);

  // How unlike a pair is: the distances from its ends to ours. Beyond half of the way, it tells nothing.
  std::int64_t least = kLendersKm + apart.value / 2;
  std::optional<std::pair<Pair, Microseconds>> likest;
  const auto consider_pairs_of = [&](std::uint32_t relay, bool is_near_end) {
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      const std::uint32_t other = schedule.partners[entry].value;
      if (!survey_.is_verified(other)) continue;
      const Pair pair = is_near_end ? Pair{relay, other} : Pair{other, relay};
      const std::int64_t unlikeness = distance(survey_.points[pair.a], place_).value +
                                      distance(survey_.points[pair.b], survey_.points[partner]).value +
                                      static_cast<std::int64_t>(random.below(kOtherProviderKm));
      if (unlikeness >= least) continue;
      if (const auto time = measured(relay, entry)) {
        least = unlikeness;
        likest.emplace(pair, *time);
      }
    }
  };
  consider_pairs_of(partner, false);
  if (!lenders_.empty()) consider_pairs_of(lenders_[trial % lenders_.size()], true);

  Microseconds route = usual.typical;
  if (likest) {
    const auto& [pair, time] = *likest;
    const Microseconds its_route = time - survey_.lines[pair.a] - survey_.lines[pair.b];
    route += its_route - survey_.parameters.model.at(distance(survey_.points[pair.a], survey_.points[pair.b])).typical;
  }
  if (least > kAlikeKm) {
    const Microseconds light = fibre_time(apart);
    route = light + (route - light) * kUnknownRoutePercent.at(trial % kUnknownRoutePercent.size()) / 100;
  }
  return std::max(route, usual.fastest) + line_ + survey_.lines[partner];
}

}  // namespace driftway
