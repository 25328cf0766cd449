#include <gtest/gtest.h>

#include "base/random.h"
#include "geo/latency_fit.h"
#include "geo/places.h"

namespace driftway {
namespace {

// Round trips take fibre's time and from 1 to 21 ms more, evenly spread.
struct Mesh {
  std::vector<Position> hosts;
  std::vector<LatencySample> samples;

  Mesh() {
    for (const Place& place : places(Spacing::k960Km)) hosts.push_back(place.position);
    Random random({}, "mesh");
    for (std::uint32_t from = 0; from < hosts.size(); ++from) {
      for (std::uint32_t to = 0; to < from; ++to) {
        const Microseconds excess{1000 + random.below(20000)};
        samples.push_back({from, to, fibre_time(distance(hosts[from], hosts[to])) + excess});
      }
    }
  }
};

TEST(LatencyModel, InterpolatesAndStaysLevelAfterTheLastKnot) {
  using namespace std::chrono_literals;
  const LatencyModel model{{{{0}, 1ms, 2ms, 3ms}, {{100}, 3ms, 6ms, 9ms}, {{200}, 3ms, 8ms, 9ms}}};
  model.check();
  EXPECT_EQ(model.at({0}), model.knots[0]);
  EXPECT_EQ(model.at({50}), (LatencyModel::Knot{{50}, 2ms, 4ms, 6ms}));
  EXPECT_EQ(model.at({150}).typical, 7ms);
  EXPECT_EQ(model.at(kFarthest).typical, 8ms);
}

TEST(LatencyModel, RefusesCurvesThatMakeNoSense) {
  const auto expect_refused = [](auto spoil) {
    LatencyModel model = LatencyModel::built_in();
    model.check();
    spoil(model.knots);
    EXPECT_THROW(model.check(), Invalid);
  };
  expect_refused([](auto& knots) { knots.resize(1); });
  expect_refused([](auto& knots) { knots.erase(knots.begin()); });
  expect_refused([](auto& knots) { knots[3].distance = knots[2].distance; });
  expect_refused([](auto& knots) { knots[0].fastest = {}; });
  expect_refused([](auto& knots) { knots[5].typical = knots[5].fastest; });
  expect_refused([](auto& knots) { knots.back().slow = Seconds{2}; });
}

TEST(LatencyFit, RecoversKnownCurves) {
  const Mesh mesh;
  const LatencyFit fit = fit_latency(mesh.hosts, mesh.samples);
  fit.model.check();
  EXPECT_TRUE(fit.suspects.empty());
  const LatencyModel::Knot knot = fit.model.at({8000});
  EXPECT_NEAR((knot.fastest - fibre_time({8000})).count(), 1400, 200);
  EXPECT_NEAR((knot.typical - fibre_time({8000})).count(), 11000, 600);
  EXPECT_NEAR((knot.slow - fibre_time({8000})).count(), 19000, 400);
  EXPECT_NEAR(fit.quality.median_error.count(), 5000, 200);
  EXPECT_NEAR(fit.quality.below_fastest_permille, 20, 5);
  EXPECT_NEAR(fit.quality.above_slow_permille, 100, 10);
}

TEST(LatencyFit, LeavesOutAMisplacedHostAndNotItsPartners) {
  Mesh mesh;
  mesh.hosts[7] = {-780, 1660};
  const LatencyFit fit = fit_latency(mesh.hosts, mesh.samples);
  ASSERT_EQ(fit.suspects.size(), 1);
  EXPECT_EQ(fit.suspects[0].host, 7);
  EXPECT_GT(fit.model.at({12000}).fastest, fibre_time({12000}));
}

TEST(LatencyFit, RefusesTooLittleData) {
  const Mesh mesh;
  EXPECT_THROW(fit_latency(mesh.hosts, std::span(mesh.samples).first(30)), Error);
  EXPECT_THROW(fit_latency({}, {}), Error);
}

}  // namespace
}  // namespace driftway
