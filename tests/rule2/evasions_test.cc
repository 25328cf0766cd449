// Choices of claim, address and conduct that must not help a liar, or hurt the honest.
#include <gtest/gtest.h>

#include "past/rule2/constants.h"
#include "tests/rule2/network.h"

namespace driftway::test {
namespace {

const Standing kFounder = Standing::of_founder();
constexpr Claim kBerlin = kCities[4];
constexpr Claim kLondon = kCities[6];
constexpr Claim kFulda{{'D', 'E'}, {506, 97}};     // 90 km from Frankfurt.
constexpr Claim kOxford{{'G', 'B'}, {518, -13}};   // 90 km from London.
constexpr Claim kSegovia{{'E', 'S'}, {410, -41}};  // 75 km from Madrid.
constexpr Position kSingapore = kCities[18].position;

int count(const Judgement& judgement, std::uint32_t first, auto holds) {
  return static_cast<int>(std::ranges::count_if(std::span(judgement.findings).subspan(first), holds));
}
bool is_verified(const Finding& finding) { return finding.status == Status::kVerified; }
bool is_strongest(const Finding& finding) { return finding.within_km == 250 && finding.basis == Basis::kOtherPlaces; }

TEST(NearVote, OneWitnessCannotVerifyFarNewcomersAgainstAllItsNeighbours) {
  Network network(1000);
  const std::uint32_t backer = network.add(kFulda, kFulda.position, kFounder);
  const std::uint32_t first = network.add_many(50, kFulda, kSingapore, {});
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    network.imitate(from, to, time);
    if (std::min(from, to) >= backer) time.units = 40;
  });
  EXPECT_EQ(count(judgement, first, is_verified), 0);
  EXPECT_EQ(count(judgement, first, is_strongest), 0);
}

TEST(NearVote, AClaimBesideTheCityDoesNotNarrowWithin) {
  for (const Claim& claim : {kLondon, kOxford}) {
    Network network(1000);
    const std::uint32_t first = network.add_many(4, claim, kCities[5].position, kFounder);  // In Paris.
    EXPECT_EQ(count(network.run_with_imitation(), first, is_strongest), 0) << claim.position.longitude_tenths;
  }
}

TEST(Outrun, AFewWhoSitInATownAndClaimAnAnchorsCannotGetItRejected) {
  constexpr Claim kKassel{{'D', 'E'}, {513, 95}};  // 145 km from Frankfurt, and 300 from Berlin.
  for (const Claim& claim : {kFrankfurt, kFulda, kKassel}) {
    for (const int framers : {1, 5, 20}) {
      for (const bool slander : {true, false}) {
        Network network(1000);
        network.add_many(100, kFrankfurt, kFrankfurt.position, kFounder);  // So that it is an anchor.
        const std::uint32_t first = network.add_many(framers, claim, kBerlin.position, kFounder);
        const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
          if (std::max(from, to) < first) return;
          const bool with_victim = network.subjects[std::min(from, to)].claim == kBerlin;
          if (slander && with_victim) time.units = RoundTrip::kNoAnswer;
          if (!with_victim) {  // They are well connected.
            const Kilometres away = distance(network.sites[from], network.sites[to]);
            time = RoundTrip::of(network.parameters.model.at(away).fastest * 6 / 5);
          }
        });
        EXPECT_EQ(network.verified(judgement, kBerlin, false), 50)
            << framers << " at " << claim.position.latitude_tenths << (slander ? " slander, " : " true times, ")
            << std::ranges::count(std::span(judgement.findings).first(1000), Status::kRejected, &Finding::status)
            << " rejected";
      }
    }
  }
}

TEST(Ceiling, AFloodThatDoesNotFitIsNotAccepted) {
  for (const int honest : {0, 40, 80}) {
    Network network(850 - honest);
    network.add_many(honest, kReykjavik, kReykjavik.position, kFounder);
    network.add_many(150, kReykjavik, kFrankfurt.position, kFounder);
    const Judgement judgement = network.run_with_imitation();
    EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0)
        << honest << " more honest; verified " << network.verified(judgement, kReykjavik, false);
  }
}

TEST(ClaimPoint, JustOutsideATownDoesNotEscapeIt) {
  for (const Claim& claim : {kMadrid, kSegovia}) {
    for (const int liars : {2, 20, 150}) {
      Network network(1000);
      const std::uint32_t first = network.add_many(liars, claim, {489, 23}, kFounder);  // Paris, 1,000 km and more.
      EXPECT_EQ(count(network.run_with_imitation(), first, is_verified), 0)
          << liars << " at " << claim.position.latitude_tenths;
    }
  }
}

TEST(Families, ThatTheHonestOfThePlaceLackGainNothing) {
  for (const Families families : {kIpv4, kIpv6}) {
    for (const bool sleepers : {false, true}) {
      Network network(1000);
      for (Subject& subject : network.subjects) subject.families = subject.claim == kReykjavik ? kIpv4 : kIpv4 | kIpv6;
      const std::uint32_t first =
          network.add_many(20, kReykjavik, sleepers ? kReykjavik.position : kFrankfurt.position, kFounder);
      if (sleepers) network.run();
      for (std::uint32_t relay = first; relay < network.subjects.size(); ++relay) {
        network.subjects[relay].families = families;
        network.sites[relay] = kFrankfurt.position;
        if (sleepers) network.subjects[relay].standing = network.subjects[relay].standing.at_new_address();
      }
      EXPECT_EQ(count(network.run_with_imitation(), first, is_verified), 0)
          << "families " << int{families} << " sleepers " << sleepers;
    }
  }
}

TEST(Dismissal, IsNotEscapedByPadding) {
  for (const std::string_view way : {"plain", "line"}) {
    Network network(400);
    const std::uint32_t first = network.add_many(1, kMadrid, kFrankfurt.position, kFounder);
    const std::uint32_t friend_of = network.add(kMadrid, kFrankfurt.position);
    for (int epoch = 0; epoch < network.parameters.epochs_to_dismissal + 6; ++epoch) {
      network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        network.imitate(from, to, time);
        if (to != first || from == friend_of) return;
        const Kilometres away = distance(kMadrid.position, network.subjects[from].claim.position);
        const RoundTrip padded = RoundTrip::of(network.parameters.model.at(away).fastest + Milliseconds{30});
        if (way == "line") time.units = std::max(time.units, padded.units);
      });
    }
    EXPECT_FALSE(network.subjects[first].standing.witness) << way;
  }
}

TEST(Boasting, GainsNothingWhenTheHonestAreShortOfTimeOrLate) {
  for (const bool whole_reports : {false, true}) {
    Network network(1000);
    for (const Claim& city : kCities) network.add_many(8, city, {-339, 184}, kFounder);
    Random random({}, "skipped");
    const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      network.imitate(from, to, time);
      const Kilometres away = distance(network.subjects[from].claim.position, network.subjects[to].claim.position);
      if (network.lies(from)) {
        time = RoundTrip::of(network.parameters.model.at(away).typical);
      } else if ((whole_reports ? from / kCities.size() % 10 : random.below(10)) < 3) {
        time = {};
      }
    });
    EXPECT_EQ(count(judgement, 1000, is_verified), 0) << whole_reports;
    EXPECT_GE(count(judgement, 0, is_verified), 970) << whole_reports;
  }
}

TEST(DeadAddress, IsNotVerifiedOnItsFriendsWord) {
  Network network(1000);
  const Claim auckland{{'N', 'Z'}, {-369, 1748}};
  const std::uint32_t dead = network.add_many(5, auckland, auckland.position, kFounder);
  const Judgement judgement = network.run([dead](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (to == dead && from < dead) time.units = RoundTrip::kNoAnswer;
  });
  EXPECT_EQ(judgement.findings[dead].reason, Reason::kOffline);
  EXPECT_EQ(count(judgement, dead, is_verified), 4);
}

}  // namespace
}  // namespace driftway::test
