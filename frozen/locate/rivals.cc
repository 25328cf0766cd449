#include "frozen/locate/rivals.h"

#include <algorithm>
#include <cstdlib>
#include <limits>

#include "audit/round_trip.h"
#include "base/widest.h"

namespace driftway::scoring {
namespace {

constexpr Ticks kLongestFloor = std::numeric_limits<std::int16_t>::max();

// The direction of (along, across), in sixteenths of a turn from the first axis.
std::uint8_t direction_of(std::int64_t along, std::int64_t across) {
  constexpr std::array<std::int64_t, 4> kBorderTangents = {204, 684, 1533, 5148};  // In 1024ths.
  const auto acute = std::ranges::count_if(
      kBorderTangents, [&](std::int64_t tangent) { return std::abs(across) * 1024 > std::abs(along) * tangent; });
  const std::size_t turn = along < 0 ? kDirections / 2 - acute : acute;
  return static_cast<std::uint8_t>((across < 0 ? kDirections - turn : turn) % kDirections);
}

// With the claim at the north pole, a distance is a latitude and a direction is a longitude.
Point around_pole(Kilometres away, std::size_t direction) {
  return point_at({static_cast<std::int16_t>(900 - (away.value * 1800 + kFarthest.value / 2) / kFarthest.value),
                   static_cast<std::int16_t>(direction * 3600 / kDirections)});
}

}  // namespace

Ticks ticks_of(Microseconds time) { return static_cast<Ticks>(time / RoundTrip::kUnit); }

Offset Offset::between(const Point& claim, const Point& witness, Kilometres distance) {
  const std::int64_t x = claim.x;
  const std::int64_t y = claim.y;
  const std::int64_t east = x * witness.y - y * witness.x;
  const std::int64_t north =
      (x * x + y * y) / Point::kRadius * witness.z - (x * witness.x + y * witness.y) / Point::kRadius * claim.z;
  return {step_at(distance), direction_of(north >> 16, east >> 16)};
}

Rivals::Rivals(const LatencyModel& model, Subject subject) {
  for (std::int32_t step = 0; step < std::int32_t{Offset::kSteps}; ++step) {
    const Kilometres away{step * step};
    for (const std::int32_t circle_km : kCirclesKm) {
      // A witness next door has nearly the full weight, whichever the circle.
      const Ticks full_lead = std::max(1, ticks_of(model.at(std::min(Kilometres{circle_km}, kFalse)).fastest));
      const Ticks no_lead = ticks_of(model.at(away).typical) - (subject == Subject::kCohort ? full_lead / 2 : 0);
      Circle& circle = circles_.emplace_back();
      for (std::size_t turn = 0; turn < circle.floors.size(); ++turn) {
        const Kilometres apart = distance(around_pole(away, 0), around_pole({circle_km}, turn % kDirections));
        const Ticks floor = std::min(ticks_of(model.at(apart).fastest), kLongestFloor);
        circle.floors[turn] = static_cast<std::int16_t>(floor);
        circle.weights[turn] = kFullWeight * std::clamp(floor - no_lead, 0, full_lead) / full_lead;
        if (circle.weights[turn] > 0 && (circle.least_floor < 0 || floor < circle.least_floor))
          circle.least_floor = circle.floors[turn];
      }
    }
  }
}

DRIFTWAY_WIDEST void Tally::add(std::span<const Vote> votes, std::uint16_t voice) {
  constexpr std::size_t kMostAtOnce = UINT16_MAX / Rivals::kFullWeight;
  for (std::size_t first = 0; first < votes.size(); first += kMostAtOnce) {
    for (std::size_t circle = first_circle_; circle < kCircles; ++circle) {
      std::array<std::uint16_t, kDirections> weight{};
      std::array<std::uint16_t, kDirections> against{};
      for (const Vote& vote : votes.subspan(first, std::min(kMostAtOnce, votes.size() - first))) {
        const auto narrow = static_cast<std::int16_t>(std::clamp(vote.time, 0, kLongestFloor));
        const Rivals::View view = rivals_->from(vote.witness, circle);
#pragma GCC unroll 2
        for (std::size_t way = 0; way < kDirections; ++way) {
          const std::uint16_t cast = view.weights[way];
          weight[way] += cast;
          against[way] += narrow < view.floors[way] ? 0 : cast;
        }
      }
#pragma GCC unroll 2
      for (std::size_t way = 0; way < kDirections; ++way) {
        weight_[circle][way] += weight[way] * voice;
        against_[circle][way] += against[way] * voice;
      }
    }
  }
}

std::int64_t Tally::share(Rival rival) const {
  return kWhole * (weight(rival) - against_[rival.circle][rival.direction]) /
         (std::int64_t{weight(rival)} + kOneWitness / 2);
}

std::int64_t Tally::least_share(std::size_t circle) const {
  std::int64_t least = kWhole;
  for (std::size_t direction = 0; direction < kDirections; ++direction) {
    least = std::min(least, share({circle, direction}));
  }
  return least;
}

std::int64_t Tally::proof() const {
  std::int64_t least = kWhole;
  for (std::size_t circle = kFalseCircle; circle < kCircles; ++circle) least = std::min(least, least_share(circle));
  return least;
}

}  // namespace driftway::scoring
