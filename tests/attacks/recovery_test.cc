// An hour that a relay is down, or slow, must cost it that hour alone.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace recovery_test {
namespace {

TEST(Dead, AreOfflineThoughColludersReportAnswersFromThem) {
  Network network(25, Network::kTypical);
  const Some colluders = every(7, network.all());
  const Relays dead = network.founders(1, kBerlin);
  network.run(2);
  int offline_epochs = 0;
  for (int epoch = 0; epoch < 20; ++epoch) {
    network.run(1, reports(all_but(colluders), dead, unanswered) + reports(dead, anybody(), unasked));
    offline_epochs += network.finding(dead).reason == Reason::kOffline ? 1 : 0;
  }
  EXPECT_EQ(offline_epochs, 20);
}

// The colluder is its only partner that is near enough to rule out some rivals.
TEST(SlowHour, IsForgivenThoughOneColluderGoesOnReportingIt) {
  Network network(25, Network::kTypical);
  const Relays remote = network.founders(2, kJohannesburg);
  const Relays colluder = network.escorts(1, kBloemfontein);
  const Tamper slander = reports(colluder, remote, later_by(40));
  EXPECT_EQ(network.least_verified(remote, 4), 2);
  EXPECT_EQ(network.least_verified(remote, 2, slander), 2);
  Network without_slander = network;
  without_slander.run(1, slow_lines(remote, 40));
  EXPECT_EQ(without_slander.least_verified(remote), 2);
  network.run(1, slow_lines(remote, 40));
  network.run(4, slander);
  EXPECT_EQ(network.verified(remote), 2);
}

TEST(SlowHour, OfTheWholeNetworkAdmitsNoLiar) {
  Network network(10, Network::kTypical);
  const Relays liar = network.liars(1, kAthens, kFrankfurt);
  network.machines[liar.front()].pads = false;
  EXPECT_EQ(network.most_verified(liar, 3), 0);
  EXPECT_EQ(network.most_verified(liar, 1, slow_lines(network.all(), 40)), 0);
}

// The honest answer every probe, and are gone before they can report. The liars always report quick times for them.
TEST(Crash, OfATownAfterItsProbingAdmitsNoRefusedLiar) {
  Network network(10, Network::kTypical, kLondon);
  const Relays others = network.all();
  const Relays honest = network.founders(5, kLondon);
  const Relays liars = network.liars(8, kLondon, kWarsaw);
  const Tamper forged = reports(liars, honest, exactly(Microseconds{1500})) + reports(liars, others, scaled_to(40));
  EXPECT_EQ(network.most_verified(liars, 4, forged), 0);
  EXPECT_EQ(network.most_verified(liars, 1, forged + reports(honest, anybody(), unasked)), 0);
}

// It beats light toward everybody, until a queue on its own line hides that. That is forgotten within a day.
TEST(SlowHour, OfItsOwnLineAdmitsNoRefusedLiar) {
  Network network(0);
  network.founders(60, kFrankfurt);
  const Relays liar = network.founders(1, kSydney);
  network.machines[liar.front()].site = kFrankfurt.position;
  EXPECT_EQ(network.most_verified(liar, 3), 0);
  EXPECT_EQ(network.most_verified(liar, 12, slow_lines(liar, 300)), 0);
  network.machines[liar.front()].site = kSydney.position;
  network.run(12);
  EXPECT_EQ(network.verified(liar), 1);
}

}  // namespace
}  // namespace recovery_test
}  // namespace driftway::attacks
