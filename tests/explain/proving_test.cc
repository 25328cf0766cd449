// Explanations of version 5. The weights are made by hand, so that no refit changes what these tests see.
#include <gmock/gmock.h>

#include "api/account_json.h"
#include "explain/words.h"
#include "rule/explain.h"
#include "tests/rule/toy.h"

namespace driftway::rule6 {
namespace proving_test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;
using Step = Explanation::Proving::Step;

// Plays one more epoch, and explains it.
class Explained {
 public:
  Explained(Toy& toy, const Weights& weights) : toy_(toy), subjects_(toy.subjects) {
    toy.play();
    explainer = rule6::explain(toy.model, weights, subjects_, toy.drawn, toy.reports, toy.epoch);
    for (std::uint32_t relay = 0; relay < subjects_.size(); ++relay) {
      relays_.push_back({.id = fmt::format("r{}", relay), .claim = subjects_[relay].claim});
      reported_.add(relay);
    }
    // Every case here must come out the same from the judging's notes.
    const Explainer again =
        rule6::explain(toy.model, weights, subjects_, toy.drawn, toy.reports, toy.epoch,
                       rule6::judge(toy.model, weights, subjects_, toy.drawn, toy.reports, toy.epoch).notes.get());
    for (std::uint32_t relay = 0; relay < subjects_.size(); relay += 7) {
      Explanation seen = again({relay});
      seen.finding = explainer({relay}).finding;
      EXPECT_EQ(evidence_json(account(relay, seen), toy.model), json(relay));
    }
  }

  Account account(std::uint32_t relay, const Explanation& seen) const {
    return account_in({{5}, toy_.model, relays_, toy_.drawn.schedule, toy_.reports, reported_}, {relay}, seen);
  }
  Account account(std::uint32_t relay) const { return account(relay, explainer({relay})); }
  Step step(std::uint32_t relay) const { return explainer({relay}).proving.value().step; }
  std::string summary(std::uint32_t relay) const {
    return fmt::to_string(fmt::join(words_for(account(relay)).summary, "\n"));
  }
  std::string advice(std::uint32_t relay) const {
    return fmt::to_string(fmt::join(words_for(account(relay)).advice, "\n"));
  }
  Json json(std::uint32_t relay) const { return evidence_json(account(relay), toy_.model); }

  Explainer explainer;

 private:
  const Toy& toy_;
  std::vector<Subject> subjects_;
  std::vector<Audited> relays_;
  Bitmap reported_;
};

class ProvingTest : public ::testing::Test {
 protected:
  ProvingTest() {
    toy.add_honest(30, kNewYork);
    toy.add_honest(200, kFrankfurt);
  }
  std::uint32_t add_slow(Milliseconds line) {
    return toy.add(1, kNewYork, {{kNewYork.position}, false, false, line})[0];
  }
  Explained next() { return {toy, *weights}; }

  std::unique_ptr<Weights> weights = credulous_weights();
  Toy toy{*weights};
};

TEST(Proving, EveryExplanationHasTheJudgedFindingAndAStepThatFitsIt) {
  for (const auto& weights : hostile_weights()) {
    Toy toy(*weights);
    toy.add_honest(20, kNewYork);
    toy.add_honest(60, kFrankfurt);
    toy.add_honest(1, kDallas);
    toy.add_liars(25, kNewYork, kFrankfurt);
    toy.add(3, kFrankfurt, {{kFrankfurt.position}, false, false, Milliseconds{30}});
    toy.add(2, kFrankfurt, {{kFrankfurt.position}, false, true});
    toy.play(2);
    toy.add_honest(3, kAshburn);
    const Explained seen(toy, *weights);
    for (std::uint32_t relay = 0; relay < toy.relays.size(); ++relay) {
      const Account account = seen.account(relay);
      EXPECT_EQ(account.finding, toy.judgement.findings[relay]);
      EXPECT_EQ(seen.step(relay) >= Step::kEarlierProof, toy.is_verified(relay));
      const auto backs = [](const Testimony& each) { return each.believed && each.supports && each.weight > 0; };
      EXPECT_TRUE(seen.step(relay) != Step::kProved || std::ranges::any_of(account.testimonies, backs));
      EXPECT_EQ(seen.summary(relay).starts_with("Verified"), toy.is_verified(relay));
      EXPECT_TRUE(toy.is_verified(relay) || seen.advice(relay) != "Nothing needs doing.");
    }
  }
}

TEST_F(ProvingTest, TheTimeThatIsSaidToBeNeededIsJustWhatTheRuleNeeds) {
  toy.play();
  const std::uint32_t slow = add_slow(Milliseconds{25});
  const std::vector<Subject> before = toy.subjects;
  const Microseconds needed = next().account(slow).testimonies.front().ballot.needed.value();
  for (const Microseconds time : {needed, needed + RoundTrip::kUnit}) {
    toy.subjects = before;
    toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip measured) {
      return std::max(from, to) == slow && std::min(from, to) < 30 ? RoundTrip::of(time) : measured;
    };
    toy.play();
    EXPECT_EQ(toy.is_verified(slow), time == needed);
  }
}

TEST_F(ProvingTest, ALoneWitnessIsSpokenOfInTheSingular) {
  const std::uint32_t slow = add_slow(Milliseconds{25});
  Account account = next().account(slow);
  const auto could_prove = [](const Testimony& each) {
    return each.ballot.needed && each.heard.asked() && each.believed;
  };
  account.testimonies = {*std::ranges::find_if(account.testimonies, could_prove)};
  EXPECT_THAT(words_for(account).summary.front(), HasSubstr("The one witness who could have proved it got none"));
}

TEST_F(ProvingTest, ASlowLineIsToldItsWitnessesTheirTimesAndThatItsOwnEndIsSlow) {
  const std::uint32_t slow = add_slow(Milliseconds{25});
  const Explained seen = next();
  EXPECT_EQ(seen.step(slow), Step::kTooSlow);
  EXPECT_THAT(seen.summary(slow), ContainsRegex(R"(too slow: "r[0-9]+" at 0 km got 25\.[0-9] ms \(up to 1[0-9]\.)"));
  EXPECT_THAT(seen.summary(slow), HasSubstr("cannot tell where it is"));
  EXPECT_THAT(seen.advice(slow), HasSubstr("at its own end"));
  const Json json = seen.json(slow);
  EXPECT_EQ(json["location"], "unknown");
  EXPECT_EQ(json["proving"]["step"], "too-slow");
  EXPECT_EQ(json["witnesses"].front()["vote"], "against");
  EXPECT_EQ(json["witnesses"].back()["vote"], "cannot tell");
  EXPECT_EQ(json["witnesses"].back()["mute"], "too-far");
}

TEST_F(ProvingTest, ADetourIsNotBlamedOnTheLine) {
  const std::uint32_t relay = toy.add_honest(1, kNewYork)[0];
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return std::max(from, to) == relay && std::min(from, to) < 30 ? RoundTrip::of(Milliseconds{40}) : time;
  };
  EXPECT_THAT(next().advice(relay), HasSubstr("hand traffic over in a far city"));
}

TEST_F(ProvingTest, ARelayWithNoWitnessNearIsNotToldToBeQuicker) {
  toy.play();
  const std::uint32_t lonely = toy.add_honest(1, kDallas)[0];
  const Explained seen = next();
  EXPECT_EQ(seen.step(lonely), Step::kNoWitness);
  EXPECT_THAT(seen.summary(lonely), ContainsRegex(R"(The nearest, "r[0-9]+", is 2[0-9]+ km away)"));
  EXPECT_THAT(seen.advice(lonely), HasSubstr("no change to this machine"));
}

TEST_F(ProvingTest, AnEarlierProofIsCountedDownToTheEpochInWhichItEnds) {
  toy.play();
  toy.relays[0].delay = Milliseconds{12};
  toy.tamper = [](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return from == 0 || to == 0 ? RoundTrip::of(time.time() + Milliseconds{12}) : time;
  };
  const Explained seen = next();
  ASSERT_EQ(seen.step(0), Step::kEarlierProof);
  EXPECT_THAT(seen.summary(0), ContainsRegex("become slower.*typically by 2[3-5] ms"));
  toy.play(seen.account(0).proving->proof_left);
  EXPECT_TRUE(toy.is_verified(0));
  EXPECT_EQ(next().step(0), Step::kTooSlow);
}

TEST_F(ProvingTest, TheFittedPartsRefusalOfAProvedClaimIsCalledThat) {
  for (Weights::Network& network : weights->networks) network.last.bias[0] = -1000;
  const Explained seen = next();
  EXPECT_EQ(seen.step(0), Step::kRefused);
  EXPECT_THAT(seen.summary(0), ContainsRegex("timing proves its claim.*fitted part does not believe it"));
  EXPECT_THAT(seen.summary(0), Not(HasSubstr("too slow")));
  EXPECT_EQ(seen.json(0)["witnesses"].front()["mute"], "distrusted");
}

TEST_F(ProvingTest, ARelayWhoseProversAreNotBelievedIsNotBlamed) {
  for (std::uint32_t relay = 0; relay < 30; ++relay) toy.subjects[relay].standing.repute.trusted = false;
  const Explained seen = next();
  EXPECT_EQ(seen.step(0), Step::kProversRefused);
  EXPECT_THAT(seen.summary(0), ContainsRegex("whom the fitted part does not believe: \"r[0-9]+\" at 0 km"));
}

TEST_F(ProvingTest, ASlowRelayWithNoBelievedWitnessIsToldThatAndNotToBeQuicker) {
  for (std::uint32_t relay = 0; relay < 30; ++relay) toy.subjects[relay].standing.repute.trusted = false;
  toy.play();
  const std::uint32_t slow = add_slow(Milliseconds{25});
  const Explained seen = next();
  ASSERT_EQ(seen.account(slow).finding.reason, Reason::kTooFewWitnesses);
  EXPECT_THAT(seen.summary(slow), HasSubstr("no believed witness"));
  EXPECT_THAT(seen.advice(slow), Not(HasSubstr("too slow")));
}

TEST_F(ProvingTest, AMoverIsToldThatItHasLostItsWitnesses) {
  toy.play();
  toy.tamper = [](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return std::min(from, to) == 0 && std::max(from, to) < 15 ? RoundTrip::of(Milliseconds{40}) : time;
  };
  const Explained seen = next();
  EXPECT_EQ(seen.account(0).finding.reason, Reason::kContested);
  EXPECT_THAT(seen.summary(0), HasSubstr("who once found it quick"));
  EXPECT_EQ(seen.json(0)["proving"]["step"], "lost-witnesses");
}

TEST_F(ProvingTest, OnlyLightShowsThatARelayIsFarAndTheFittedPartMerelyThinksSo) {
  const std::uint32_t hasty = toy.add(1, kDallas, {{kFrankfurt.position}})[0];
  const std::uint32_t slow = add_slow(Milliseconds{25});
  for (Weights::Network& network : weights->networks) network.last.bias[1] = 1000;
  const Explained seen = next();
  EXPECT_EQ(seen.json(hasty)["location"], "far");
  EXPECT_THAT(seen.summary(hasty), ContainsRegex("beat light: \"r[0-9]+\" at 8[0-9]+ km got 0\\.[0-9] ms \\(light"));
  EXPECT_EQ(seen.json(slow)["location"], "likely-far");
  EXPECT_THAT(seen.summary(slow), HasSubstr("an opinion, and no proof"));
  EXPECT_EQ(seen.json(0)["location"], "near");
}

TEST_F(ProvingTest, ASplitTownNamesItsDissentersToBothSides) {
  toy.add_honest(100, kFrankfurt);
  const Toy::Relays liars = toy.add_liars(45, kNewYork, kFrankfurt);
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    const bool has_one_liar = (from >= liars.front()) != (to >= liars.front());
    return has_one_liar ? RoundTrip::of(Milliseconds{95}) : time;
  };
  const Explained seen = next();
  for (const std::uint32_t relay : {0U, liars.front()}) {
    EXPECT_THAT(seen.summary(relay), ContainsRegex("town is split.*who dissent.*: [0-9]+ of 75, namely \"r"));
    EXPECT_THAT(seen.summary(relay), HasSubstr("Quick answers to witnesses in doubt"));
    EXPECT_EQ(seen.step(relay), Step::kWitnessesInDoubt);
    EXPECT_EQ(seen.json(relay)["witnesses"].front()["vote"], "not believed");
  }
  const std::vector<WholeGroup>& groups = seen.explainer.groups.value();
  EXPECT_EQ(std::tuple(groups.at(0).size, groups.at(0).refused), std::tuple(300U, false));
  EXPECT_TRUE(groups.size() == 1 || groups.at(1).refused);
}

TEST_F(ProvingTest, AWitnessThatAnotherTownClearsIsNotSaidToBeSilenced) {
  toy.add_honest(30, kAshburn);
  toy.tamper = [](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return std::min(from, to) == 0 && std::max(from, to) < 30 ? RoundTrip::of(Milliseconds{40}) : time;
  };
  const Explained seen = next();
  ASSERT_TRUE(toy.is_verified(0));
  EXPECT_THAT(seen.json(0)["proving"]["town_dissenters"].dump(), HasSubstr("r0"));
  EXPECT_THAT(seen.summary(0), Not(HasSubstr("vouch for nobody")));
}

TEST_F(ProvingTest, ARelayWithOnlyIpv6WhereThatIsRareIsToldToGetIpv4) {
  const std::uint32_t relay = toy.add_honest(1, kNewYork)[0];
  toy.subjects[relay].families = kIpv6;
  for (std::uint32_t other = 27; other < relay; ++other) toy.subjects[other].families = kIpv4 | kIpv6;
  const Explained seen = next();
  EXPECT_THAT(seen.summary(relay), ContainsRegex("^Unverified: too few of the witnesses.*share an address family"));
  EXPECT_THAT(seen.advice(relay), HasSubstr("both an IPv4 and an IPv6"));
}

TEST_F(ProvingTest, FriendsWhoAreOutvotedAreSaidToBe) {
  toy.play();
  const std::uint32_t relay = add_slow(Milliseconds{40});
  std::optional<std::uint32_t> ally;
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    if (to == relay && from < 30 && !ally) ally = from;
    return to == relay && from == ally ? RoundTrip{1} : time;
  };
  const Explained seen = next();
  EXPECT_EQ(seen.step(relay), Step::kOutvoted);
  EXPECT_THAT(seen.summary(relay), HasSubstr(fmt::format("quick enough: \"r{}\" at 0 km", ally.value())));
}

}  // namespace
}  // namespace proving_test
}  // namespace driftway::rule6
