#include <gtest/gtest.h>

#include "tests/rule2/network.h"

namespace driftway::test {
namespace {

constexpr std::size_t kRelays = 600;

std::size_t verified(const Judgement& judgement) {
  return std::ranges::count(judgement.findings, Status::kVerified, &Finding::status);
}

TEST(Judge, ATinyRosterWithFewWitnessesOrNoneIsJudged) {
  for (std::uint32_t relays = 1; relays <= 24; ++relays) {
    for (std::uint32_t witnesses = 0; witnesses <= std::min(relays, 3U); ++witnesses) {
      Network network(relays);
      for (std::uint32_t relay = witnesses; relay < relays; ++relay) network.subjects[relay].standing = {};
      const Judgement judgement = network.run();
      ASSERT_EQ(judgement.findings.size(), relays);
      if (witnesses > 0) continue;
      for (const Finding& finding : judgement.findings) EXPECT_EQ(finding.reason, Reason::kTooFewWitnesses);
    }
  }
}

TEST(Judge, VerifiesAnHonestNetworkAndRemembersSinceWhen) {
  Network network(kRelays);
  EXPECT_GE(verified(network.run()), kRelays * 97 / 100);
  const Finding finding = network.run().findings[0];
  EXPECT_EQ(finding.reason, Reason::kSupported);
  EXPECT_EQ(finding.since, Epoch{1});
  EXPECT_GT(finding.margin, 1);
}

TEST(Judge, RejectsFrankfurtClaimingReykjavikWhateverItReports) {
  Network network(kRelays);
  const std::uint32_t liar = network.add(kReykjavik, kFrankfurt.position, Standing::of_founder());
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t, RoundTrip& time) {
    if (from == liar) time = RoundTrip::of(Microseconds{300});
  });
  EXPECT_EQ(judgement.findings[liar].status, Status::kRejected);
  EXPECT_EQ(judgement.findings[liar].margin, 0);
}

TEST(Judge, DismissesAWitnessThatIsContradictedForLong) {
  Network network(200);
  network.parameters.epochs_to_dismissal = 4;
  const std::uint32_t liar = network.add(kReykjavik, kFrankfurt.position, Standing::of_founder());
  for (int epoch = 1; epoch < network.parameters.epochs_to_dismissal; ++epoch) network.run();
  EXPECT_TRUE(network.subjects[liar].standing.witness);
  EXPECT_FALSE(network.run().standings[liar].witness);
}

TEST(Judge, SilenceTowardNearWitnessesDoesNotHelpALiar) {
  Network network(kRelays);
  const std::uint32_t liar = network.add(kMadrid, kFrankfurt.position);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (to == liar && network.sites[from] == kMadrid.position) time.units = RoundTrip::kNoAnswer;
  });
  EXPECT_NE(judgement.findings[liar].status, Status::kVerified);
}

TEST(Judge, VerifiesANewcomerAtOnceButMakesItEarnStanding) {
  Network network(kRelays);
  const std::uint32_t newcomer = network.add(kMadrid, kMadrid.position);
  const Judgement first = network.run();
  EXPECT_EQ(first.findings[newcomer].status, Status::kVerified);
  EXPECT_FALSE(first.standings[newcomer].witness);
  for (int epoch = 1; epoch < network.parameters.epochs_to_standing; ++epoch) network.run();
  EXPECT_TRUE(network.subjects[newcomer].standing.witness);
}

TEST(Judge, OneBadClaimStopsNothing) {
  Network network(kRelays);
  const std::uint32_t abroad = network.add({kReykjavik.country, kFrankfurt.position}, kFrankfurt.position);
  const std::uint32_t nowhere =
      network.add({{'\0', '?'}, {32767, -32768}}, kFrankfurt.position, Standing::of_founder());
  const Judgement judgement = network.run();
  EXPECT_EQ(judgement.findings[abroad].reason, Reason::kOutsideCountry);
  EXPECT_EQ(judgement.findings[nowhere].reason, Reason::kOutsideCountry);
  EXPECT_GE(verified(judgement), kRelays * 97 / 100);
}

TEST(Judge, AnOfflineRelayIsUnverifiedAndKeepsItsStanding) {
  Network network(kRelays);
  const Judgement judgement = network.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from == 0) time.units = RoundTrip::kNotAsked;
    if (to == 0) time.units = RoundTrip::kNoAnswer;
  });
  EXPECT_EQ(judgement.findings[0], (Finding{.status = Status::kUnverified, .reason = Reason::kOffline}));
  EXPECT_TRUE(judgement.standings[0].witness);
}

TEST(Judge, ACountryThatWasCutOffForLongIsVerifiedAsSoonAsItIsBack) {
  Network network(200);
  network.parameters.epochs_to_dismissal = 3;
  const auto is_inside = [&](std::uint32_t relay) { return network.subjects[relay].claim == kReykjavik; };
  for (int epoch = 0; epoch < 6; ++epoch) {
    const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (is_inside(from) != is_inside(to)) time.units = RoundTrip::kNoAnswer;
    });
    EXPECT_EQ(judgement.findings[1].status, Status::kUnverified);
  }
  EXPECT_EQ(network.run().findings[1].status, Status::kVerified);
}

TEST(Judge, AnEpochWithTooFewMeasurementsIsIncompleteAndCostsNothing) {
  for (const std::uint16_t lacking : {RoundTrip::kNotAsked, RoundTrip::kNoAnswer}) {
    Network network(kRelays);
    const Judgement before = network.run();
    const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t, RoundTrip& time) {
      if (from >= kRelays / 4) time.units = lacking;
    });
    EXPECT_FALSE(judgement.complete);
    EXPECT_TRUE(judgement.findings.empty());
    EXPECT_EQ(judgement.standings, before.standings);
  }
}

TEST(Judge, TheOnlyWitnessCannotVetoAnEpochByWithholdingItsReport) {
  Network network(1);
  for (int newcomer = 0; newcomer < 3; ++newcomer) network.add(kFrankfurt, kFrankfurt.position);
  const Judgement judgement = network.run([](std::uint32_t from, std::uint32_t, RoundTrip& time) {
    if (from == 0) time = {};
  });
  EXPECT_TRUE(judgement.complete);
}

TEST(Judge, JudgesTinyRosters) {
  for (const std::size_t relays : {0, 1, 2, 5}) {
    const Judgement judgement = Network(relays).run();
    EXPECT_TRUE(judgement.complete);
    EXPECT_EQ(judgement.findings.size(), relays);
  }
  EXPECT_EQ(Network(1).run().findings[0].reason, Reason::kTooFewWitnesses);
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
