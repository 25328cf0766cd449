// Rosters, reports and models that no real network has, but that a genesis and a log could. A verdict that crashes
// on one stops every node at once. The sanitizers make this test see overflows too.
#include <gtest/gtest.h>

#include "frozen/rule4/hearing.h"
#include "tests/audit/network.h"

namespace driftway::rule4 {
namespace odd_networks_test {
namespace {

class Oddities {
 public:
  explicit Oddities(std::uint32_t seed) : random_(hash_of("odd network", seed), "all") {}

  Network network(std::size_t relays) {
    Network network(0, Network::kScattered);
    if (chance(10)) network.model = flat_model();
    const std::uint64_t cities = one_of({1U, 2U, 5U, 20U, 20U});
    const std::uint64_t spread_tenths = one_of({1U, 1U, 5U, 60U});
    const std::uint64_t lying_percent = one_of({0U, 15U, 15U, 50U, 100U});
    const std::uint64_t founders_percent = one_of({0U, 50U, 100U, 100U});
    while (network.subjects.size() < relays) {
      Claim claim = kCities[random_.below(1 + random_.below(cities))];
      for (std::int16_t* tenths : {&claim.position.latitude_tenths, &claim.position.longitude_tenths}) {
        *tenths = static_cast<std::int16_t>(*tenths + random_.below(spread_tenths));
      }

      if (chance(1)) claim.position = one_of<Position>({{900, 0}, {-900, 1800}, {0, -1800}});
      const Relays added = network.add(1, claim, chance(founders_percent) ? Standing::of_founder() : any_standing());
      if (chance(lying_percent)) network.hide(added, kCities[random_.below(kCities.size())]);
      network.subjects.back().families = one_of<Families>({kIpv4, kIpv4, kIpv6, kIpv4 | kIpv6});
    }
    return network;
  }

  // Some reports take one extreme value.
  const Judgement& run(Network& network) {
    const std::uint64_t extreme_percent = one_of({0U, 0U, 0U, 10U, 60U, 100U});
    const auto extreme = one_of<RoundTrip>(
        {{0}, {RoundTrip::kIpv4Only}, {RoundTrip::kSlowest}, {RoundTrip::kNoAnswer}, {RoundTrip::kNotAsked}});
    network.run(1, inside(anybody(), [&](RoundTrip& time) { time = chance(extreme_percent) ? extreme : time; }));
    return network.last;
  }

 private:
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }
  bool chance(std::uint64_t percent) { return random_.below(100) < percent; }
  std::uint8_t byte(std::uint64_t most = 255) { return static_cast<std::uint8_t>(random_.below(most + 1)); }

  Standing any_standing() {
    Standing standing;
    standing.witness = chance(50);
    standing.seated = standing.witness && chance(50);
    standing.streak = byte();
    standing.misses = byte(30);
    return chance(10) ? standing.at_new_address() : standing;
  }

  LatencyModel flat_model() {
    const auto time = one_of<Microseconds>({Microseconds{1}, Milliseconds{1000}});
    return {{{Kilometres{0}, time, time, time}, {Kilometres{1}, time, time, time}}};
  }

  Random random_;
};

TEST(OddNetworks, AreJudgedConsistently) {
  constexpr std::array<std::size_t, 6> kSizes = {1, 2, 13, 60, 300, 1000};
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Oddities oddities(seed);
    Network network = oddities.network(kSizes[seed % kSizes.size()]);
    for (int epoch = 0; epoch < 3; ++epoch) {
      const Judgement& judgement = oddities.run(network);
      ASSERT_EQ(judgement.findings.size(), judgement.complete ? network.size() : 0);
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

TEST(OddNetworks, AreJudgedOnceTheyHaveAPair) {
  for (std::uint32_t relays = 2; relays <= 24; ++relays) {
    for (std::uint32_t witnesses = 0; witnesses <= std::min(relays, 3U); ++witnesses) {
      Network network(0, Network::kScattered);
      for (std::uint32_t relay = 0; relay < relays; ++relay)
        network.add(1, kCities[relay % kCities.size()], relay < witnesses ? Standing::of_founder() : Standing{});
      network.run();
      EXPECT_EQ(network.last.complete, witnesses > 0 && relays > 1) << relays << " with " << witnesses;
    }
  }
}

TEST(OddNetworks, CannotBeStoppedByTheirOnlyWitness) {
  Network network(0, Network::kScattered);
  const Relays witness = network.founders(1, kFrankfurt);
  network.add(3, kFrankfurt);
  network.run(1, reports(witness, anybody(), unasked));
  EXPECT_TRUE(network.last.complete);
}

// The colluders claim one town, and each is quick with just one other, so that every two are a cohort.
TEST(OddNetworks, WithVeryManyCohortsTakeMemoryInProportion) {
  const auto dissenters_listed = [](std::uint32_t each) {
    Network network(each);
    const Relays colluders = network.escorts(each * 7 / 2, kFrankfurt);
    network.drawn = network.next_draw();
    std::vector<std::uint32_t> mates(network.size());
    for (const std::uint32_t relay : colluders) {
      for (const auto [partner] : network.drawn.schedule.partners_of({relay})) {
        if (!among(colluders, partner) || mates[relay] != 0 || mates[partner] != 0) continue;
        mates[relay] = partner;
        mates[partner] = relay;
      }
    }
    const Measurements times = network.measure([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (among(colluders, to) && mates[to] != from) delay(time, 30);
    });
    const Hearing hearing(network.model, network.subjects, network.drawn, times);
    return network.size() + std::ranges::distance(std::views::join(hearing.charges.unmet));
  };
  EXPECT_LT(dissenters_listed(400), 6 * dissenters_listed(100));
}

}  // namespace
}  // namespace odd_networks_test
}  // namespace driftway::rule4
