#include <gtest/gtest.h>

#include "base/parallel.h"
#include "frozen/standing/carry_over.h"
#include "frozen/standing/rule2.h"
#include "frozen/standing/rule3.h"
#include "tests/audit/network.h"
#include "tests/rule2/network.h"

namespace driftway::rule4 {
namespace findings_test {
namespace {

TEST(Findings3, AnHonestNetworkIsVerifiedFromItsFirstEpoch) {
  Network network;
  network.run(3);
  for (const Finding& finding : network.last.findings) ASSERT_EQ(finding.since, Epoch{1});
}

TEST(Findings3, DoNotDependOnThreads) {
  const auto judged = [](std::size_t threads) {
    loop_threads = threads;
    Network network;
    network.hide(network.add(100, kMadrid, Standing::of_founder()), kFrankfurt);
    network.run(2);
    return std::pair(network.last.findings, network.last.standings);
  };
  const auto several = judged(4);
  EXPECT_EQ(judged(1), several);
}

TEST(Findings3, ACountryKeepsItsVerdictWhileItsRoutesAbroadAreSlow) {
  for (const int calm_epochs : {0, 3}) {
    Network network;
    const Relays dutch = network.in(kCities[3]);
    network.run(calm_epochs);
    for (int epoch = 0; epoch < 3; ++epoch) {
      network.run(1, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        if (among(dutch, from) != among(dutch, to)) delay(time, 90);
      });
      EXPECT_EQ(network.verified(network.all()), network.size()) << calm_epochs;
    }
  }
}

TEST(Findings3, SlownessIsNeverAnAccusation) {
  Network network;
  const Relays starved = network.in(kMadrid);
  network.run(2);
  network.run(1, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (among(starved, from) || among(starved, to)) delay(time, 200);
  });
  EXPECT_EQ(network.count(starved, Status::kUnverified), 50);
  network.run();
  EXPECT_EQ(network.verified(starved), 50);
}

TEST(Findings3, AnswersThatBeatLightAreRejectedWhateverTheRelayReports) {
  Network network;
  const Relays liars = network.hide(network.add(100, kJohannesburg, Standing::of_founder()), kFrankfurt);
  for (const std::uint32_t liar : liars) network.machines[liar].pads = false;
  network.run(1, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (among(liars, from) && !among(liars, to)) delay(time, 150);
  });
  EXPECT_EQ(network.verified(liars), 0);
  EXPECT_GE(network.count(liars, Status::kRejected), 25);
}

TEST(Findings3, ColludersCannotGetTheHonestRejected) {
  Network network;
  network.run(3, [](std::uint32_t from, std::uint32_t /*to*/, RoundTrip& time) {
    if (from % 7 == 0) time = {1};
  });
  EXPECT_EQ(network.count(network.all(), Status::kRejected), 0);
}

TEST(Findings3, APointOutsideItsCountryIsRejected) {
  Network network(10);
  const Relays wrong = network.add(1, {kReykjavik.country, kMadrid.position}, Standing::of_founder());
  network.run();
  EXPECT_EQ(network.last.findings[wrong.front()].reason, Reason::kOutsideCountry);
}

TEST(Findings3, AVerifiedRowNeverContradictsItself) {
  Network network;
  const Relays odd = network.in(kReykjavik);
  network.run(1, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (among(odd, from) && among(odd, to)) delay(time, 3);
    if (among(odd, from) != among(odd, to) && (from + to) % 9 == 0) time = {100};
  });
  ASSERT_GT(network.verified(odd), 0);
  for (const std::uint32_t relay : network.all()) {
    const Finding& finding = network.last.findings[relay];
    if (finding.status != Status::kVerified) continue;
    const Claim& claim = network.subjects[relay].claim;
    const std::int32_t apart = distance(finding.estimate.value().position, claim.position).value;
    EXPECT_LE(apart, finding.within_km);
    EXPECT_LE(apart, finding.estimate.value().radius_km);
    EXPECT_LE(finding.estimate.value().radius_km, apart + finding.within_km);
    EXPECT_EQ(std::ranges::count(finding.countries, claim.country), finding.basis < Basis::kOtherPlaces ? 0 : 1);
  }
}

TEST(Findings3, ASilentIpv6AddressIsNotVouchedFor) {
  Network network;
  for (Subject& subject : network.subjects) subject.families = kIpv4 | kIpv6;
  network.run(1, [](std::uint32_t /*from*/, std::uint32_t to, RoundTrip& time) {
    if (to == 0) time = RoundTrip::over_ipv4_only(time.time());
  });
  EXPECT_EQ(network.last.vouched[0], kIpv4);
  EXPECT_EQ(network.last.vouched[1], kIpv4 | kIpv6);
}

TEST(Gate3, AnEpochIsCompleteWithoutTheColludersAnd28PercentOfTheHonest) {
  Network network;
  network.run(2);
  for (const std::uint32_t relay : network.all()) network.machines[relay].down = relay * 37 % 100 < 39;
  network.run();
  ASSERT_TRUE(network.last.complete);
  EXPECT_GE(network.verified(network.all()), 600);
}

TEST(Gate3, AThinEpochIsIncompleteAndCostsNoStanding) {
  Network network;
  network.run(2);
  const std::vector<Standing> before = network.last.standings;
  for (const std::uint32_t relay : network.all()) network.machines[relay].down = relay % 2 == 0;
  network.run();
  EXPECT_FALSE(network.last.complete);
  EXPECT_EQ(network.last.standings, before);
}

TEST(Switch3, CostsTheHonestNothingAndAdmitsNoRefusedLiar) {
  test::Network before = test::Network::with(kReykjavik, 50);
  const std::uint32_t first = before.add_many(20, kMadrid, kFrankfurt.position, rule2::Standing::of_founder());
  for (int epoch = 0; epoch < 3; ++epoch) ASSERT_EQ(before.liars_verified(before.run_with_imitation()), 0);

  Network network(0);
  for (const rule2::Subject& subject : before.subjects) {
    network.add(1, subject.claim, carried_over(rule3::recalled(rule2::to_keep(subject.standing))));
  }
  const Relays liars = network.hide({first, first + 20}, kFrankfurt);
  for (const std::uint32_t relay : network.in(kMadrid)) network.machines[relay].down = true;
  network.epoch = before.epoch;
  network.run();
  EXPECT_EQ(network.verified(liars), 0);
  EXPECT_EQ(network.verified(network.all()), first - 50);
  EXPECT_EQ(network.last.findings.front().since, Epoch{1});
}

}  // namespace
}  // namespace findings_test
}  // namespace driftway::rule4
