#include "client/system/tor.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <set>

#include "client/failure.h"

namespace driftway::client {
namespace tor_test {
namespace {

using ::testing::HasSubstr;

std::string fingerprint(char digit) { return std::string(40, digit); }

class TorChoice : public ::testing::Test {
 protected:
  void add_relay(std::string id, const char* addresses, Status status = Status::kVerified) {
    verdict.relays.push_back({.id = std::move(id), .addresses = parse_addresses(addresses)});
    verdict.findings.push_back({.status = status});
  }
  void add_router(char digit, const char* address, std::vector<std::string> flags = {}, std::uint32_t bandwidth = 0) {
    flags.emplace_back("Running");
    consensus.routers.push_back({{digit}, fingerprint(digit), parse_addresses(address), std::move(flags), bandwidth});
  }
  std::string nicknames(const TorFilter& filter = {}, WallTime now = {}) {
    Choice choice(verdict, {});
    std::string names;
    for (const TorRouter* router : join_consensus(choice, verdict, consensus, filter, now)) names += router->nickname;
    EXPECT_EQ(choice.rows().size(), names.size());
    account = choice.account();
    return names;
  }

  TorSettings settings_for(Hop hop, const VanguardDraw& draw = {}) {
    Choice choice(verdict, {});
    return tor_settings(hop, join_consensus(choice, verdict, consensus, {}, {}), draw);
  }

  Verdict verdict;
  TorConsensus consensus{.known_flags = {"Exit", "Fast", "Guard"}};
  std::string account;
};

TEST_F(TorChoice, TakesARouterOnlyAtTheAddressThatWasTimed) {
  add_relay(fingerprint('a'), "192.0.2.1");
  add_relay(fingerprint('B'), "192.0.2.2");
  add_relay(fingerprint('C'), "2001:db8::3");
  add_relay(fingerprint('D'), "192.0.2.1");
  add_router('A', "192.0.2.1");
  add_router('B', "198.51.100.2");
  add_router('C', "192.0.2.3 2001:db8::3");
  EXPECT_EQ(nicknames(), "A");
  EXPECT_EQ(account, "removed 3 by consensus as not running at the address that was timed");
}

TEST_F(TorChoice, GivesOtherIdsOneRouterEachAtTheirAddressButNoneThatHasItsOwnVerdict) {
  for (const char* id : {"x", "y", "z"}) add_relay(id, "192.0.2.1");
  add_relay(fingerprint('C'), "192.0.2.1", Status::kRejected);
  add_router('A', "192.0.2.1", {}, 1);
  add_router('B', "192.0.2.1", {}, 2);
  add_router('C', "192.0.2.1", {}, 3);
  EXPECT_EQ(nicknames(), "BA");
}

TEST_F(TorChoice, GoesByFlagsAndBandwidth) {
  for (const char digit : {'A', 'B', 'C', 'D'}) add_relay(fingerprint(digit), "192.0.2.1");
  add_router('A', "192.0.2.1", {"Exit", "Fast"}, 100);
  add_router('B', "192.0.2.1", {"Exit", "BadExit"}, 900);
  add_router('C', "192.0.2.1", {"Guard", "Fast"}, 500);
  add_router('D', "192.0.2.1", {"Guard", "Exit"}, 499);
  EXPECT_EQ(nicknames({.hop = Hop::kExit}), "AD");
  EXPECT_EQ(nicknames({.hop = Hop::kEntry}), "CD");
  EXPECT_EQ(nicknames({.hop = Hop::kMiddle}), "ABCD");
  EXPECT_EQ(nicknames({.flags = {"fast"}, .least_bandwidth = 500}), "C");
  EXPECT_EQ(account, "removed 2 by flags, 1 by least_bandwidth");
  EXPECT_THAT([&] { nicknames({.flags = {"Fats"}}); }, ::testing::ThrowsMessage<Failure>(HasSubstr("no flag")));
  EXPECT_THAT([&] { nicknames({}, WallTime{std::chrono::hours{25}}); },
              ::testing::ThrowsMessage<Failure>(HasSubstr("expired")));
}

TEST_F(TorChoice, PutsNoTextOfARelaysIntoATorrcAndNeverAnEmptyList) {
  EXPECT_EQ(torrc_of(settings_for(Hop::kEntry)),
            fmt::format("/EntryNodes\nEntryNodes ${},${}\n", fingerprint('0'), fingerprint('F')));
  add_relay("{ru},nick \\", "192.0.2.1 2001:db8::1");
  add_relay("$" + fingerprint('a'), "192.0.2.2");
  add_relay(fingerprint('B'), "2001:db8::3");
  add_router('C', "192.0.2.1");
  add_router('A', "192.0.2.2");
  add_router('B', "192.0.2.3 2001:db8::3");
  EXPECT_EQ(torrc_of(settings_for(Hop::kExit)),
            fmt::format("/ExitNodes\nExitNodes ${},${}\n", fingerprint('A'), fingerprint('C')));
}

TEST_F(TorChoice, TakesARouterThatIsDialledOverIpv6OnlyIfThatAddressWasTimed) {
  add_relay(fingerprint('A'), "192.0.2.1 2001:db8::1");
  add_relay(fingerprint('B'), "192.0.2.2");
  add_relay(fingerprint('C'), "192.0.2.3 2001:db8::3");
  add_relay(fingerprint('D'), "192.0.2.4");
  add_router('A', "192.0.2.1 2001:db8::1");
  add_router('B', "192.0.2.2 2001:db8::2");
  add_router('C', "192.0.2.3 2001:db8::33");
  add_router('D', "192.0.2.4");
  EXPECT_EQ(nicknames(), "ABCD");
  EXPECT_EQ(nicknames({.is_dialled_over_ipv6 = true}), "AD");
}

TEST_F(TorChoice, NamesMiddlesForOnionCircuitsTooAndNeverALoneEntry) {
  add_relay(fingerprint('A'), "192.0.2.1");
  add_router('A', "192.0.2.1");
  EXPECT_EQ(torrc_of(settings_for(Hop::kMiddle)),
            fmt::format("/HSLayer3Nodes\n/HSLayer2Nodes\nHSLayer2Nodes ${0}\n/MiddleNodes\nMiddleNodes ${0}\n",
                        fingerprint('A')));
  EXPECT_EQ(torrc_of(settings_for(Hop::kEntry)),
            fmt::format("/EntryNodes\nEntryNodes ${},${},${}\n", fingerprint('0'), fingerprint('A'), fingerprint('F')));
}

TEST_F(TorChoice, KeepsFourVanguardsForDaysWhileTheListChanges) {
  for (int relay = 1; relay <= 200; ++relay) {
    add_relay(fmt::format("{:040X}", relay), "192.0.2.1");
    add_router('A', "192.0.2.1");
    consensus.routers.back().fingerprint = verdict.relays.back().id;
  }
  const auto vanguards = [&](const VanguardDraw& draw) {
    std::set<std::string> ids;
    boost::split(ids, settings_for(Hop::kMiddle, draw)[1].second, boost::is_any_of(","));
    EXPECT_EQ(ids.size(), 4U);
    return ids;
  };
  std::set<std::string> in_two_months;
  for (int day = 0; day < 60; ++day) in_two_months.merge(vanguards({.time = WallTime{std::chrono::days{day}}}));
  EXPECT_THAT(in_two_months.size(), ::testing::AllOf(::testing::Ge(16U), ::testing::Le(48U)));

  const std::set<std::string> first = vanguards({});
  EXPECT_NE(vanguards({.secret = {{1}}}), first);
  std::erase_if(consensus.routers, [&](const TorRouter& router) {
    return router.fingerprint.back() < '8' && !first.contains("$" + router.fingerprint);
  });
  EXPECT_EQ(vanguards({}), first);
}

}  // namespace
}  // namespace tor_test
}  // namespace driftway::client
