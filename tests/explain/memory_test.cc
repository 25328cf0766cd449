// The findings that the rule's memory brings, from reports to words, in a network of twenty cities.
#include <gmock/gmock.h>

#include "explain/epoch_accounts.h"
#include "explain/words.h"
#include "tests/log/chain.h"
#include "tests/rule2/network.h"

namespace driftway::test {
namespace memory_test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr RuleVersion kFourth{4};
constexpr std::uint32_t kEach = 20;
constexpr std::uint32_t kExtra = kEach * kCities.size();  // The first relay that a test adds.
constexpr std::uint32_t kInMadrid = 2 * kEach;
constexpr std::uint32_t kInAmsterdam = 3 * kEach;

class Cities {
 public:
  using Delay = std::function<int(std::uint32_t from, std::uint32_t to)>;  // In ms.

  explicit Cities(RuleVersion rules, std::uint32_t extra = 0, const Claim& claim = kFrankfurt, bool are_founders = true,
                  bool has_ipv6 = false)
      : chain_([&] {
          Genesis genesis = testing::small_genesis(kExtra + extra, 4, rules);
          for (std::uint32_t relay = 0; relay < kExtra + extra; ++relay) {
            genesis.founders[relay].entry.description.claim = relay < kExtra ? kCities.at(relay / kEach) : claim;
            if (has_ipv6) {
              genesis.founders[relay].entry.description.addresses =
                  parse_addresses(fmt::format("10.0.{}.{} 2001:db8::{}", relay / 250, relay % 250 + 1, relay + 1));
            }
            if (relay >= kExtra && !are_founders) genesis.founders[relay].standing = {};
          }
          return genesis;
        }()) {
    for (const Relay& relay : chain_.context->state.roster) sites.push_back(relay.entry.description.claim.position);
    chain_.close(chain_.body([](std::uint32_t /*seat*/, List& /*list*/) {}));
  }

  void close(const Delay& delay = {}) {
    const State state = chain_.context->state;
    std::vector<Part> reports;
    for (std::uint32_t relay = 0; relay < sites.size(); ++relay) {
      std::vector<RoundTrip> trips;
      for (const RelayIndex partner : chain_.context->schedule.partners_of({relay})) {
        const LatencyModel::Knot usual = model_.at(distance(sites[relay], sites[partner.value]));
        trips.push_back(
            RoundTrip::of((usual.fastest + usual.typical) / 2 + Milliseconds{delay ? delay(relay, partner.value) : 0}));
        if (partner.value == deaf_on_ipv6) trips.back() = RoundTrip::over_ipv4_only(trips.back().time());
      }
      reports.push_back(chain_.sign(testing::key_of(relay), Purpose::kReport, relay,
                                    Report{chain_.context->epoch(), {relay}, {2}, trips}));
    }
    Body body = chain_.body([&](std::uint32_t /*seat*/, List& list) { list.reports = slots_of(reports); });
    body[Section::kReports] = reports;
    const Epoch epoch = chain_.context->epoch();
    chain_.close(body);
    accounts_.emplace(std::make_unique<Context>(chain_.network, state), body,
                      chain_.archive.load<Verdict>(Table::kVerdict, epoch).value(), nullptr);
  }

  std::string words_on(std::uint32_t relay) const {
    const Words words = words_for(accounts_.value().account_of({relay}));
    return fmt::format("{} {}", fmt::join(words.summary, " "), fmt::join(words.advice, " "));
  }

  std::optional<std::uint32_t> deaf_on_ipv6;
  std::vector<Position> sites;  // Where each relay really is.

 private:
  LatencyModel model_ = LatencyModel::built_in();
  testing::Chain chain_;
  std::optional<EpochAccounts> accounts_;
};

TEST(MemoryWords, ARelayThatBecomesSlowIsToldByHowMuchAndIsNotAccused) {
  Cities cities(kFourth);
  cities.close();
  EXPECT_THAT(cities.words_on(kInMadrid), Not(HasSubstr("moved")));
  cities.close([](std::uint32_t from, std::uint32_t to) { return from == kInMadrid || to == kInMadrid ? 60 : 0; });
  EXPECT_THAT(cities.words_on(kInMadrid), ContainsRegex("^Unverified.*have moved.*by 60 ms.*ask its provider"));
}

TEST(MemoryWords, ACountryBehindASlowCableIsToldThatItIsNotHeldAgainstIt) {
  Cities cities(kFourth);
  cities.close();
  const auto is_dutch = [](std::uint32_t relay) { return relay / kEach == kInAmsterdam / kEach; };
  cities.close([&](std::uint32_t from, std::uint32_t to) { return is_dutch(from) != is_dutch(to) ? 90 : 0; });
  EXPECT_THAT(cities.words_on(kInAmsterdam), ContainsRegex("^Verified.*cut cable.*Nothing needs doing"));
}

TEST(MemoryWords, ANewcomerIsToldHowFarItsProbationHasCome) {
  for (const RuleVersion rules : {kFourth, kNewestRules}) {
    Cities cities(rules, 1, kMadrid, false);
    cities.close();
    cities.close();
    EXPECT_THAT(cities.words_on(kExtra), ContainsRegex("^Verified.*not a witness.*and it has 2\\."));
  }
}

TEST(MemoryWords, AnswersThatBeatLightAreNamedWhateverTheRelayReports) {
  for (const RuleVersion rules : {kFourth, kNewestRules}) {
    constexpr std::uint32_t kLiars = 30;
    Cities cities(rules, kLiars, kJohannesburg);
    std::fill_n(cities.sites.begin() + kExtra, kLiars, kFrankfurt.position);
    cities.close([](std::uint32_t from, std::uint32_t to) { return from >= kExtra && to < kExtra ? 170 : 0; });
    std::string all;
    for (std::uint32_t liar = kExtra; liar < kExtra + kLiars; ++liar) {
      const std::string words = cities.words_on(liar);
      if (rules != kFourth && !words.starts_with("Rejected")) {  // The weights decide what these get.
        EXPECT_THAT(words, ContainsRegex("faster than light|Answers that beat light"));
        continue;
      }
      EXPECT_THAT(words, ContainsRegex("^(Rejected|Unverified): it answers [0-9]+ of its witnesses faster than light"));
      all += words;
    }
    EXPECT_THAT(all, HasSubstr("of them were drawn at random from the whole network"));
  }
}

TEST(MemoryWords, NoCableIsBlamedForMoversWhoBeatLight) {
  for (const RuleVersion rules : {kFourth, kNewestRules}) {
    constexpr std::uint32_t kMovers = 30;
    Cities cities(rules, kMovers, kJohannesburg);
    cities.close();
    std::fill_n(cities.sites.begin() + kExtra, kMovers, kFrankfurt.position);
    cities.close();
    EXPECT_THAT(cities.words_on(kExtra), HasSubstr("witnesses faster than light"));
    EXPECT_THAT(cities.words_on(kExtra), Not(HasSubstr("cut cable")));
  }
}

TEST(MemoryWords, ARelayWhoseIpv6IsSilentIsToldWhichAddressToOpen) {
  for (const RuleVersion rules : {kFourth, kNewestRules}) {
    Cities cities(rules, 0, kFrankfurt, true, true);
    cities.deaf_on_ipv6 = kInMadrid;
    cities.close();
    EXPECT_THAT(cities.words_on(kInMadrid),
                ContainsRegex("^Verified.*2001:db8::41 is not offered.*open at 2001:db8::41"));
    EXPECT_THAT(cities.words_on(kInMadrid + 1), Not(HasSubstr("2001:db8")));
  }
}

TEST(MemoryWords, ARefusedGroupIsToldWhoDisputesIt) {
  constexpr std::uint32_t kLiars = 30;
  Cities cities(kFourth, kLiars, kMadrid);
  cities.close([](std::uint32_t from, std::uint32_t to) { return (from >= kExtra) != (to >= kExtra) ? 40 : 0; });
  EXPECT_THAT(cities.words_on(kExtra),
              ContainsRegex("contested.*both to be there: \"" + testing::description_of(kInMadrid).id +
                            ".*the weightiest first: witnesses who claim the same place"));
}

TEST(MemoryWords, AnEscortedNewcomerIsToldWhoObjects) {
  constexpr std::uint32_t kLiars = 10;
  Cities cities(kFourth, kLiars, kMadrid, false);
  cities.close();
  const auto colludes = [](std::uint32_t relay) {
    return relay >= kExtra || (relay >= kInMadrid + 6 && relay < kInMadrid + kEach);
  };
  cities.close([&](std::uint32_t from, std::uint32_t to) {
    return std::max(from, to) >= kExtra && colludes(from) != colludes(to) ? 60 : 0;
  });
  EXPECT_THAT(cities.words_on(kExtra),
              ContainsRegex("too many object.*far too slow: \"" + testing::description_of(kInMadrid).id));
}

TEST(MemoryWords, AProvenRelayIsToldOfItsJury) {
  Cities cities(kFourth, 400);
  cities.close();
  EXPECT_THAT(cities.words_on(kExtra) + cities.words_on(kExtra + 1),
              ContainsRegex("is proven. Of its [1-9][0-9] jurors"));
  EXPECT_THAT(cities.words_on(kEach), Not(HasSubstr("is proven")));
}

}  // namespace
}  // namespace memory_test
}  // namespace driftway::test
