#include "files/tor_consensus.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/error.h"
#include "files/utc_time.h"

namespace driftway {
namespace tor_consensus_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::string kConsensus = R"(@type network-status-consensus-3 1.0
network-status-version 3
vote-status consensus
valid-after 2027-01-08 13:00:00
fresh-until 2027-01-08 14:00:00
valid-until 2027-01-08 16:00:00
known-flags BadExit Exit Fast Guard Running Valid
contact r s w, who writes in Zürich
r ada AAECAwQFBgcICQoLDA0ODxAREhM AAAAAAAAAAAAAAAAAAAAAAAAAAA 2027-01-08 01:02:03 192.0.2.1 443 0
a [2001:db8::1]:443
a [2001:db8::2]:443
s Exit Fast Running Valid
v Tor 0.4.9.1
w Bandwidth=1200 Unmeasured=1
p accept 80,443
r ben //////////////////////////8 AAAAAAAAAAAAAAAAAAAAAAAAAAA 2027-01-08 01:02:03 192.0.2.2 9001 0
s Running
directory-footer
bandwidth-weights Wbd=0
directory-signature 00 11
-----BEGIN SIGNATURE-----
AAAA
-----END SIGNATURE-----
)";

std::string changed(std::string_view from, std::string_view to) {
  return boost::replace_all_copy(kConsensus, from, to);
}

TEST(TorFingerprint, IsNotTheFirstOfSeveral) {
  const std::string first(40, 'A');
  const std::string second(40, 'B');
  EXPECT_EQ(tor_fingerprint("$" + first + "~ada1 "), first);
  for (const char* between : {" $", " ", ",$", ";", "\n", ""}) {
    EXPECT_EQ(tor_fingerprint(fmt::format("${}~ada{}{}", first, between, second)), std::nullopt) << between;
  }
}

TEST(TorConsensus, IsReadInEitherFlavour) {
  std::string microdesc = changed(" AAAAAAAAAAAAAAAAAAAAAAAAAAA ", " ");
  boost::replace_first(microdesc, "version 3", "version 3 microdesc");
  for (const std::string& text : {kConsensus, microdesc, changed("\n", "\r\n")}) {
    const TorConsensus consensus = parse_unchecked_tor_consensus(text, "it");
    EXPECT_EQ(consensus.valid_until, parse_utc("2027-01-08T16:00:00Z"));
    EXPECT_EQ(consensus.known_flags.size(), 6U);
    ASSERT_EQ(consensus.routers.size(), 2U);
    EXPECT_THAT(consensus.routers[0],
                ::testing::FieldsAre("ada", "000102030405060708090A0B0C0D0E0F10111213",
                                     parse_addresses("192.0.2.1 2001:db8::1"),
                                     ElementsAre("Exit", "Fast", "Running", "Valid"), 1200, 443, 443));
    EXPECT_THAT(consensus.routers[1], ::testing::FieldsAre("ben", std::string(40, 'F'), parse_addresses("192.0.2.2"),
                                                           ElementsAre("Running"), 0, 9001, 0));
  }
}

TEST(TorConsensus, ThatIsCutAnywhereIsNotTakenForAShorterOne) {
  for (std::size_t size = 0; size + 1 < kConsensus.size(); ++size) {
    EXPECT_THROW(parse_unchecked_tor_consensus(kConsensus.substr(0, size), "it"), Error) << size;
  }
  const std::string half = kConsensus.substr(0, kConsensus.find("r ben"));
  EXPECT_THAT([&] { parse_unchecked_tor_consensus(half, "it"); }, ThrowsMessage<Error>(HasSubstr("cut short")));
  EXPECT_THAT([&] { parse_unchecked_tor_consensus(half + kConsensus, "it"); },
              ThrowsMessage<Error>(HasSubstr("second document")));
}

TEST(TorConsensus, IsNoVoteOrOtherFile) {
  for (const std::string& text : {changed("status consensus", "status vote"), changed("version 3", "version 2"),
                                  changed("valid-until", "valid-till"), std::string("<html>")}) {
    EXPECT_THAT([&] { parse_unchecked_tor_consensus(text, "its name"); }, ThrowsMessage<Error>(HasSubstr("its name")));
  }
}

TEST(TorConsensus, NamesAndSkipsAMalformedRouterWithAllItsLines) {
  for (const auto& [from, to] : {std::pair("192.0.2.1", "192.0.2"),
                                 {"r ada", "r =ada"},
                                 {"AAECAwQF", "AAEC"},
                                 {"=1200", "=-1"},
                                 {" 443 0", ""},
                                 {"Exit Fast Running", "Exit,Fast"}}) {
    const TorConsensus consensus = parse_unchecked_tor_consensus(changed(from, to), "it");
    EXPECT_THAT(consensus.skipped, ElementsAre(HasSubstr("it, line "))) << to;
    ASSERT_EQ(consensus.routers.size(), 1U);
    EXPECT_EQ(consensus.routers[0].nickname, "ben");
  }
  const TorConsensus consensus = parse_unchecked_tor_consensus(changed("r ben", "r b.n"), "it");
  EXPECT_EQ(consensus.routers.at(0).flags.size(), 4U);
}

}  // namespace
}  // namespace tor_consensus_test
}  // namespace driftway
