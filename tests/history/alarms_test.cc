#include "history/alarms.h"

#include <gmock/gmock.h>

#include <deque>

#include "audit/pairs.h"
#include "geo/latency_model.h"
#include "geo/places.h"
#include "lab/alarms/watched_play.h"
#include "tests/support/known_bug.h"

namespace driftway::history {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Claim kReykjavik{{{'I', 'S'}}, {641, -219}};
constexpr Position kVienna{482, 164};
constexpr Claim kAustria{{{'A', 'T'}}, kVienna};

// Twelve relays in Reykjavik, and two in each of 60 large towns. All time all.
class AlarmsTest : public ::testing::Test {
 protected:
  struct Host {
    Mark mark;
    Position body;
    bool pads = false;  // It never answers sooner than it would from its claim.
    Microseconds delay{};
    bool boasts = false;  // It reports a millisecond for every partner.
  };

  AlarmsTest() {
    for (const Place& town : places(Spacing::k960Km).first(60)) add("other", 2, {town.country, town.position});
    add("island", 12, kReykjavik);
    EXPECT_THAT(close(), IsEmpty());
  }

  void add(std::string_view name, int count, const Claim& claim) {
    while (count-- > 0) {
      hosts_[fmt::format("{}{:03}", name, hosts_.size())] = {{claim, Status::kVerified, Reason::kSupported},
                                                             claim.position};
    }
  }
  void change(std::string_view name, const std::function<void(Host&)>& how) {
    for (auto& [id, host] : hosts_) {
      if (id.starts_with(name)) how(host);
    }
  }
  void find(std::string_view name, Reason reason) {
    change(name, [reason](Host& host) { host.mark = {host.mark.claim, status_of(reason), reason}; });
  }

  static RoundTrip reported(const Host& own, const Host& other) {
    static const LatencyModel model = LatencyModel::built_in();
    Kilometres away = distance(own.body, other.body);
    if (own.pads || other.pads) away = std::max(away, distance(own.mark.claim.position, other.mark.claim.position));
    return RoundTrip::of(own.boasts ? Milliseconds{1} : model.at(away).typical + own.delay + other.delay);
  }

  // Ends an epoch, and gives its alarms in a few words each.
  std::vector<std::string> close() {
    Roll& roll = rolls_.emplace_front();
    std::vector<Host> hosts;
    std::vector<Pair> pairs;
    for (const auto& [id, host] : hosts_) {
      for (std::uint32_t other = 0; other < roll.size(); ++other)
        pairs.push_back({other, static_cast<std::uint32_t>(roll.size())});
      roll.push_back({id, host.mark});
      hosts.push_back(host);
    }
    Timings& timings = timings_.emplace_front(Timings{schedule_of(roll.size(), pairs)});
    for (RelayIndex relay; relay.value < roll.size(); ++relay.value) {
      for (const RelayIndex partner : timings.schedule.partners_of(relay)) {
        timings.measurements.push_back(reported(hosts[relay.value], hosts[partner.value]));
      }
    }
    for (const auto& [id, mark] : roll) {
      const Epoch epoch{static_cast<std::uint32_t>(rolls_.size())};
      timings.entered.push_back(entered_.try_emplace({id, mark.claim}, epoch).first->second);
    }
    AlarmWindow window;
    for (std::size_t back = 0; back < std::min(rolls_.size(), kAlarmEpochs); ++back) {
      window.rolls.push_back(&rolls_[back]);
      if (back < 2) window.timings.push_back(&timings_[back]);
    }
    std::vector<std::string> alarms;
    for (const Alarm& alarm : alarms_of(window)) {
      alarms.push_back(fmt::format("{} {} {}", alarm.country.text(), alarm.relays.size(), alarm.signs().text()));
    }
    return alarms;
  }

  void change_port(std::string_view name) {
    std::erase_if(entered_, [&](const auto& each) { return each.first.first.starts_with(name); });
  }

  void expect_quiet(int epochs) {
    while (epochs-- > 0) EXPECT_THAT(close(), IsEmpty());
  }

 private:
  std::map<std::string, Host> hosts_;
  std::map<std::pair<std::string, Claim>, Epoch> entered_;
  std::deque<Roll> rolls_;
  std::deque<Timings> timings_;
};

TEST_F(AlarmsTest, MoversRaiseOneAlarmOnceAndTheirWitnessesNone) {
  change("island", [](Host& host) { host.body = kVienna; });
  EXPECT_THAT(close(), ElementsAre("IS 12 beats-light shifted"));
  expect_quiet(8);
}

TEST_F(AlarmsTest, MoversWhoPadTheirAnswersStillShift) {
  change("island", [](Host& host) { host = {host.mark, {407, -740}, true}; });
  EXPECT_THAT(close(), ElementsAre("IS 12 shifted"));
}

TEST_F(AlarmsTest, AFaultThatSlowsEveryPairAlikeRaisesNoneAsItComesOrGoes) {
  change("island", [](Host& host) { host.delay = Milliseconds{60}; });
  expect_quiet(1);
  change("island", [](Host& host) { host.delay = {}; });
  expect_quiet(1);
}

TEST_F(AlarmsTest, OneMoverRaisesNone) {
  change("island120", [](Host& host) { host.body = kVienna; });
  expect_quiet(1);
}

TEST_F(AlarmsTest, FalseReportsOfQuickTimesAreLaidToThoseWhoMakeThem) {
  for (const Place& town : places(Spacing::k960Km).first(6)) add("slanderer", 2, {town.country, town.position});
  expect_quiet(1);
  change("slanderer", [](Host& host) { host.boasts = true; });
  expect_quiet(1);
}

TEST_F(AlarmsTest, AMassOfJoinsOrOfNewClaimsRaisesOneAndAFewNone) {
  add("few", 10, kReykjavik);
  expect_quiet(1);
  add("many", 50, kReykjavik);
  EXPECT_THAT(close(), ElementsAre("IS 50 mass-join"));
  expect_quiet(1);
  change("many", [](Host& host) { host = {{kAustria}, kVienna}; });
  EXPECT_THAT(close(), ElementsAre("AT 50 mass-join"));
}

TEST_F(AlarmsTest, RefusedLiarsWhoArriveAFewAtATimeRaiseOneOnceTheyAreMostOfTheirCountry) {
  std::vector<std::string> raised;
  for (int epoch = 0; epoch < 20; ++epoch) {
    add("liar", 4, kReykjavik);
    find("liar", Reason::kContested);
    std::ranges::copy(close(), std::back_inserter(raised));
  }
  EXPECT_THAT(raised, ElementsAre("IS 20 turnover", "IS 40 turnover", "IS 52 doubted", "IS 80 turnover"));
}

TEST_F(AlarmsTest, RefusedLiarsWhoSpreadOverManyCountriesAndHoursRaiseThemOnce) {
  for (std::size_t hour = 0; hour < 3; ++hour) {
    expect_quiet(1);
    for (const Place& town : places(Spacing::k960Km).subspan(13 * hour, 13))
      add("liar", 1, {town.country, town.position});
    find("liar", Reason::kInconclusive);
  }
  EXPECT_THAT(close(), ::testing::Contains(::testing::EndsWith("doubted")));
  expect_quiet(8);
}

TEST_F(AlarmsTest, LiarsWhoTakeOverACountryAFewAtATimeRaiseOne) {
  std::vector<std::string> raised;
  for (int epoch = 0; epoch < 20; ++epoch) {
    add("liar", 2, kReykjavik);
    change("liar", [](Host& host) { host = {host.mark, kVienna, true}; });
    std::ranges::copy(close(), std::back_inserter(raised));
  }
  EXPECT_THAT(raised, ElementsAre("IS 20 turnover", "IS 40 turnover"));
}

TEST_F(AlarmsTest, LiarsWhoArriveAFewAtATimeAndStayAMinorityRaiseOne) {
  add("islander", 40, kReykjavik);
  for (int epoch = 0; epoch < 6; ++epoch) close();
  std::vector<std::string> raised;
  for (int epoch = 0; epoch < 15; ++epoch) {
    add("liar", 2, kReykjavik);
    change("liar", [](Host& host) { host = {host.mark, kVienna, true}; });
    std::ranges::copy(close(), std::back_inserter(raised));
  }
  KNOWN_BUG("slow-liars-raise-no-alarm", !raised.empty());
}

TEST_F(AlarmsTest, ACountryWhoseRelaysChangeTheirPortsRaisesNone) {
  add("islander", 14, kReykjavik);
  expect_quiet(2);
  change_port("island");
  expect_quiet(2);
}

TEST_F(AlarmsTest, ACountryThatGrowsAsTheNetworkDoesRaisesNone) {
  for (std::size_t epoch = 0; epoch < 12; ++epoch) {
    add("islander", 2, kReykjavik);
    for (const Place& town : places(Spacing::k960Km).subspan(epoch % 3 * 20, 20)) {
      add("grown", 1, {town.country, town.position});
    }
    expect_quiet(1);
  }
}

TEST_F(AlarmsTest, ACountryThatStaysDarkRaisesOneAndAnHoursOutageNone) {
  find("island", Reason::kOffline);
  expect_quiet(1);
  find("island", Reason::kSupported);
  expect_quiet(8);
  find("island", Reason::kOffline);
  expect_quiet(1);
  EXPECT_THAT(close(), ElementsAre("IS 12 went-dark"));
  expect_quiet(8);
}

TEST_F(AlarmsTest, ACountryThatHasABadHourBeforeItGoesDarkRaisesOne) {
  find("island", Reason::kContested);
  expect_quiet(1);
  find("island", Reason::kOffline);
  expect_quiet(1);
  EXPECT_THAT(close(), ElementsAre("IS 12 went-dark"));
  expect_quiet(8);
}

TEST_F(AlarmsTest, ACountryWhoseMachinesDieAnEpochApartRaisesOne) {
  for (int host = 120; host < 132; ++host) {
    find(fmt::format("island{}", host), Reason::kOffline);
    if (host % 4 == 3) expect_quiet(1);
  }
  EXPECT_THAT(close(), ElementsAre("IS 12 went-dark"));
  expect_quiet(8);
}

TEST(Alarms, InALargeNetworkARackOfJoinsRaisesOneOnlyIfItTakesOverItsCountry) {
  const auto alarms_when_joining = [](const Claim& claim) {
    Roll before;
    while (before.size() < 9000) {
      before.push_back({fmt::format("{:04}", before.size()), {before.size() < 12 ? kReykjavik : kAustria}});
    }
    Roll after = before;
    while (after.size() < 9060) after.push_back({fmt::format("{:04}", after.size()), {claim}});
    const std::array untimed{Timings{schedule_of(after.size(), {})}, Timings{schedule_of(before.size(), {})}};
    return alarms_of({{&after, &before}, {&untimed.front(), &untimed.back()}}).size();
  };
  EXPECT_EQ(alarms_when_joining({kAustria.country, {475, 97}}), 0);
  EXPECT_EQ(alarms_when_joining(kReykjavik), 1);
}

TEST(Alarms, ACountryThatIsDoubtedFromTheLaunchOnRaisesOne) {
  Roll roll;
  while (roll.size() < 50) {
    roll.push_back({fmt::format("{:02}", roll.size()), {kReykjavik, Status::kUnverified, Reason::kContested}});
  }
  for (std::size_t epochs = 1; epochs <= kAlarmEpochs; ++epochs) {
    EXPECT_EQ(revised_alarms(std::vector<const Roll*>(epochs, &roll), {}).size(), epochs == 2 ? 1 : 0) << epochs;
  }
}

// journal/history.md has the same case on real nodes.
TEST(PlayedAlarms, NinetyMoversWhoClaimIcelandAreOneAlarmInTheEpochOfTheirMove) {
  const std::vector<std::string> settings{"aim=flood", "countries=IS", "calm=4", "start=movers"};
  const std::vector<PlayedAlarm> played = play_for_alarms({.family = "late",
                                                           .relays = 600,
                                                           .colluding_share = 0.15,
                                                           .settings = parse_settings(settings),
                                                           .fixed_roster = true},
                                                          Epoch{8});
  ASSERT_EQ(played.size(), 1);
  EXPECT_EQ(played[0].epoch.value, 5);
  EXPECT_EQ(played[0].alarm.relays.size(), 90);
  EXPECT_EQ(played[0].colluders, 90);
}

TEST(PlayedAlarms, AWeekOfAWildWorldWithNoAttackerRaisesAtMostOne) {
  const std::vector<std::string> settings{"world=wild", "routes=drawn"};
  EXPECT_LE(play_for_alarms({.family = "calm", .seed = 7000, .relays = 600, .settings = parse_settings(settings)},
                            Epoch{7 * 24})
                .size(),
            1);
}

}  // namespace
}  // namespace driftway::history
