#include "past/rule2/locate.h"

#include <gmock/gmock.h>

#include "geo/zone_map.h"
#include "tests/rule2/network.h"

namespace driftway::test {
namespace {

using testing::Contains;
using testing::Not;

class Locate : public testing::Test {
 protected:
  // Everybody but the last relay is believed. `tamper(from, to, round_trip)` may change each report.
  template <typename Tamper>
  std::vector<rule2::Location> run(Tamper tamper) {
    if (schedule.first.empty()) schedule = network.schedule();
    Measurements measurements = network.measure(schedule);
    for (std::uint32_t relay = 0; relay < network.sites.size(); ++relay) {
      for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
        tamper(relay, schedule.partners[entry].value, measurements[entry]);
      }
    }
    std::vector<bool> believed(network.sites.size(), true);
    believed.back() = false;
    return rule2::locate(network.parameters.model, {network.parameters.model, network.subjects, schedule, measurements},
                         believed);
  }
  std::vector<rule2::Location> run() {
    return run([](std::uint32_t, std::uint32_t, RoundTrip&) {});
  }

  void expect_covered(const rule2::Location& location, const Claim& truth) const {
    ASSERT_TRUE(location.estimate);
    EXPECT_LE(distance(location.estimate->position, truth.position).value, location.estimate->radius_km);
    EXPECT_THAT(location.countries, Contains(truth.country));
  }

  Network network{600};
  Schedule schedule;
};

TEST_F(Locate, FindsHonestRelaysWithShortLists) {
  const std::vector<rule2::Location> locations = run();
  for (std::size_t relay = 0; relay < locations.size(); ++relay) {
    expect_covered(locations[relay], network.subjects[relay].claim);
    EXPECT_LE(distance(locations[relay].estimate->position, network.sites[relay]).value, 25);
    EXPECT_LE(locations[relay].countries.size(), 6);
  }
  EXPECT_EQ(locations[1].countries, std::vector{kReykjavik.country});
}

TEST_F(Locate, DoesNotReadTheRelaysOwnClaim) {
  network.add(kMadrid, kMadrid.position);
  const rule2::Location truthful = run().back();
  network.subjects.back().claim = kReykjavik;
  const rule2::Location lying = run().back();
  EXPECT_EQ(lying.estimate, truthful.estimate);
  EXPECT_EQ(lying.countries, truthful.countries);
}

TEST_F(Locate, CoversARelayWithNoNeighbour) {
  const Claim prague{{'C', 'Z'}, {501, 144}};
  network.add(prague, prague.position);
  const rule2::Location location = run().back();
  expect_covered(location, prague);
  EXPECT_THAT(location.countries, Not(Contains(kMadrid.country)));
}

TEST_F(Locate, DelayCannotTakeALiarsTrueCountryOffItsList) {
  const std::uint32_t liar = network.add(kReykjavik, kFrankfurt.position);
  const auto imitate = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from != liar && to != liar) return;
    const Kilometres claimed = distance(kReykjavik.position, network.sites[from == liar ? to : from]);
    time.units = std::max(time.units, RoundTrip::of(network.parameters.model.at(claimed).typical).units);
  };
  expect_covered(run(imitate).back(), kFrankfurt);
}

TEST_F(Locate, WitnessesWhoReportImpossibleSpeedMoveNobody) {
  const auto lies = [](std::uint32_t relay) { return relay % 7 == 3; };
  const std::vector<rule2::Location> locations = run([&](std::uint32_t from, std::uint32_t, RoundTrip& time) {
    if (lies(from)) time = RoundTrip::of(Microseconds{50});
    if (from == 0) time = {};  // With no report of its own to contradict them.
  });
  for (std::uint32_t relay = 0; relay < locations.size(); ++relay) {
    if (!lies(relay)) expect_covered(locations[relay], network.subjects[relay].claim);
  }
}

TEST_F(Locate, RulesNothingOutForARelayThatIsSilentOrVerySlow) {
  const std::vector<rule2::Location> locations = run([](std::uint32_t, std::uint32_t to, RoundTrip& time) {
    if (to == 0) time.units = RoundTrip::kNoAnswer;
    if (to == 1) time.units = RoundTrip::kSlowest;
  });
  EXPECT_FALSE(locations[0].estimate);
  EXPECT_TRUE(locations[0].countries.empty());
  EXPECT_EQ(locations[1].estimate->radius_km, kFarthest.value);
  EXPECT_EQ(locations[1].countries, all_countries());
}

TEST_F(Locate, WorksAcrossTheAntimeridian) {
  const Claim west{{'F', 'J'}, {-168, 1799}};
  const Claim east{{'F', 'J'}, {-168, -1799}};
  for (int count = 0; count < 20; ++count) network.add(west, west.position, Standing::of_founder());
  network.add(east, east.position);
  const rule2::Location location = run().back();
  expect_covered(location, east);
  EXPECT_LT(location.estimate->radius_km, 300);
}

}  // namespace
}  // namespace driftway::test
