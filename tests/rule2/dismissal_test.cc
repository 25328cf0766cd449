// What a long fault does to a town's witnesses, and who may take the town meanwhile.
#include <gtest/gtest.h>

#include "past/rule2/constants.h"
#include "tests/rule2/slow_cable.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

const Standing kFounder = Standing::of_founder();

void run_for(Network& network, int epochs, int cable_ms = 0) {
  for (int epoch = 0; epoch < epochs; ++epoch) network.run_at_medians(slow_cable(network, cable_ms));
}

TEST(Dismissal, OfAnUndisputedTownEndsWhenItsRoutesAbroadAreMended) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 3;
  network.run_at_medians();
  for (int epoch = 0; epoch < 8; ++epoch) {
    ASSERT_EQ(network.run_at_medians(slow_cable(network, 130)).findings.back().reason, Reason::kContradicted);
    ASSERT_EQ(network.subjects.back().standing.witness, epoch < 2);
  }
  network.run_at_medians();
  EXPECT_EQ(network.verified(network.run_at_medians(), kReykjavik, false), 20);
}

// How many of its 20 witnesses are verified in each epoch after the fault. A calm epoch before it gives them credit.
std::vector<std::int64_t> verified_after_a_dismissal(bool with_credit, int epochs) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 3;
  if (with_credit) network.run_at_medians();
  for (int epoch = 0; epoch < 5; ++epoch)
    EXPECT_EQ(network.run_at_medians(slow_cable(network, 130)).findings.back().reason, Reason::kContradicted);
  std::vector<std::int64_t> verified(epochs);
  for (std::int64_t& count : verified) count = network.verified(network.run_at_medians(), kReykjavik, false);
  return verified;
}

TEST(Dismissal, OfAnUndisputedTownWithoutCreditEndsToo) {
  KNOWN_BUG("dismissed-town-stays-unverified", verified_after_a_dismissal(false, 8).back() == 20);
}

TEST(Dismissal, OfAnUndisputedTownCostsNoEpochAfterTheFault) {
  KNOWN_BUG("dismissed-town-stays-unverified", verified_after_a_dismissal(true, 1).back() == 20);
}

// The good hour comes before the dismissal, or after it.
TEST(Dismissal, OfAnUndisputedTownEndsThoughItsFaultHadAGoodHour) {
  for (const int good_hour : {4, 8}) {
    Network network = Network::with(kReykjavik, 20, 10);
    network.parameters.epochs_to_dismissal = 6;
    for (int epoch = 0; epoch < 16; ++epoch)
      network.run_at_medians(slow_cable(network, epoch == 0 || epoch == good_hour ? 0 : 130));
    ASSERT_FALSE(network.subjects.back().standing.witness);
    network.run_at_medians();
    EXPECT_EQ(network.verified(network.run_at_medians(), kReykjavik, false), 20) << good_hour;
  }
}

TEST(Dismissal, OfTwoWhoStaySlowDoesNotKeepTheirTownRefused) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 3;
  for (int epoch = 0; epoch < 6; ++epoch) network.run_at_medians(slow_cable(network, epoch == 0 ? 0 : 130));
  const auto slow_two = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::max(from, to) + 2 >= network.sites.size()) add_delay(time, 130);
  };
  network.run_at_medians(slow_two);
  EXPECT_EQ(network.verified(network.run_at_medians(slow_two), kReykjavik, false), 18);
}

// The liar claims a point 62 km from the town, and wakes when the honest have been dismissed.
TEST(Dismissal, OfATownDoesNotLeaveItsSuburbsToALiarWhoSlept) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 3;
  const std::uint32_t liar = network.add({{'I', 'S'}, {645, -210}}, kLondon, kFounder);
  int verified = 0;
  for (int epoch = 0; epoch < 7; ++epoch) {
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      slow_cable(network, epoch == 0 ? 0 : 130)(from, to, time);
      if (epoch < 5 && std::max(from, to) == liar) time.units = RoundTrip::kNoAnswer;
    });
    verified += network.liars_verified(judgement);
  }
  ASSERT_FALSE(network.subjects[liar - 1].standing.witness);
  KNOWN_BUG("sleeper-in-a-suburb", verified == 0);
}

// Twelve witnesses move far away and keep their claim. Then a short fault uses up the credit of the next town.
TEST(Dismissal, OfMoversDoesNotKeepTheNextTownRefused) {
  Network network = Network::with(kReykjavik, 12, 10);
  network.parameters.epochs_to_dismissal = 8;
  const Claim suburb{{'I', 'S'}, {645, -210}};
  const std::uint32_t honest = network.add_many(4, suburb, suburb.position, kFounder);
  for (int epoch = 0; epoch < 4; ++epoch) network.run_at_medians();
  std::ranges::fill(std::span(network.sites).subspan(honest - 12, 12), kCities[18].position);
  for (int epoch = 0; epoch < 10; ++epoch) network.run_at_medians();
  ASSERT_FALSE(network.subjects[honest - 1].standing.witness);
  for (int epoch = 0; epoch < 5; ++epoch) {
    network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if ((from >= honest) != (to >= honest)) add_delay(time, 130);
    });
  }
  EXPECT_EQ(network.run_at_medians().findings[honest].reason, Reason::kSupported);
}

// The liar wakes when the honest have been dismissed.
TEST(Dismissal, OfATownDoesNotLeaveItToALiarWhoSlept) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 3;
  const std::uint32_t liar = network.add(kReykjavik, kLondon, kFounder);
  for (int epoch = 0; epoch < 16; ++epoch) {
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      slow_cable(network, epoch == 0 ? 0 : 130)(from, to, time);
      if (epoch < 5 && std::max(from, to) == liar) time.units = RoundTrip::kNoAnswer;
    });
    EXPECT_EQ(network.liars_verified(judgement), 0) << epoch;
  }
  ASSERT_FALSE(network.subjects[liar - 1].standing.witness);
  network.run_at_medians();
  const Judgement judgement = network.run_at_medians();
  EXPECT_EQ(network.verified(judgement, kReykjavik, false), 20);
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

TEST(Dismissal, OfSquattersGivesTheirTownToItsOnlyWitnessForGood) {
  Network network = Network::with(kReykjavik, 1, 20);
  network.parameters.epochs_to_dismissal = 3;
  const std::uint32_t first = network.add_many(60, kReykjavik, kCities[18].position, kFounder);
  network.add_many(6, kReykjavik, kReykjavik.position, {});
  for (int epoch = 0; epoch < 12; ++epoch) network.run_at_medians();
  EXPECT_EQ(network.verified(network.run_at_medians(), kReykjavik, false), 7);
  const auto is_witness = [](const Subject& subject) { return subject.standing.witness; };
  EXPECT_EQ(std::ranges::count_if(std::span(network.subjects).subspan(first, 60), is_witness), 0);
  std::ranges::fill(std::span(network.sites).subspan(first, 60), kLondon);
  network.run_at_medians();
  EXPECT_EQ(std::ranges::count_if(std::span(network.subjects).subspan(first, 60), is_witness), 0);
}

TEST(Dismissal, OfAnUndisputedTownEndsThoughGoodHoursHadJustPaidItsDebt) {
  for (const int debt : {1, rule2::kDeepestRecord}) {
    Network network = Network::with(kReykjavik, 20, 10);
    network.parameters.epochs_to_dismissal = 6;
    run_for(network, 1);
    run_for(network, 1 + debt, 130);
    run_for(network, debt);
    run_for(network, 6, 130);
    ASSERT_FALSE(network.subjects.back().standing.witness);
    run_for(network, 1);
    EXPECT_EQ(network.verified(network.run_at_medians(), kReykjavik, false), 20) << debt;
  }
}

// The liars are up only in the hour of the dismissal.
TEST(Dismissal, OfATownEndsThoughLiarsDisputedItMeanwhile) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 3;
  const std::uint32_t liars = network.add_many(3, kReykjavik, kLondon, kFounder);
  Judgement judgement;
  for (int epoch = 0; epoch < 6; ++epoch) {
    ASSERT_EQ(network.subjects[liars - 1].standing.witness, epoch != 4) << epoch;
    judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      slow_cable(network, epoch >= 1 && epoch <= 3 ? 130 : 0)(from, to, time);
      if (epoch != 3 && std::max(from, to) >= liars) time = {RoundTrip::kNoAnswer};
    });
  }
  EXPECT_EQ(network.verified(judgement, kReykjavik, false), 20);
}

// The two are dismissed a second time in the calm between the faults.
TEST(Dismissal, OfTwoWhoStaySlowDoesNotRefuseTheirTownAfterItsNextFault) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 6;
  run_for(network, 1);
  run_for(network, 6, 130);
  ASSERT_FALSE(network.subjects.back().standing.witness);
  const auto run = [&](int cable_ms) {
    return network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      slow_cable(network, cable_ms)(from, to, time);
      if (std::max(from, to) + 2 >= network.sites.size()) add_delay(time, 130);
    });
  };
  for (int epoch = 0; epoch < 8; ++epoch) run(0);
  for (int epoch = 0; epoch < rule2::kDeepestRecord; ++epoch) run(130);
  EXPECT_EQ(network.verified(run(0), kReykjavik, false), 18);
}

TEST(Dismissal, OfThreeWhoThenFileNothingDoesNotRefuseTheirTownAfterAFault) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 6;
  run_for(network, 1);
  const std::size_t first = network.sites.size() - 3;
  const auto run = [&](int cable_ms) {
    return network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      slow_cable(network, cable_ms)(from, to, time);
      if (std::max(from, to) >= first) add_delay(time, 130);
      if (from >= first) time = {};
    });
  };
  for (int epoch = 0; epoch < 8; ++epoch) run(0);
  ASSERT_FALSE(network.subjects.back().standing.witness);
  for (int epoch = 0; epoch < rule2::kDeepestRecord; ++epoch) run(130);
  EXPECT_EQ(network.verified(run(0), kReykjavik, false), 17);
}

// A cable fault uses up the town's credit just as three relays with slow lines are dismissed.
TEST(Dismissal, OfThreeDuringAFaultDoesNotKeepTheirTownRefused) {
  const auto verified = [](int fault_from) {
    Network network = Network::with(kReykjavik, 20, 10);
    network.parameters.epochs_to_dismissal = 8;
    run_for(network, 4);
    Judgement judgement;
    for (int epoch = 0; epoch < 16; ++epoch) {
      const bool is_slow = epoch >= fault_from && epoch < fault_from + rule2::kDeepestRecord;
      judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        slow_cable(network, is_slow ? 130 : 0)(from, to, time);
        if (std::max(from, to) + 3 >= network.sites.size()) add_delay(time, 130);
      });
    }
    return network.verified(judgement, kReykjavik, false);
  };
  ASSERT_EQ(verified(0), 17);
  KNOWN_BUG("dismissal-during-a-fault-refuses-a-town", verified(4) == 17);
}

// Twelve of the town's 16 witnesses move far away and keep their claim.
TEST(Dismissal, OfMoversDoesNotRefuseTheirTownAfterAFaultADayLater) {
  Network network = Network::with(kReykjavik, 16, 10);
  network.parameters.epochs_to_dismissal = 8;
  run_for(network, 4);
  std::ranges::fill(std::span(network.sites).last(12), kCities[18].position);
  run_for(network, 8 + 3 * rule2::kDissentEpochs);
  ASSERT_FALSE(network.subjects.back().standing.witness);
  run_for(network, rule2::kDeepestRecord, 130);
  EXPECT_EQ(network.verified(network.run_at_medians(), kReykjavik, false), 4);
}

// One witness has a route of its own, and keeps its credit. It has one slow hour before the liars come.
TEST(Dismissal, OfAllButOneWitnessDoesNotLeaveTheTownToAFlood) {
  Network network = Network::with(kReykjavik, 20, 100);
  network.parameters.epochs_to_dismissal = 3;
  run_for(network, 1);
  run_for(network, 3, 130);
  ASSERT_FALSE(network.subjects.back().standing.witness);
  const std::uint32_t spared = network.add(kReykjavik, kReykjavik.position, {.witness = true, .streak = 4});
  const auto run = [&](int line_ms = 0) {
    return network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (from == spared || to == spared) return add_delay(time, line_ms);
      slow_cable(network, 130)(from, to, time);
    });
  };
  ASSERT_EQ(run().findings[spared].reason, Reason::kSupported);
  run(35);
  network.add_many(300, kReykjavik, kLondon, kFounder);
  for (int epoch = 0; epoch < 4; ++epoch) EXPECT_EQ(network.liars_verified(run()), 0) << epoch;
}

TEST(Dismissal, OfATownDoesNotLeaveItToThoseWhoMoveAway) {
  Network network = Network::with(kReykjavik, 24, 10);
  network.parameters.epochs_to_dismissal = 3;
  run_for(network, 1);
  run_for(network, 3, 130);
  ASSERT_FALSE(network.subjects.back().standing.witness);
  std::ranges::fill(std::span(network.sites).last(4), kLondon);
  run_for(network, 1, 130);
  KNOWN_BUG("dismissed-liars-return-first",
            network.liars_verified(network.run_at_medians(slow_cable(network, 130))) == 0);
}

// The liars sleep until the honest are off. These have lost their credit, and may have begun to pay off a debt.
TEST(Outage, AfterASlowSpellDoesNotHandATownToLiarsWhoSlept) {
  for (const int calm_epochs : {0, 1}) {
    Network network = Network::with(kReykjavik, 20, 10);
    network.add_many(4, kReykjavik, kLondon, {.witness = true, .refusals = static_cast<std::uint8_t>(2 * calm_epochs)});
    const auto run = [&](int cable_ms, Position off) {
      return network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        slow_cable(network, cable_ms)(from, to, time);
        for (const std::uint32_t end : {from, to}) {
          if (network.subjects[end].claim == kReykjavik && network.sites[end] == off) time = {RoundTrip::kNoAnswer};
        }
      });
    };
    run(0, kLondon);
    for (int epoch = 0; epoch < 3; ++epoch) run(130, kLondon);
    for (int epoch = 0; epoch < calm_epochs; ++epoch) run(0, kLondon);
    EXPECT_EQ(network.liars_verified(run(0, kReykjavik.position)), 0) << calm_epochs;
  }
}

}  // namespace
}  // namespace driftway::test
