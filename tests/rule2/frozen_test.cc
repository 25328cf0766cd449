// Version 2 is frozen. These digests, which release 0.3.0 also gives, pin what tests/vectors does not reach: odd
// rosters and models, and what long faults leave in a standing.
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
      network.add(claim, site, chance(founders_percent) ? rule2::Standing::of_founder() : any_standing());
    }
    return network;
  }

  // Liars are quick with each other, so that they make sides. Some other reports take one extreme value.
  rule2::Judgement run(Network& network) {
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

  rule2::Standing any_standing() {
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

void fold(Digest& digest, const rule2::Judgement& judgement) {
  digest = hash_of("frozen", digest, judgement.findings, judgement.vouched, judgement.standings);
}

TEST(Version2, JudgesOddNetworksAsItsReleaseDid) {
  constexpr std::array<std::size_t, 6> kSizes = {1, 2, 13, 60, 300, 1000};
  Digest digest{};
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    Oddities oddities(seed);
    Network network = oddities.network(kSizes[seed % kSizes.size()]);
    for (int epoch = 0; epoch < 2; ++epoch) fold(digest, oddities.run(network));
  }
  EXPECT_EQ(to_hex(digest), "690c43ff49d0627230af6488baab8ec1da7c865510220c4ecb1d3d26885d34e2");
}

// Four groups claim Reykjavik. Now and then one goes offline or mute, gets a slow line or cable, moves, or recovers.
TEST(Version2, JudgesLongFaultsAsItsReleaseDid) {
  enum Trouble : std::uint8_t { kOffline, kMute, kSlowLine, kSlowCable, kAway, kRenumbered, kNone };
  constexpr std::array kSizes = {14, 3, 4, 1};
  Digest digest{};
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    Random random(hash_of("long fault", seed), "all");
    Network network = Network::with(kReykjavik, 0, 5);
    network.parameters.epochs_to_dismissal = 3;
    std::vector<std::size_t> group_of(network.sites.size(), kSizes.size());
    for (std::size_t group = 0; group < kSizes.size(); ++group) {
      network.add_many(kSizes[group], kReykjavik, kReykjavik.position, rule2::Standing::of_founder());
      group_of.resize(network.sites.size(), group);
    }
    std::vector<std::uint64_t> troubles(kSizes.size() + 1, kNone);
    for (int epoch = 0; epoch < 60; ++epoch) {
      const std::uint64_t changed = random.below(2 * kSizes.size());
      if (changed < kSizes.size()) troubles[changed] = random.below(std::uint64_t{2} * kNone);
      for (std::size_t relay = 0; relay < group_of.size(); ++relay) {
        rule2::Subject& subject = network.subjects[relay];
        network.sites[relay] = (troubles[group_of[relay]] == kAway ? kLondon : subject.claim).position;
        if (troubles[group_of[relay]] == kRenumbered) subject.standing = subject.standing.at_new_address();
      }
      fold(digest, network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        const auto has = [&](std::uint32_t relay, Trouble trouble) { return troubles[group_of[relay]] == trouble; };
        const bool is_abroad = network.subjects[from].claim != network.subjects[to].claim;
        for (const std::uint32_t end : {from, to}) {
          if (has(end, kSlowLine)) time = RoundTrip::of(time.time() + Milliseconds{25});
          if (has(end, kSlowCable) && is_abroad) time = RoundTrip::of(time.time() + Milliseconds{130});
        }
        if (has(to, kOffline)) time = {RoundTrip::kNoAnswer};
        if (has(from, kOffline) || has(from, kMute)) time = {};
      }));
    }
  }
  EXPECT_EQ(to_hex(digest), "3f8c9d8bc1c50b60495432c25651941c2c3e776ad818b8662061f6ac66db705f");
}

TEST(Parameters, SurviveEncodingAndRefuseAnotherMap) {
  auto parameters = decode<AuditParameters>(encode(AuditParameters::built_in()));
  EXPECT_EQ(parameters, AuditParameters::built_in());
  parameters.check();
  parameters.map.bytes[0] ^= 1;
  EXPECT_THROW(parameters.check(), Invalid);
}

}  // namespace
}  // namespace driftway::test
