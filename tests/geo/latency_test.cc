#include <gmock/gmock.h>

#include "base/random.h"
#include "geo/latency_fit.h"
#include "geo/places.h"

namespace driftway {
namespace latency_test {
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

// Hosts that claim Bucharest and then Toronto. Those from `first_far` on are in Toronto, and the others are not.
Mesh two_towns(std::uint32_t in_bucharest, std::uint32_t in_toronto, std::uint32_t first_far, Microseconds near,
               Microseconds far) {
  Mesh mesh;
  mesh.hosts.assign(in_bucharest, {444, 261});
  mesh.hosts.resize(in_bucharest + in_toronto, {437, -794});
  mesh.samples.clear();
  for (std::uint32_t from = 0; from < mesh.hosts.size(); ++from) {
    for (std::uint32_t to = 0; to < mesh.hosts.size(); ++to) {
      mesh.samples.push_back({from, to, (from < first_far) == (to < first_far) ? near : far});
    }
  }
  return mesh;
}

TEST(LatencyCheck, RefusesTimesInAnotherUnit) {
  using namespace std::chrono_literals;
  const auto expect_refused = [](const Mesh& mesh, const char* unit) {
    EXPECT_THAT([&] { check_samples(mesh.hosts, mesh.samples); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(unit)));
  };
  expect_refused(two_towns(4, 3, 3, 1us, 120us), "in seconds");
  expect_refused(two_towns(4, 3, 3, 15us, 120us), "in seconds");  // Slow lines.
  expect_refused(two_towns(40, 2, 39, 1us, 120us), "in seconds");
  expect_refused(two_towns(7, 0, 6, 1us, 120us), "in seconds");  // No two claims are apart.
  expect_refused(two_towns(4, 3, 3, 1s, 120s), "in microseconds");
  expect_refused(two_towns(7, 0, 7, 300ms, 120s), "in microseconds");
}

TEST(LatencyCheck, AMinorityCannotGetTheOthersRefused) {
  using namespace std::chrono_literals;
  const Mesh one_liar = two_towns(6, 1, 7, 200us, 120ms);
  EXPECT_THAT(check_samples(one_liar.hosts, one_liar.samples), testing::ElementsAre(testing::FieldsAre(6, 12)));
  for (const Microseconds told : {1us, Microseconds{9s}}) {
    Mesh mesh = two_towns(10, 10, 10, 1ms, 120ms);
    for (std::uint32_t row = 0; row < 6000; ++row) mesh.samples.push_back({row % 6, 19, told});
    EXPECT_NO_THROW(check_samples(mesh.hosts, mesh.samples));
  }
}

TEST(LatencyFit, RefusesTooLittleData) {
  const Mesh mesh;
  EXPECT_THROW(fit_latency(mesh.hosts, std::span(mesh.samples).first(30)), Error);
  EXPECT_THROW(fit_latency({}, {}), Error);
}

}  // namespace
}  // namespace latency_test
}  // namespace driftway
