#include "node/probe_service.h"

#include <gmock/gmock.h>

#include <future>

#include "base/clock.h"
#include "lab/probing/real_path.h"
#include "lab/probing/trial.h"
#include "lab/wire/wire.h"
#include "probe/packet.h"
#include "probe/shared_secret.h"
#include "tests/lab_wire/machine.h"

namespace driftway {
namespace probe_service_test {
namespace {

TEST(ProbeService, TimesPartnersOnAnotherNodeOnItsOwnAndOverIpv6) {
  const auto endpoint = [](std::uint32_t relay) {
    return relay >= 5 ? Endpoint{parse_ip("::1"), own_port(relay == 5 ? 0 : 1)} : loopback(relay);
  };
  Machine one({host(1), {key_of(2), {loopback(2), endpoint(6)}}});
  Machine other({host(3), {key_of(5), {endpoint(5)}}});
  other.service.start(plan_for({3}, {1, 2}, coarse_time(), {}, endpoint));
  one.service.start(plan_for({9}, {3}, coarse_time(), kWindow, endpoint));  // Replaced, so it yields nothing.
  one.service.start(plan_for({1, 2}, {1, 2, 3, 4, 5}, coarse_time(), kWindow, endpoint));
  ProbePlan answering = plan_for({3, 5}, {1, 2}, coarse_time(), {}, endpoint);
  answering.tasks[1].partners[1].endpoints = {endpoint(6)};
  other.service.start(answering);

  const ProbeResults results = one.results();
  for (const RelayResults& relay : results.relays) {
    EXPECT_TRUE(relay.round_trips[0].answered()) << "its neighbour on this node";
    EXPECT_TRUE(relay.round_trips[1].answered());
    EXPECT_EQ(relay.round_trips[2].units, RoundTrip::kNoAnswer) << "nothing listens there";
  }
  EXPECT_EQ(results.relays[0].round_trips[3].units, RoundTrip::kNoAnswer) << "relay 1 has no IPv6 address";
  EXPECT_TRUE(results.relays[1].round_trips[3].answered());
  EXPECT_GE(one.service.counters().at("probe_answers_sent"), 24);
}

TEST(ProbeService, AnswersFromTheProbedAddressOfAWildcardSocketToTheRostersAddress) {
  Machine machine({{key_of(1), {{Ipv4{}, own_port(0)}}}});
  const ProbePlan plan = plan_for({1}, {2}, coarse_time(), {}, endpoint_of);
  machine.service.start(plan);
  const ProbeKey key = probe_key(shared_secret(key_of(2), key_of(1).public_key()).value(), plan.network, plan.epoch);
  const ProbeBytes question = seal({.epoch = plan.epoch, .asker = {2}, .answerer = {1}}, key);

  const auto sockets = open_datagram_sockets({loopback(2), loopback(3)});
  const Endpoint probed = loopback(77, own_port(0));
  std::vector<Arrival> answers;
  for (int tries = 0; tries < 200 && answers.empty(); ++tries) {  // Until its key is ready.
    sockets->send(Datagram::of(1, loopback(3).ip, probed, question));
    answers = await(*sockets, 1, Milliseconds{100});
  }
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].datagram.remote, probed);
  EXPECT_EQ(answers[0].datagram.socket, 0);
  EXPECT_LE(answers[0].datagram.size, question.size());
}

TEST(Wire, InjectsWhatTheRealPathLacksOfEachPath) {
  const auto path = [](const Endpoint& answerer, const Endpoint&) {
    return Path{.round_trip = Milliseconds{answerer == loopback(3) ? 500 : 300},
                .loss = answerer == loopback(4) ? 1.0 : 0.0};
  };
  const Wire wire({.path = path, .real_path = [](const IpAddress&) { return Milliseconds{200}; }});
  Machine far({host(2), host(3), host(4)});
  Machine near({host(1)}, wire.wrap(open_datagram_sockets));
  far.service.start(plan_for({2, 3, 4}, {1}, coarse_time(), {}, endpoint_of));
  near.service.start(plan_for({1}, {2, 3, 4}, coarse_time(), kWindow, endpoint_of));

  const std::vector<RoundTrip> measured = near.results().relays[0].round_trips;
  const auto about = [](int ms) {
    return testing::AllOf(testing::Gt(Milliseconds{ms}), testing::Lt(Milliseconds{ms + 150}));
  };
  EXPECT_THAT(measured[0].time(), about(100));
  EXPECT_THAT(measured[1].time(), about(300));
  EXPECT_EQ(measured[2].units, RoundTrip::kNoAnswer);
}

TEST(Wire, HoldsAnAnswerUntilItsStampAndAQuestionNotAtAll) {
  constexpr Seconds kPath{2};
  const Wire wire({.path = [&](const Endpoint&, const Endpoint&) { return Path{.round_trip = kPath}; }});
  const auto near = wire.wrap(open_datagram_sockets)({loopback(1)});
  const auto far = open_datagram_sockets({loopback(2)});
  const FineTime sent = fine_time();
  for (const std::uint8_t kind : {Probe::kAnswer, Probe::kQuestion}) {
    far->send(Datagram::of(0, loopback(2).ip, loopback(1), seal({.kind = kind}, {})));
  }
  EXPECT_EQ(peek(await(*near, 1).at(0).datagram.payload())->kind, Probe::kQuestion);
  const FineTime stamp = await(*near, 1).at(0).at;
  EXPECT_GE(stamp, sent + kPath);
  EXPECT_LE(stamp, fine_time());
}

TEST(RealPaths, AreMeasuredToEachMachineThatTakesPart) {
  const std::vector machines{loopback(1), loopback(2), loopback(3)};
  auto other = std::async(std::launch::async, measure_real_paths, machines, 1, kWindow);
  const auto paths = measure_real_paths(machines, 0, kWindow);
  EXPECT_TRUE(paths[0] && paths[1] && other.get()[0]);
  EXPECT_FALSE(paths[2]);
}

Trial small_trial() {
  return {.noise = {.jitter_mean_ms = 0, .loss = 0},
          .relays = 24,
          .machines = 4,
          .window = kWindow,
          .line = {.bits_per_second = 1'000'000},
          .port = own_port(0)};
}

TEST(Trial, SalvosInflateMinimaWhereTheSpreadScheduleDoesNot) {
  Trial trial = small_trial();
  const TrialOutcome spread = run_trial(trial);
  trial.storm = true;
  const TrialOutcome storm = run_trial(trial);
  EXPECT_GT(spread.answered.some, 0);
  EXPECT_GE(spread.least_excess_ms, 0);
  EXPECT_GT(storm.excess_ms.median, 5 * spread.excess_ms.median);
}

TEST(Trial, SeparateMachinesEachMeasureTheirOwnShare) {
  Trial trial = small_trial();
  trial.machines = 2;
  trial.storm = true;  // It asks every partner however slow the host is.
  TrialPlace place{{loopback(1).ip, loopback(2).ip}, 0, SystemClock().now().wall, kWindow};
  auto first = std::async(std::launch::async, run_trial_share, trial, place);
  place.machine = 1;
  const std::vector shares{run_trial_share(trial, place), first.get()};
  const TrialOutcome all = merge_trial_shares(trial, shares);
  EXPECT_EQ(all.asked.share(), 1);
  EXPECT_GT(all.answered.some, 0);
  EXPECT_EQ(merge_trial_shares(trial, {shares.data(), 1}).asked.some +
                merge_trial_shares(trial, {&shares.back(), 1}).asked.some,
            all.asked.some);

  place.machine = 2;
  EXPECT_THROW(run_trial_share(trial, place), Error);
  ++trial.seed;
  EXPECT_THROW(merge_trial_shares(trial, shares), Invalid);
}

TEST(Trial, AFloodIsCountedAndGetsNoAnswer) {
  Trial trial = small_trial();
  trial.line = {};
  trial.flood_packets_per_second = 5'000;
  const TrialOutcome outcome = run_trial(trial);
  for (const char* kind : {"probe_dropped_replayed", "probe_dropped_forged", "probe_dropped_malformed"}) {
    EXPECT_GT(outcome.counters.at(kind), 0) << kind;
  }
  EXPECT_LE(outcome.counters.at("probe_answers_sent"), outcome.counters.at("probe_questions_sent"));
  EXPECT_EQ(outcome.answered.share(), 1);
  EXPECT_GE(outcome.least_excess_ms, 0);
}

}  // namespace
}  // namespace probe_service_test
}  // namespace driftway
