#include "preview/likely_times.h"

#include <algorithm>
#include <map>

namespace driftway {
namespace {

constexpr std::int32_t kLendersKm = 50;
constexpr std::size_t kMostCandidates = 60;
constexpr std::int32_t kKmPerMsOfLine = 3;     // In choosing lenders.
constexpr std::int32_t kOtherProviderKm = 20;  // Pairs that are this much alike take turns, by chance.
constexpr std::int32_t kGaugedWithinKm = 500;

}  // namespace

// The relays of the town, with those first that are nearest and have the most similar line.
LikelyTimes::LikelyTimes(const JudgedEpoch& epoch, Position place, Microseconds line)
    : epoch_(epoch), place_(point_at(place)), line_(line) {
  std::vector<std::pair<std::int64_t, std::uint32_t>> ranked;
  const std::int64_t reach = chord_squared(Kilometres{kLendersKm});
  for (std::uint32_t relay = 0; relay < epoch.subjects.size(); ++relay) {
    const Point& point = points_.emplace_back(point_at(epoch.subjects[relay].claim.position));
    if (epoch.is_verified(relay) && chord_squared(point, place_) < reach) {
      ranked.emplace_back(distance(point, place_).value, relay);
    }
  }
  Random(Digest{}, "lenders").shuffle(ranked);  // Neighbouring ids are often one operator's.
  const std::multimap<std::int64_t, std::uint32_t> nearest(ranked.begin(), ranked.end());
  std::multimap<std::int64_t, std::uint32_t> likest;
  for (const auto& [km, relay] : nearest) {
    if (likest.size() == kMostCandidates) break;
    likest.emplace(km + kKmPerMsOfLine * abs(line_of(relay) - line) / Milliseconds{1}, relay);
  }
  for (const auto& [unlikeness, relay] : likest) lenders_.push_back(relay);
}

// The slower of the two reports, so that no one liar makes a route look quick.
std::optional<Microseconds> LikelyTimes::measured(std::uint32_t relay, std::uint32_t entry) const {
  const Schedule& schedule = epoch_.draw.schedule;
  const std::uint32_t back = entry_of(schedule, schedule.partners[entry], {relay}).value();
  std::optional<Microseconds> slower;
  for (const RoundTrip trip : {epoch_.measurements[entry], epoch_.measurements[back]}) {
    if (trip.answered()) slower = std::max(slower.value_or(Microseconds{}), trip.unmarked().time());
  }
  return slower;
}

// Its least time over the fastest curve. Long routes beat that curve too often to count.
Microseconds LikelyTimes::line_of(std::uint32_t relay) {
  const auto [known, is_new] = lines_.try_emplace(relay);
  if (!is_new) return known->second;
  const Schedule& schedule = epoch_.draw.schedule;
  std::optional<Microseconds> least;
  for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
    const Kilometres apart = distance(points_[relay], points_[schedule.partners[entry].value]);
    if (apart.value > kGaugedWithinKm) continue;
    if (const auto time = measured(relay, entry)) {
      least = std::min(least.value_or(Microseconds::max()), *time - epoch_.parameters.model.at(apart).fastest);
    }
  }
  return known->second = std::max(least.value_or(Microseconds{}), Microseconds{});
}

Microseconds LikelyTimes::to(std::uint32_t partner, std::size_t trial, Random& random) {
  const Schedule& schedule = epoch_.draw.schedule;
  const Kilometres apart = distance(place_, points_[partner]);
  const LatencyModel::Knot usual = epoch_.parameters.model.at(apart);

  // How unlike a pair is: the distances from its ends to ours. Beyond half of the way, it tells nothing.
  std::int64_t least = kLendersKm + apart.value / 2;
  std::optional<std::pair<Pair, Microseconds>> likest;
  const auto consider_pairs_of = [&](std::uint32_t relay, bool is_near_end) {
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      const std::uint32_t other = schedule.partners[entry].value;
      if (!epoch_.is_verified(other)) continue;
      const Pair pair = is_near_end ? Pair{relay, other} : Pair{other, relay};
      const std::int64_t unlikeness = distance(points_[pair.a], place_).value +
                                      distance(points_[pair.b], points_[partner]).value +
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
    const Microseconds its_route = time - line_of(pair.a) - line_of(pair.b);
    route += its_route - epoch_.parameters.model.at(distance(points_[pair.a], points_[pair.b])).typical;
  }
  return std::max(route, usual.fastest) + line_ + line_of(partner);
}

}  // namespace driftway
