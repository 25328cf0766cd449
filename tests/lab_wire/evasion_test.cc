// Relay 1 asks relay 2, which is honest, and relay 3, which would rather not be asked.
#include <gtest/gtest.h>

#include "lab/wire/odd_key.h"
#include "lab/wire/wire.h"
#include "tests/lab_wire/machine.h"

namespace driftway {
namespace evasion_test {
namespace {

// What the system does to the asker's packets.
struct Trouble {
  std::optional<Endpoint> refused;
  bool loses_all = false;     // After taking them, as a full queue does.
  bool counts_drops = false;  // With each arrival, as it does for bad checksums.
};

class TroubledSockets final : public DatagramSockets {
 public:
  TroubledSockets(Trouble trouble, std::unique_ptr<DatagramSockets> real) : trouble_(trouble), real_(std::move(real)) {}

  bool send(const Datagram& datagram) override {
    return datagram.remote != trouble_.refused && (trouble_.loses_all || real_->send(datagram));
  }
  void receive(FineTime until, Arrivals& arrivals) override {
    real_->receive(until, arrivals);
    for (Arrival& arrival : arrivals.list) arrival.dropped_before += trouble_.counts_drops ? 1 : 0;
  }
  void wake() override { real_->wake(); }

 private:
  Trouble trouble_;
  std::unique_ptr<DatagramSockets> real_;
};

struct Evasion : testing::Test {
  std::vector<RoundTrip> report(const Trouble& trouble = {}) {
    Machine honest({host(2)});
    honest.service.start(plan_for({2}, {1}, coarse_time(), {}, endpoint_of));
    Machine asker({asking}, [&](const std::vector<Endpoint>& endpoints) {
      return std::make_unique<TroubledSockets>(trouble, open(endpoints));
    });
    asker.service.start(plan);
    return asker.results().relays[0].round_trips;
  }

  DatagramFactory open = open_datagram_sockets;  // For the asker.
  ProbeHost asking = host(1);
  ProbePlan plan = plan_for({1}, {2, 3}, coarse_time(), kWindow, endpoint_of);
  ProbePartner& evader = plan.tasks[0].partners[1];
};

TEST_F(Evasion, AKeyWithTorsionGetsNoAnswer) {
  evader.key = with_torsion(evader.key, 1);
  EXPECT_EQ(report()[1].units, RoundTrip::kNoAnswer);
}

TEST_F(Evasion, AnAddressThatTheSystemRefusesGetsNoAnswer) {
  EXPECT_EQ(report({.refused = loopback(3)})[1].units, RoundTrip::kNoAnswer);
}

TEST_F(Evasion, DamagedPacketsDoNotExcuseSilence) {
  EXPECT_EQ(report({.counts_drops = true})[1].units, RoundTrip::kNoAnswer);
}

TEST_F(Evasion, AnAskerWhoseOwnQueueLosesEverythingBlamesNobody) {
  EXPECT_EQ(report({.loses_all = true}), std::vector<RoundTrip>(2));
}

// The evader answers at once over IPv4.
struct SecondAddress : Evasion {
  RoundTrip report_if_ipv6_adds(std::optional<Microseconds> delay) {
    const Endpoint asker_ipv6{parse_ip("::1"), own_port(0)};
    const Endpoint evader_ipv6{parse_ip("::1"), own_port(1)};
    asking.endpoints.push_back(asker_ipv6);
    evader.endpoints.push_back(evader_ipv6);
    const Path over_ipv6 = delay ? Path{.round_trip = *delay} : Path{.loss = 1};
    const Wire wire({.path = [&](const Endpoint& answerer, const Endpoint&) {
      return answerer == evader_ipv6 ? over_ipv6 : Path{};
    }});
    open = wire.wrap(open_datagram_sockets);
    Machine far({{key_of(3), {loopback(3), evader_ipv6}}});
    ProbePlan answering = plan_for({3}, {1}, coarse_time(), {}, endpoint_of);
    answering.tasks[0].partners[0].endpoints.push_back(asker_ipv6);
    far.service.start(answering);
    return report()[1];
  }
};

TEST_F(SecondAddress, ThatIsFarAwaySetsTheTime) {
  const RoundTrip reported = report_if_ipv6_adds(Milliseconds{200});
  EXPECT_TRUE(reported.answered());
  EXPECT_GE(reported.time(), Milliseconds{200});
}

TEST_F(SecondAddress, ThatIsSilentMarksTheTime) {
  const RoundTrip reported = report_if_ipv6_adds(std::nullopt);
  EXPECT_TRUE(reported.is_ipv4_only());
  EXPECT_LT(reported.unmarked().time(), Milliseconds{200});
}

}  // namespace
}  // namespace evasion_test
}  // namespace driftway
