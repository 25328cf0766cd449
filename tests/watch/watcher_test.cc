#include "watch/watcher.h"

#include <gmock/gmock.h>

#include "watch/rounds.h"

namespace driftway::watch {
namespace {

using enum Reason;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::chrono::hours kHour{1};

class WatcherTest : public testing::Test {
 protected:
  // The reasons are those of a1, a2, b1 and b2. Any that are left out are not enrolled.
  void see(std::uint32_t epoch, const std::vector<Reason>& reasons) {
    Verdict verdict{.network = network, .epoch = {epoch}, .complete = true, .closed_at = WallTime{epoch * kHour}};
    for (std::size_t place = 0; place < reasons.size(); ++place) {
      verdict.relays.push_back({.id = std::array{"a1", "a2", "b1", "b2"}.at(place)});
      verdict.findings.push_back({.status = status_of(reasons[place]), .reason = reasons[place]});
    }
    watcher.see(verdict, verdict.closed_at + 2 * kHour, verdict.closed_at);
    restart();  // So every test also shows that nothing is kept only in memory.
  }
  void restart() { watcher = Watcher(settings, watcher.saved()); }
  std::vector<std::string> told(const std::string& channel = "hook") {
    std::vector<std::string> subjects;
    for (; !watcher.owed_to(channel).empty(); watcher.delivered(channel, last.id)) {
      last = watcher.owed_to(channel).front()->message;
      subjects.push_back(last.subject());
    }
    restart();
    return subjects;
  }

  std::vector<Reason> well{kSupported, kSupported, kSupported, kSupported};
  NetworkId network;
  Watcher::Settings settings{{{"a1", "a"}, {"a2", "a"}, {"b1", "b"}, {"b2", "b"}}, {"hook", "webhook"}};
  Watcher watcher{settings, ""};
  Message last;
};

TEST_F(WatcherTest, ARelayThatIsPassedOverForADayIsToldOnce) {
  std::vector<std::uint32_t> told_in;
  for (std::uint32_t epoch = 1; epoch < 100; ++epoch) {
    see(epoch, well);
    watcher.see_passed_over(epoch == 10 || epoch == 70 ? std::set<std::string>{} : std::set<std::string>{"b1"}, {});
    if (!told().empty()) told_in.push_back(epoch);
  }
  EXPECT_THAT(told_in, ElementsAre(35, 95));
  EXPECT_EQ(last.event, kNotOffered);
  EXPECT_THAT(last.text(), HasSubstr("\"b1\""));
}

TEST_F(WatcherTest, AWholeMachineIsToldAtOnceAndOnlyOnce) {
  see(1, well);
  EXPECT_THAT(told(), IsEmpty());
  see(2, {kOffline, kOffline, kSupported, kCarriedOver});
  EXPECT_THAT(told(), ElementsAre("2 relays of a lost verification (offline)"));
  EXPECT_THAT(last.text(), HasSubstr("from epoch 2, which closed at 1970-01-01T02:00:00Z\n  \"a1\", \"a2\"\n"));
  see(2, {kOffline, kOffline, kSupported, kCarriedOver});
  see(3, {kInconclusive, kOffline, kSupported, kSupported});
  see(1, well);
  EXPECT_THAT(told(), IsEmpty());
  see(4, well);
  EXPECT_THAT(told(), ElementsAre("2 relays of a regained verification"));
}

TEST_F(WatcherTest, ARunThatBeganAmongVerdictsThatCannotBeHadShowsALoss) {
  see(1, {kSupported, kSupported, kOffline, kOffline});
  told();
  Verdict verdict{.network = network, .epoch = {9}, .complete = true};
  for (const auto& [id, since] : std::map<std::string, std::uint32_t>{{"a1", 1}, {"a2", 5}, {"b1", 5}, {"b2", 5}}) {
    verdict.relays.push_back({.id = id});
    verdict.findings.push_back({.status = Status::kVerified, .reason = kSupported, .since = Epoch{since}});
  }
  watcher.infer_changes_before(verdict, {});
  watcher.see(verdict, {}, {});
  EXPECT_THAT(watcher.owed_to("hook").at(0)->message.text(), HasSubstr("up to epoch 4\n  \"a2\""));
  EXPECT_THAT(told(),
              ElementsAre("1 relay of a lost verification (in-a-missed-verdict)", "3 relays regained verification"));
  EXPECT_THAT(last.text(), HasSubstr("from epoch 5\n  \"a2\""));
}

TEST_F(WatcherTest, APastVerdictTellsNothingOfARelayThatWasNotWatchedThen) {
  watcher.see({.network = network, .epoch = {1}, .complete = true}, {}, {}, true);
  see(2, well);
  EXPECT_THAT(told(), IsEmpty());
}

TEST_F(WatcherTest, AMachineThatGoesAndReturnsWithinEpochsMakesOneMessageEachWay) {
  see(1, well);
  see(2, {kInconclusive, kSupported, kSupported, kSupported});
  see(2, {kInconclusive, kSupported, kSupported, kSupported});
  see(3, {kOffline, kOffline, kSupported, kSupported});
  see(4, {kSupported, kInconclusive, kSupported, kSupported});
  see(5, well);
  EXPECT_THAT(told(), ElementsAre("2 relays of a lost verification (offline)", "2 relays of a regained verification"));
}

TEST_F(WatcherTest, AMachineThatDiesMidwayIsToldAsOfflineThoughAllItsRelaysFailAtOnce) {
  see(1, well);
  see(2, {kInconclusive, kOffline, kSupported, kSupported});
  see(3, {kOffline, kOffline, kSupported, kSupported});
  EXPECT_THAT(told(), ElementsAre("2 relays of a lost verification (offline)"));
}

TEST_F(WatcherTest, AMessageAboutTwoVerdictsDatesEachFindingByOneThatHasIt) {
  see(1, well);
  see(2, {kContested, kSupported, kOffline, kSupported});
  see(3, {kOffline, kOffline, kOffline, kOffline});
  EXPECT_THAT(told(), ElementsAre("4 relays lost verification (offline)"));
  for (const Change& change : last.relays) EXPECT_EQ(change.epoch, change.id == "b1" ? 2 : 3) << change.id;
  EXPECT_THAT(last.text(), HasSubstr("from epoch 3, which closed at 1970-01-01T03:00:00Z\n  \"b2\"\n"));
}

TEST_F(WatcherTest, OneRelayWaitsOneVerdictAndEvenABriefLossIsTold) {
  see(1, well);
  see(2, {kContradicted, kSupported, kContested, kSupported});
  see(3, {kContradicted, kSupported, kSupported, kSupported});
  EXPECT_THAT(told(), ElementsAre("2 relays lost verification, and 1 relay of b regained verification"));
  settings.tells_at_once = true;
  restart();
  see(4, {kContradicted, kSupported, kSupported});
  EXPECT_THAT(told(), ElementsAre("1 relay of b lost verification (not-enrolled)"));
}

TEST_F(WatcherTest, NoChangeWaitsOutAnIncompleteEpoch) {
  see(1, well);
  see(2, {kOffline, kSupported, kSupported, kSupported});
  const WallTime due{3 * kHour};
  watcher.check_successor(due, due + std::chrono::minutes{2});
  EXPECT_THAT(told(), IsEmpty());
  watcher.check_successor(due, due + std::chrono::minutes{6});
  EXPECT_THAT(told(), ElementsAre("1 relay of a lost verification (offline)"));
  see(4, {kOffline, kSupported, kSupported, kSupported});
  EXPECT_THAT(told(), IsEmpty());
}

TEST_F(WatcherTest, AnIdThatIsNotVerifiedWhenFirstWatchedIsToldAtOnce) {
  see(1, well);
  settings.relays["a1 "] = "a";
  settings.relays.erase("b2");
  restart();
  see(1, well);
  EXPECT_THAT(told(), ElementsAre("1 relay of a lost verification (not-enrolled)"));
  EXPECT_FALSE(watcher.memory().relays.contains("b2"));
}

TEST_F(WatcherTest, EachChannelIsOwedAMessageUntilItHasTakenIt) {
  see(1, {kOffline, kOffline, kSupported, kSupported});
  see(2, well);
  EXPECT_EQ(told().size(), 2);
  const std::string id = last.id;
  EXPECT_EQ(watcher.undelivered(), 2);
  EXPECT_NE(watcher.owed_to("webhook").at(0)->message.id, id);
  EXPECT_THAT(told("webhook"), ElementsAre(HasSubstr("lost"), HasSubstr("regained")));
  EXPECT_EQ(last.id, id);
  EXPECT_THAT(watcher.memory().owed, IsEmpty());
}

class RoundsTest : public WatcherTest {
 protected:
  // The subjects of what the hook takes in that time, with a star for a short form.
  std::vector<std::string> taken_in(Seconds span, const std::function<bool(const Message&)>& takes) {
    std::vector<std::string> subjects;
    for (const SteadyTime end = now + span; now < end; now += Milliseconds{100}) {
      const std::optional<Message> message = rounds.next(watcher, now);
      if (!message) continue;
      ++offers;
      const bool is_taken = takes(*message);
      if (is_taken) subjects.push_back(message->subject() + (message->is_short ? "*" : ""));
      if (is_taken) last = *message;
      rounds.ended(watcher, is_taken, now);
      restart();
    }
    return subjects;
  }
  static bool all(const Message& /*message*/) { return true; }
  static bool none(const Message& /*message*/) { return false; }

  const std::string lost = "2 relays of a lost verification (offline)";
  const std::string regained = "2 relays of a regained verification";
  Rounds rounds{"hook"};
  SteadyTime now;
  int offers = 0;
};

TEST_F(RoundsTest, AMessageThatIsTooLongGoesInShortAndTheNextFollows) {
  see(1, {kOffline, kOffline, kSupported, kSupported});
  see(2, well);
  const auto fits = [](const Message& message) { return message.event != kLost || !message.json().contains("\"a1"); };
  EXPECT_THAT(taken_in(Seconds{5}, fits), ElementsAre(lost + "*", regained));
  EXPECT_THAT(watcher.owed_to("hook"), IsEmpty());
}

TEST_F(RoundsTest, AMessageThatIsRefusedInEveryFormHoldsUpNoneAndIsKept) {
  const auto no_loss = [](const Message& message) { return message.event != kLost; };
  see(1, {kOffline, kOffline, kSupported, kSupported});
  EXPECT_THAT(taken_in(kHour, no_loss), IsEmpty());
  EXPECT_LT(offers, 50);
  see(2, well);
  EXPECT_THAT(taken_in(Seconds{1}, no_loss), ElementsAre(regained));
  EXPECT_THAT(last.text(), HasSubstr("Earlier messages that were refused"));
  rounds = Rounds("hook");
  EXPECT_THAT(taken_in(Seconds{1}, all), ElementsAre("Late: " + lost));
}

TEST_F(RoundsTest, AnOutageKeepsTheOrderThoughANewMessageComesInAPause) {
  see(1, {kOffline, kOffline, kSupported, kSupported});
  see(2, well);
  taken_in(kHour, none);
  see(3, {kOffline, kOffline, kSupported, kSupported});
  EXPECT_THAT(taken_in(Seconds{1}, all), ElementsAre(lost, regained, lost));
}

TEST_F(RoundsTest, AnOutageThatEndsAtAnyOfferLosesNoWholeMessage) {
  for (std::uint32_t failures = 0; failures < 16; ++failures) {
    see(2 * failures + 1, {kOffline, kOffline, kSupported, kSupported});
    see(2 * failures + 2, well);
    offers = 0;
    const auto subjects =
        taken_in(kHour, [&](const Message& /*message*/) { return std::cmp_greater(offers, failures); });
    EXPECT_THAT(subjects, testing::Contains(regained)) << failures;
    EXPECT_THAT(subjects, testing::Contains(testing::AnyOf(lost, "Late: " + lost))) << failures;
    const auto loss = std::ranges::find(subjects, lost);
    EXPECT_TRUE(loss == subjects.end() || loss < std::ranges::find(subjects, regained)) << failures;
  }
}

TEST_F(WatcherTest, TheLackOfAFreshVerdictIsToldOnceAndHoldsNothingBack) {
  see(1, well);
  see(2, {kOffline, kSupported, kSupported, kSupported});
  watcher.check_freshness(client::Cause::kNoVerdict, WallTime{3 * kHour});
  EXPECT_THAT(told(), IsEmpty());
  for (const int hour : {4, 5}) watcher.check_freshness(client::Cause::kNoVerdict, WallTime{hour * kHour});
  EXPECT_THAT(told(), ElementsAre("1 relay of a lost verification (offline)", "No fresh verdict can be had"));
  see(9, well);
  EXPECT_THAT(told(), ElementsAre("Fresh verdicts are back", "1 relay of a regained verification"));
}

TEST_F(WatcherTest, ASecondLookAtAVerdictReleasesNoMachineThatWaits) {
  see(1, well);
  for (int look = 0; look < 2; ++look) see(2, {kInconclusive, kOffline, kSupported, kSupported});
  EXPECT_THAT(told(), IsEmpty());
}

TEST_F(WatcherTest, AClockThatIsBehindIsToldAtOnceAndOnlyAVerdictEndsThat) {
  see(5, well);
  for (const auto cause : {client::Cause::kWrongClock, client::Cause::kNoVerdict}) {
    watcher.check_freshness(cause, WallTime{kHour});
  }
  EXPECT_THAT(told(), ElementsAre("No fresh verdict can be had"));
  EXPECT_THAT(last.text(), HasSubstr("clock"));
  const std::string first = last.id;
  see(5, well);
  watcher.check_freshness(client::Cause::kWrongClock, WallTime{2 * kHour});
  EXPECT_THAT(told(), ElementsAre("Fresh verdicts are back", "No fresh verdict can be had"));
  EXPECT_NE(last.id, first);
}

TEST_F(WatcherTest, TwoOutagesHaveDifferentIdsThoughNeitherWasSaved) {
  see(1, well);
  Watcher after_a_restart(settings, watcher.saved());
  watcher.check_freshness(client::Cause::kNoVerdict, WallTime{4 * kHour});
  after_a_restart.check_freshness(client::Cause::kNoVerdict, WallTime{9 * kHour});
  EXPECT_NE(after_a_restart.owed_to("hook").at(0)->message.id, watcher.owed_to("hook").at(0)->message.id);
}

TEST_F(WatcherTest, ARelaunchedNetworkCountsItsEpochsAfresh) {
  see(700, well);
  network.bytes[0] = 1;
  see(1, {kOffline, kOffline, kSupported, kSupported});
  EXPECT_EQ(told().size(), 1);
}

TEST_F(WatcherTest, ACutStateIsRefused) {
  see(1, well);
  EXPECT_THROW(Watcher(settings, watcher.saved().substr(0, 40)), Invalid);
  EXPECT_THROW(Watcher(settings, "{}"), Invalid);
}

TEST(WatchMessage, OfAWholeNetworkFitsInTheEnvironmentAndItsCsvRunsNothing) {
  Message message{.event = kLost};
  for (int relay = 0; relay < 30'000; ++relay) {
    message.relays.push_back(
        {"=" + std::string(63, '"'), fmt::format("{:064}", relay), kLost, "unverified", "offline"});
  }
  EXPECT_LT(message.text().size(), 128 << 10);  // Linux's bound on one variable.
  EXPECT_THAT(message.text(), HasSubstr("29800 more"));
  EXPECT_EQ(nlohmann::json::parse(message.json()).at("relays").size(), 30'000);
  EXPECT_TRUE(message.csv().contains(",\"'="));
}

}  // namespace
}  // namespace driftway::watch
