#include "geo/latency_model.h"

#include <algorithm>

#include "base/error.h"
#include "geo/sphere.h"

namespace driftway {

LatencyModel LatencyModel::built_in() {
  const auto knot = [](int km, int fastest_us, int typical_us, int slow_us) {
    return Knot{{km}, Microseconds{fastest_us}, Microseconds{typical_us}, Microseconds{slow_us}};
  };
  return {{
      knot(0, 196, 1028, 11034),
      knot(11, 303, 1135, 11141),
      knot(76, 1470, 3754, 16596),
      knot(189, 3387, 7775, 19372),
      knot(336, 5861, 10714, 22151),
      knot(489, 8258, 14548, 25009),
      knot(714, 12395, 19643, 31625),
      knot(1007, 16505, 26083, 40426),
      knot(1446, 23700, 34707, 50017),
      knot(2011, 32117, 44878, 65681),
      knot(2956, 40001, 67130, 122573),
      knot(4307, 63864, 95488, 154823),
      knot(6212, 77506, 101152, 173012),
      knot(8110, 105899, 142390, 240563),
      knot(9959, 138364, 187969, 253839),
      knot(13091, 159872, 233159, 309368),
      knot(16398, 205696, 265563, 320824),
      knot(20015, 241157, 301024, 356285),
  }};
}

void LatencyModel::check() const {
  if (knots.size() < 2 || knots.size() > kMostKnots) {
    throw Invalid("a latency model has from 2 to {} knots, not {}", kMostKnots, knots.size());
  }
  require(knots.front().distance.value == 0, "a latency model's first knot must be at 0 km");
  const Knot* before = nullptr;
  for (const Knot& knot : knots) {
    const auto demand = [&knot](bool holds, const char* rule) {
      if (!holds) throw Invalid("the latency model's knot at {} km: {}", knot.distance.value, rule);
    };
    demand(knot.distance <= kFarthest, "no two points on Earth are that far apart");
    demand(knot.fastest.count() > 0 && knot.slow <= kLongest, "round trips must be positive and at most a second");
    demand(knot.fastest <= knot.typical && knot.typical <= knot.slow,
           "fastest, typical and slow must be in that order");
    if (before != nullptr) {
      demand(before->distance < knot.distance, "distances must ascend");
      demand(before->fastest <= knot.fastest && before->typical <= knot.typical && before->slow <= knot.slow,
             "round trips must not fall with distance");
    }
    before = &knot;
  }
}

LatencyModel::Knot LatencyModel::at(Kilometres distance) const {
  const auto after = std::ranges::lower_bound(knots.begin() + 1, knots.end() - 1, distance, {}, &Knot::distance);
  const Knot& before = *(after - 1);
  const std::int32_t width_km = after->distance.value - before.distance.value;
  const std::int32_t along_km = std::min(distance.value - before.distance.value, width_km);
  const auto curve = [&](Microseconds Knot::* which) {
    return before.*which + ((*after).*which - before.*which) * along_km / width_km;
  };
  return {distance, curve(&Knot::fastest), curve(&Knot::typical), curve(&Knot::slow)};
}

}  // namespace driftway
