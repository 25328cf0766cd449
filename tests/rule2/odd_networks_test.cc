// Rosters, reports and parameters that no real network has, but that a genesis and a log could. A verdict that crashes
// on one stops every node at once. The sanitizers make this test see overflows too.
#include <gtest/gtest.h>

#include "tests/rule2/network.h"

namespace driftway::test {
namespace {

class Oddities {
 public:
  explicit Oddities(std::uint32_t seed) : random_(hash_of("odd network", seed), "all") {}

  Network network(std::size_t relays) {
    Network network(0);
    network.parameters = parameters();
    const std::uint64_t cities = one_of({1U, 2U, 5U, 20U, 20U});
    const std::uint64_t spread_tenths = one_of({1U, 1U, 5U, 60U});
    const std::uint64_t lying_percent = one_of({0U, 15U, 15U, 50U, 100U});
    const std::uint64_t founders_percent = one_of({0U, 50U, 100U, 100U});
    while (network.subjects.size() < relays) {
      Claim claim = kCities[random_.below(1 + random_.below(cities))];
      for (std::int16_t* tenths : {&claim.position.latitude_tenths, &claim.position.longitude_tenths}) {
        *tenths = static_cast<std::int16_t>(*tenths + random_.below(spread_tenths));
      }
      const Position site = chance(lying_percent) ? kCities[random_.below(kCities.size())].position : claim.position;
      if (chance(1)) claim.position = one_of<Position>({{900, 0}, {-900, 1800}, {0, -1800}});
      network.add(claim, site, chance(founders_percent) ? Standing::of_founder() : any_standing());
    }
    return network;
  }

  // Liars are quick with each other, so that they make sides. Some other reports take one extreme value.
  Judgement run(Network& network) {
    const std::uint64_t extreme_percent = one_of({0U, 0U, 0U, 10U, 60U, 100U});
    const auto extreme =
        one_of<RoundTrip>({{0}, {RoundTrip::kSlowest}, {RoundTrip::kNoAnswer}, {RoundTrip::kNotAsked}});
    return network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (network.lies(from) && network.lies(to)) {
        const Kilometres away = distance(network.subjects[from].claim.position, network.subjects[to].claim.position);
        time = RoundTrip::of(network.parameters.model.at(away).fastest);
      } else if (chance(extreme_percent)) {
        time = extreme;
      }
    });
  }

 private:
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }
  bool chance(std::uint64_t percent) { return random_.below(100) < percent; }
  std::uint8_t byte(std::uint64_t most = 255) { return static_cast<std::uint8_t>(random_.below(most + 1)); }

  Standing any_standing() {
    return {.witness = chance(50), .streak = byte(), .refusals = byte(20), .moved = chance(10)};
  }

  AuditParameters parameters() {
    AuditParameters parameters{.least_asked_percent = 0, .least_answered_percent = 0};
    if (chance(20)) parameters.epochs_to_standing = parameters.epochs_to_dismissal = one_of<std::uint8_t>({1, 255});
    if (chance(10)) {
      const auto time = one_of<Microseconds>({Microseconds{1}, Milliseconds{1000}});
      parameters.model.knots = {{Kilometres{0}, time, time, time}, {Kilometres{1}, time, time, time}};
    }
    parameters.check();
    return parameters;
  }

  Random random_;
};

TEST(OddNetworks, AreJudgedConsistently) {
  constexpr std::array<std::size_t, 6> kSizes = {1, 2, 13, 60, 300, 1000};
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Oddities oddities(seed);
    Network network = oddities.network(kSizes[seed % kSizes.size()]);
    for (int epoch = 0; epoch < 2; ++epoch) {
      const Judgement judgement = oddities.run(network);
      ASSERT_EQ(judgement.findings.size(), network.subjects.size());
      for (const Finding& finding : judgement.findings) {
        ASSERT_LE(finding.score_percent, 100);
        ASSERT_EQ(finding.within_km > 0, finding.status == Status::kVerified);
        ASSERT_EQ(finding.within_km > 0 && finding.within_km <= 1000, finding.basis != Basis::kNone);
        ASSERT_TRUE(finding.margin == 0 || finding.basis != Basis::kNone);
        ASSERT_TRUE(finding.basis == Basis::kNone || finding.reason == Reason::kSupported);
        ASSERT_EQ(finding.since.has_value(), finding.status == Status::kVerified);
        ASSERT_TRUE(!finding.estimate || finding.estimate->position.on_earth());
      }
    }
  }
}

}  // namespace
}  // namespace driftway::test
