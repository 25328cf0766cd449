#include <gtest/gtest.h>

#include <filesystem>

#include "base/parallel.h"
#include "geo/places.h"
#include "rule/inherit.h"
#include "rule/panels.h"
#include "tests/rule/toy.h"

namespace driftway::rule5 {
namespace {

// Towns all over the world, with slow lines, liars, lost probes and both address families.
Digest digest_of_a_rough_week(const Weights& weights) {
  Random random(hash_of("world", 1), "all");
  Toy toy(weights);
  toy.tamper = [&](std::uint32_t, std::uint32_t, RoundTrip time) {
    if (!time.answered()) return time;
    if (random.below(30) == 0) return RoundTrip{RoundTrip::kNoAnswer};
    return RoundTrip{static_cast<std::uint16_t>(time.units + random.below(60))};
  };
  Writer writer;
  for (int epoch = 0; epoch < 5; ++epoch) {
    for (int town = 0; town < (epoch == 0 ? 80 : 5); ++town) {
      const Place& place = places(Spacing::k480Km)[random.below(150)];
      const Claim claim{place.country, place.position};
      toy.add(1 + random.below(12), claim, {.hosts = {place.position}, .delay = Milliseconds{random.below(8)}});
      toy.subjects.back().families = kIpv4 | kIpv6;
      toy.add_liars(random.below(3), claim, kFrankfurt);
    }
    toy.relays[random.below(toy.relays.size())].is_down = true;
    toy.play();
    writer.put_all(toy.drawn.schedule.partners, toy.judgement.findings, toy.judgement.vouched, toy.judgement.standings);
  }
  return hash_bytes("week", writer.take());
}

// The weights are not the shipped ones, so that a refit leaves this alone. The second set is as large as may be.
TEST(Rule5, GivesTheSameBytesOnEveryMachineAndAnyNumberOfThreads) {
  for (const std::size_t threads : {1, 3}) {
    loop_threads = threads;
    EXPECT_EQ(to_hex(digest_of_a_rough_week(*hostile_weights()[2])),
              "228b3473818768ed37203ffbd6740cee2d15a452b19314ac35a1702c3a03c92e");
    EXPECT_EQ(to_hex(digest_of_a_rough_week(*hostile_weights()[3])),
              "c226982f89b1fe466381ff2208fc80c4131e066352005e95ac08b8d739dc65f5");
  }
  loop_threads = 1;
}

TEST(Rule5, RemembersNothingOfAnIncompleteEpoch) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(30, kNewYork);
  toy.play();
  const std::vector<Standing> before = toy.judgement.standings;
  for (std::uint32_t relay = 0; relay < 15; ++relay) toy.relays[relay].is_down = true;
  toy.play();
  EXPECT_FALSE(toy.judgement.complete);
  EXPECT_EQ(toy.judgement.standings, before);
}

TEST(Rule5, JudgesRostersOfOneAndOfNone) {
  Toy toy(Weights::shipped());
  toy.play();
  EXPECT_FALSE(toy.judgement.complete);
  toy.add_honest(1, kNewYork);
  toy.play();
  EXPECT_EQ(toy.judgement.findings.at(0).reason, Reason::kTooFewWitnesses);
}

TEST(Rule5, HasAStandingThatFitsTheLog) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(80, kNewYork);
  toy.play(2);
  const Standing& standing = toy.subjects[0].standing;
  EXPECT_EQ(standing.repute.verified_since, Epoch{1});
  EXPECT_EQ(decode<Standing>(encode(standing)), standing);
  EXPECT_EQ(encode(standing).size(), 172);
}

TEST(Rule5, VouchesForNoAddressOnOneFriendsWord) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(12, kNewYork);
  for (Subject& subject : toy.subjects) subject.families = kIpv4 | kIpv6;
  toy.tamper = [](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return to == 0 && from != 1 ? RoundTrip::over_ipv4_only(time.time()) : time;
  };
  toy.play();
  EXPECT_EQ(toy.judgement.vouched[0], kIpv4);
  EXPECT_EQ(toy.judgement.vouched[2], kIpv4 | kIpv6);
}

TEST(Rule5, TakesItsCurveFromTheModel) {
  Toy toy(*hostile_weights().front());
  const auto town = toy.add(10, kNewYork, {.hosts = {kNewYork.position}, .delay = Milliseconds{6}});
  const std::vector<Subject> founders = toy.subjects;
  toy.play();
  EXPECT_EQ(toy.verified(town), 10);
  LatencyModel quicker = toy.model;
  for (LatencyModel::Knot& knot : quicker.knots) knot.fastest = knot.fastest * 2 / 3;
  const Judgement strict = judge(quicker, *hostile_weights().front(), founders, toy.drawn, toy.reports, Epoch{1});
  EXPECT_EQ(std::ranges::count(strict.findings, Reason::kInconclusive, &Finding::reason), 10);
}

TEST(Schedule5, BoundsPartnersEvenWhereACrowdHasFewWitnesses) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(5, kAshburn);
  toy.add_honest(100, kNewYork);
  toy.play();
  const auto crowd = toy.add_honest(1500, kNewYork);
  toy.play();
  for (std::uint32_t relay = 0; relay < toy.relays.size(); ++relay)
    ASSERT_LE(toy.drawn.schedule.partners_of({relay}).size(), kMostPartners);
  EXPECT_LE(toy.drawn.schedule.partners.size(), 80 * toy.relays.size());
  EXPECT_GT(toy.verified(crowd), 1480);
}

TEST(Schedule5, KeepsMostPairsWithTheirLeastTimeThoughRowsShift) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(200, kFrankfurt);
  toy.add_honest(200, kNewYork);
  toy.play();
  toy.relays.erase(toy.relays.begin());
  toy.subjects.erase(toy.subjects.begin());
  const std::uint32_t last = toy.relays.size() - 1;
  toy.relays[last].delay = Milliseconds{30};
  toy.play();
  const auto has_past = [](const Slot& slot) { return slot.least < slot.last; };
  EXPECT_GT(std::ranges::count_if(toy.subjects[last].standing.panel, has_past), 25);
}

TEST(Surroundings, HoldEveryOtherTownOnceAndNearOnesFirst) {
  std::vector<Point> centres;
  for (const Place& place : places(Spacing::k480Km)) centres.push_back(point_at(place.position));
  const Surroundings surroundings(centres, std::vector<std::uint32_t>(centres.size(), 2));
  for (std::uint32_t town = 0; town < centres.size(); town += 7) {
    std::vector<int> met(centres.size());
    met[town] = 2;
    std::int32_t farthest_km = 0;
    for (std::uint32_t along = 0; along < surroundings.length(town); ++along) {
      const std::uint32_t other = surroundings.town_at(town, along);
      ++met[other];
      farthest_km = std::max(farthest_km, distance(centres[town], centres[other]).value);
      ASSERT_LT(farthest_km, 4 * distance(centres[town], centres[other]).value);
    }
    ASSERT_EQ(std::ranges::count(met, 2), std::ssize(centres));
  }
}

TEST(Weights, AreNamedByTheirHash) {
  const std::filesystem::path folder = DRIFTWAY_WEIGHTS_FOLDER;
  EXPECT_TRUE(exists(folder / (to_hex(Weights::name_of(Weights::shipped_file())) + ".bin")));
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(folder)), 1);
}

TEST(Weights, ThatAreCutOrCouldOverflowAreRefused) {
  Bytes file(sizeof(Weights));
  EXPECT_THROW(Weights::from_file(ByteView(file).subspan(2)), Invalid);
  file.back() = 0x11;
  EXPECT_THROW(Weights::from_file(file), Invalid);
}

TEST(Inheritance, KeepsSeatsAndPairsAndTrustsNoMover) {
  const rule4::Standing seat{.witness = true, .seated = true, .verified_since = Epoch{7}, .tag = 900'001};
  std::vector<rule4::Subject> roster{{kNewYork, kIpv4, seat}, {kNewYork, kIpv4, seat}, {kAshburn}};
  roster[1].standing.moved = true;
  roster[1].standing.tag = 5;
  roster[0].standing.panel[3] = rule4::Slot::of(5, 200);
  const std::vector<Subject> subjects = inherited(roster);
  EXPECT_TRUE(subjects[0].standing.repute.trusted);
  EXPECT_EQ(subjects[0].standing.repute.verified_since, Epoch{7});
  EXPECT_EQ(subjects[0].standing.panel[3].tag, subjects[1].standing.tag);
  EXPECT_NEAR(time_of_code(subjects[0].standing.panel[3].least), 20 * kMs, 25);
  EXPECT_TRUE(subjects[1].standing.record.witness);
  EXPECT_FALSE(subjects[1].standing.repute.trusted);
  EXPECT_EQ(subjects[2].standing, Standing{});
}

}  // namespace
}  // namespace driftway::rule5
