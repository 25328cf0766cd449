#include "lab/verloc/verloc.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "audit/pairs.h"
#include "base/random.h"
#include "geo/places.h"

namespace driftway::verloc {
namespace {

constexpr double kEarthRadiusKm = 6371;
constexpr int kMostSteps = 100;
constexpr double kSettledKm = 1;
constexpr std::int32_t kPlaceSpacingKm = 60;

struct Reference {
  Point point;
  Microseconds time;      // The mean of the two directions.
  double km = 0;          // At which that time is typical.
  std::int64_t disc = 0;  // The squared chord within which light in fibre can answer in that time.
};

double typical_km(const LatencyModel& model, Microseconds time) {
  const auto too_near = [&](std::int32_t km) { return model.at({km}).typical < time; };
  const auto distances = std::views::iota(0, kFarthest.value);
  return static_cast<double>(std::ranges::partition_point(distances, too_near) - distances.begin());
}

using Vector = std::array<double, 3>;

Vector vector_of(const Point& point) {
  constexpr double kRadius = Point::kRadius;
  return {point.x / kRadius, point.y / kRadius, point.z / kRadius};
}

double dot(const Vector& a, const Vector& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }

// Least squares on distance, weighted by 1 / time and untrimmed, by gradient descent from the fastest reference.
Point least_squares(const std::vector<Reference>& references) {
  Vector at = vector_of(std::ranges::min(references, {}, &Reference::time).point);
  for (int step = 0; step < kMostSteps; ++step) {
    Vector pull{};
    double total_weight = 0;
    for (const Reference& reference : references) {
      const Vector there = vector_of(reference.point);
      const double cosine = std::clamp(dot(at, there), -1.0, 1.0);
      const double sine = std::sqrt(1 - cosine * cosine);
      const double weight = 1.0 / static_cast<double>(reference.time.count());
      total_weight += weight;
      if (sine * kEarthRadiusKm < kSettledKm) continue;  // There is no direction toward it.
      const double excess = std::acos(cosine) - reference.km / kEarthRadiusKm;
      for (int axis = 0; axis < 3; ++axis) pull[axis] += weight * excess * (there[axis] - cosine * at[axis]) / sine;
    }
    for (int axis = 0; axis < 3; ++axis) at[axis] += pull[axis] / total_weight;
    const double length = std::sqrt(dot(at, at));
    for (double& coordinate : at) coordinate /= length;
    if (std::sqrt(dot(pull, pull)) / total_weight * kEarthRadiusKm < kSettledKm) break;
  }
  const auto scaled = [&](int axis) { return static_cast<std::int32_t>(at[axis] * Point::kRadius); };
  return {scaled(0), scaled(1), scaled(2)};
}

// The country of the place that is nearest to the estimate, among those inside every disc.
std::vector<Country> best_zone(const Point& estimate, const std::vector<Reference>& references) {
  static const PlaceIndex index(Spacing::k60Km);
  const Reference tightest = std::ranges::min(references, {}, &Reference::time);
  std::vector<Country> zone;
  std::int64_t nearest = chord_squared(kFarthest);
  for (const std::uint32_t number : index.within(tightest.point, fibre_reach(tightest.time) + kPlaceSpacingKm)) {
    const Place& place = places(Spacing::k60Km)[number];
    const Point point = point_at(place.position);
    const auto admits = [&](const Reference& reference) {
      return chord_squared(point, reference.point) <= reference.disc;
    };
    if (chord_squared(point, estimate) >= nearest || !std::ranges::all_of(references, admits)) continue;
    nearest = chord_squared(point, estimate);
    zone = {place.country};
  }
  return zone;
}

}  // namespace

Schedule draw_references(std::size_t relays, const Digest& beacon) {
  std::vector<Pair> pairs;
  for (std::uint32_t relay = 0; relay < relays; ++relay) {
    Random random(hash_of("verloc references", beacon, relay), "picks");
    std::vector<std::uint32_t> picked{relay};
    while (picked.size() < std::min(kReferencesPicked + 1, relays)) {
      const auto other = static_cast<std::uint32_t>(random.below(relays));
      if (std::ranges::find(picked, other) != picked.end()) continue;
      picked.push_back(other);
      pairs.push_back({relay, other});
    }
  }
  return schedule_of(relays, pairs);
}

std::vector<Finding> verify(const LatencyModel& model, std::span<const Claim> claims, const Schedule& schedule,
                            const Measurements& measurements, double threshold) {
  const Measurements heard = incoming(schedule, measurements);
  std::vector<Finding> findings(claims.size());
  for (std::size_t relay = 0; relay < claims.size(); ++relay) {
    std::vector<Reference> references;
    double plausible = 0;
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      // A pair with one direction uses it for both, so that a missing report does not fail its relay.
      const RoundTrip out = measurements[entry].answered() ? measurements[entry] : heard[entry];
      const RoundTrip in = heard[entry].answered() ? heard[entry] : out;
      if (!out.answered()) continue;
      const Position there = claims[schedule.partners[entry].value].position;
      const Microseconds mean = (out.time() + in.time()) / 2;
      references.push_back(
          {point_at(there), mean, typical_km(model, mean), chord_squared(fibre_reach(mean) + kPlaceSpacingKm)});
      const LatencyModel::Knot bounds = model.at(distance(claims[relay].position, there));
      if (std::min(out.time(), in.time()) >= bounds.fastest && std::max(out.time(), in.time()) <= bounds.slow)
        ++plausible;
    }
    if (references.empty()) continue;
    const double confidence = plausible / static_cast<double>(references.size());
    const Point estimate = least_squares(references);
    const bool accepted = confidence >= threshold;
    findings[relay] = {.status = accepted ? Status::kVerified : Status::kRejected,
                       .reason = accepted ? Reason::kSupported : Reason::kContradicted,
                       .score_percent = static_cast<std::uint8_t>(100 * confidence),
                       .estimate = Estimate{position_of(estimate)},
                       .countries = best_zone(estimate, references)};
  }
  return findings;
}

}  // namespace driftway::verloc
