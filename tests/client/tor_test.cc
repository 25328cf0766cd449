#include "client/system/tor.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <set>

#include "client/failure.h"
#include "client/system/tor_exclusions.h"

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

TEST_F(TorChoice, KeepsOnlyTheFastestOfAListThatIsTooLongForTor) {
  for (const auto& [digit, bandwidth] : {std::pair('A', 5), {'B', 1}, {'C', 9}, {'D', 7}}) {
    add_relay(fingerprint(digit), "192.0.2.1");
    add_router(digit, "192.0.2.1", {}, bandwidth);
  }
  EXPECT_EQ(nicknames({.unused = {{"ExcludeNodes", {fingerprint('D')}}}, .most_routers = 2}), "AC");
  EXPECT_EQ(account,
            "removed 1 by hop as Tor's ExcludeNodes leaves them out, 1 by hop as Tor takes only the fastest 2");
}

TEST_F(TorChoice, ReadsExclusionsAsTorDoes) {
  add_router('A', "192.0.2.1 2001:db8::1");
  add_router('B', "192.0.2.129");
  add_router('C', "198.51.100.1");
  for (TorRouter& router : consensus.routers) router.ipv4_port = router.nickname == "B" ? 443 : 9001;
  consensus.routers[0].ipv6_port = 443;
  const auto digits = [](const std::set<std::string>& routers) {
    std::string firsts;
    for (const std::string& router : routers) firsts += router[0];
    return firsts;
  };
  const auto named = [&](const std::string& value) {
    return digits(routers_named_in(value, consensus, [] { return std::vector<std::string>{"de", "??", "is"}; }));
  };
  for (const auto& [value, expected] : std::map<std::string, std::string>{
           {"", ""},
           {"b, " + fingerprint('c'), "BC"},
           {"$" + fingerprint('A') + "~other", "A"},
           {"{IS},{??}", "BC"},
           {"192.0.2.0/25", "A"},
           {"192.0.2.0/255.255.255.0:1-1024", "B"},
           {"*:9001", "AC"},
           {"*6,[2001:db8::]/32", ""},
           {"accept 192.0.2.1:*,*4", "BC"},
       }) {
    EXPECT_EQ(named(value), expected) << value;
  }
  EXPECT_THROW(named("192.0.2.0/33"), Invalid);
  EXPECT_EQ(digits(routers_out_of_reach("", consensus, false)), "");
  EXPECT_EQ(digits(routers_out_of_reach("*:80,*:443", consensus, false)), "AC");
  EXPECT_EQ(digits(routers_out_of_reach("*:80,*:443", consensus, true)), "C");
  EXPECT_EQ(digits(routers_out_of_reach("reject 192.0.2.0/24:*,accept *:*", consensus, false)), "AB");
}

TEST_F(TorChoice, ExcludesEveryOtherExitWithinItsRoomAndBesideTheUsersOwn) {
  for (const char digit : {'A', 'B', 'C'}) add_router(digit, "192.0.2.1");
  consensus.routers[0].ipv4_port = 443;
  const std::vector<const TorRouter*> listed{consensus.routers.data()};
  const std::string part = excluding_all_exits_but(listed, consensus, 170);
  EXPECT_EQ(part, fmt::format("${},accept 192.0.2.1:443,0.0.0.0/0,${},${}", fingerprint('0'), fingerprint('B'),
                              fingerprint('F')));
  EXPECT_TRUE(let_same_exits_pass(part, excluding_all_exits_but(listed, consensus, SIZE_MAX)));
  EXPECT_FALSE(let_same_exits_pass(part, excluding_every_exit()));
  EXPECT_EQ(users_exit_exclusions(fmt::format("{{ru}},{},nick,{},{{??}}", part, excluding_every_exit())),
            "{ru},nick,{??}");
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
