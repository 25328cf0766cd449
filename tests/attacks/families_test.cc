// Which of a relay's addresses a verdict vouches for, and what a liar gains by its choice of family.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace families_test {
namespace {

constexpr Families kBoth = kIpv4 | kIpv6;

TEST(Family, ThatTheHonestOfThePlaceLackGainsNothing) {
  for (const int epochs_there : {0, 1}) {
    Network network(50, Network::kScattered);
    network.give(all_but(network.in(kReykjavik)), kBoth);
    const Relays liars = network.escorts(20, kReykjavik);
    network.run(epochs_there);
    network.give(liars, kIpv6);
    network.renumber(network.hide(liars, kFrankfurt));
    EXPECT_EQ(network.most_verified(liars, 2), 0) << epochs_there;
  }
}

TEST(Family, ThatTheHonestJustAcrossATownsBorderLackGainsNothing) {
  for (const std::int16_t latitude : std::to_array<std::int16_t>({606, 608})) {  // 44 and 67 km from Helsinki.
    Network network(50, Network::kTypical);
    network.give(all_but(network.in(kHelsinki)), kBoth);
    const Relays liars = network.liars(4, {kHelsinki.country, {latitude, 249}}, kFrankfurt);
    network.give(liars, kIpv6);
    EXPECT_EQ(network.most_verified(liars), 0) << latitude;
  }
}

TEST(Family, ThatOnlyAnEscortSharesGainsNothing) {
  for (const Claim& claim : {kHelsinki, Claim{{'F', 'I'}, {605, 223}}}) {
    Network network(50, Network::kTypical);
    const Relays escort = network.escorts(1, kHelsinki);
    const Relays liars = network.hide(network.add(4, claim), kFrankfurt);
    network.give(escort, kBoth);
    network.give(liars, kIpv6);
    EXPECT_EQ(network.most_verified(liars, 1, between(escort, liars, exactly(Milliseconds{3}))), 0)
        << claim.position.longitude_tenths;
  }
}

// Its IPv6 address is dead. Only witnesses with both families time that, and only colluders say that it answers.
Families vouched_of_a_dead_address(const Some& dual, const Some& colluders) {
  Network network(50, Network::kScattered);
  const Relays relay = network.founders(1, kFrankfurt);
  network.give(either(dual, relay), kBoth);
  network.run(1, reports(all_but(either(all_but(dual), colluders)), relay, ipv4_only));
  return network.last.vouched.back();
}

TEST(Vouching, LeavesOutAnAddressThatNoHonestWitnessFoundAlive) {
  const Relays all{0, 1000};
  EXPECT_EQ(vouched_of_a_dead_address(Relays(), Relays()), kIpv4);
  EXPECT_EQ(vouched_of_a_dead_address(every(2, all), Relays()), kIpv4);
  EXPECT_EQ(vouched_of_a_dead_address(every(7, all), every(7, all)), kIpv4);
  EXPECT_EQ(vouched_of_a_dead_address(all, all), kBoth);
}

TEST(Vouching, LeavesOutAnAddressThatIsSilentOnlyToNearWitnesses) {
  Network network(50, Network::kScattered);
  const Relays relay = network.founders(1, kFrankfurt);
  network.give(anybody(), kBoth);
  const Some near(
      [&](std::uint32_t other) { return distance(network.machines[other].site, kFrankfurt.position).value < 1500; });
  network.run(1, between(relay, near, ipv4_only));
  EXPECT_EQ(network.vouched(relay, kIpv4), 1);
  EXPECT_EQ(network.vouched(network.all(), kBoth), 1000);
}

TEST(Vouching, DoesNotHeedWitnessesWhoseOwnIpv6IsBroken) {
  Network network(50, Network::kScattered);
  network.give(anybody(), kBoth);
  network.run(1, between(every(3, network.all()), anybody(), ipv4_only));
  EXPECT_GE(network.vouched(network.all(), kBoth), 660);
  EXPECT_GE(network.vouched(network.all(), kIpv4), 334);
}

TEST(Vouching, DoesNotHeedBrokenWitnessesWhoAnswerEachOther) {
  Network network(50, Network::kScattered);
  const Relays healthy = network.founders(7, kJohannesburg);
  const Relays broken = network.founders(3, kJohannesburg);
  network.give(anybody(), kBoth);
  network.run(1, out_of(broken, ipv4_only) + inside(broken, exactly(Microseconds{50})));
  EXPECT_EQ(network.vouched(healthy, kBoth), 7);
}

// The colluders' IPv6 addresses answer only each other, and are most of what the honest there can time.
TEST(Vouching, HeedsWitnessesWhomOnlyColludersLeaveUnanswered) {
  Network network(50, Network::kScattered);
  const Relays honest = network.founders(6, kJohannesburg);
  const Relays colluders = network.escorts(10, kJohannesburg);
  network.give(either(honest, colluders), kBoth);
  network.run(1, between(honest, colluders, ipv4_only));
  EXPECT_EQ(network.vouched(colluders, kBoth), 0);
}

// Its IPv6 address is in Montreal, and the half of its witnesses who can time that report the slower of the two.
TEST(Vouching, LeavesOutASecondAddressThatIsFarAway) {
  constexpr Claim kStLouis{{'U', 'S'}, {386, -902}};
  Network network(0, Network::kTypical);
  for (const Position town : std::to_array<Position>({{419, -876}, {391, -946}, {351, -900}, {398, -862}}))
    network.founders(10, {kStLouis.country, town});
  const Relays relay = network.add(1, kStLouis);
  network.give(every(2, network.all()), kBoth);
  const Tamper two_addresses = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [witness, other] = std::minmax(from, to);
    if (!among(relay, other)) return;
    const Position site = network.machines[witness].site;
    time = RoundTrip::of(witness % 2 == 0 ? network.model.at(distance(site, kMontreal.position)).typical
                                          : network.model.at(distance(site, kStLouis.position)).fastest);
  };
  std::ptrdiff_t verified = 0;
  for (; network.epoch <= Epoch{8}; network.epoch = network.epoch + 1) {
    Network world = network;
    verified += world.most_verified(relay, 1, two_addresses);
    EXPECT_EQ(world.last.vouched.back() & kIpv6, 0);
  }
  EXPECT_GT(verified, 0) << "no address was put to the test";
}

// No honest witness that is near enough to vote has IPv6.
TEST(SecondAddress, ThatAnswersOnlyFriendsIsWithheld) {
  Network network(50, Network::kTypical);
  const Relays abroad = network.all();
  network.founders(20, kJohannesburg);
  const Relays friends = network.escorts(30, kJohannesburg);
  network.give(either(abroad, friends), kIpv4 | kIpv6);
  network.run();
  EXPECT_EQ(network.vouched(friends, kIpv4 | kIpv6), 30);
  network.run(1, reports(abroad, friends, ipv4_only));
  EXPECT_EQ(network.vouched(friends, kIpv4), 30);
}

TEST(SecondAddress, ThatItsJuryPlacesIsNotWithheldOnItsTownsWord) {
  Network network;
  const Relays honest = network.in(kFrankfurt);
  const Relays colluders = network.escorts(100, kFrankfurt);
  network.give(anybody(), kBoth);
  network.run(2);
  Network dead = network;
  network.run(1, reports(colluders, honest, ipv4_only));
  EXPECT_GE(network.vouched(honest, kBoth), 48);

  const Some near([&](std::uint32_t other) {
    return !among(colluders, other) && distance(dead.machines[other].site, kFrankfurt.position).value < 700;
  });
  dead.run(1, reports(near, colluders, ipv4_only));
  EXPECT_EQ(dead.vouched(colluders, kBoth), 0);
}

TEST(SecondAddress, IsNotWithheldOnTheWordOfScatteredColluders) {
  Network network;
  const Some colluders = every(7, network.all());
  network.give(either(colluders, all_but(every(4, network.all()))), kBoth);
  network.run(2);
  const Relays town = network.in(kFrankfurt);
  const std::ptrdiff_t before = network.vouched(town, kBoth);
  network.run(1, reports(colluders, town, ipv4_only));
  EXPECT_GE(network.vouched(town, kBoth), 25);
  VERSION4_KNOWN_BUG("slander-withholds-an-ipv6-address", EXPECT_GE(network.vouched(town, kBoth), before));
}

// Only the colluders have IPv6, so nobody else can try it.
TEST(SecondAddress, IsNotVouchedForByFriendsWhileTheHonestAreDown) {
  Network network(50, Network::kTypical);
  const Some colluders = every(7, network.all());
  network.give(colluders, kIpv4 | kIpv6);
  network.run();
  for (int epoch = 0; epoch < 3; ++epoch) {
    network.run(1, offline(Some([&](std::uint32_t relay) { return relay % 3 == 0 && !colluders.has(relay); })));
    EXPECT_EQ(network.vouched(network.all(), kIpv4 | kIpv6), 0);
  }
}

}  // namespace
}  // namespace families_test
}  // namespace driftway::attacks
