#include "log/version5.h"

#include <gmock/gmock.h>

#include "log/replay.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace version5_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// Only the living report. They signal `rules`, or those of the epoch.
Body body_of_living(const Chain& chain, const std::function<bool(const std::string&)>& is_alive,
                    std::vector<Part> changes = {}, std::optional<RuleVersion> rules = {}) {
  const Context& context = *chain.context;
  std::vector<Part> reports;
  for (std::uint32_t relay = 0; context.takes_reports() && relay < context.state.roster.size(); ++relay) {
    if (is_alive(context.state.roster[relay].id()))
      reports.push_back(chain.report(relay, Microseconds{900}, rules.value_or(context.state.rules)));
  }
  Body body = chain.body_with(std::move(changes), kMostSeats,
                              [&](std::uint32_t /*seat*/, List& list) { list.reports = slots_of(reports); });
  body[Section::kReports] = reports;
  return body;
}

bool everybody(const std::string& /*id*/) { return true; }

void upgrade_to(Chain& chain, RuleVersion version) {
  while (chain.context->state.rules < version) chain.close(body_of_living(chain, everybody, {}, version));
}

Part enrolment(const Chain& chain, std::uint32_t key, const Description& description) {
  return chain.change(key_of(key), {Enrolment::of(key_of(key), description)});
}

rule5::Standing standing_of(const Chain& chain, std::uint32_t number) {
  const RelayIndex relay = find_relay(chain.context->state.roster, description_of(number).id).value();
  return rule5::subjects_of(chain.context->subjects()).at(relay.value).standing;
}

Chain running_network() {
  Chain chain(small_genesis(20, 4, {5}));
  for (int epoch = 0; epoch < 4; ++epoch) chain.close();
  return chain;
}

TEST(Version5, TakesOverWithEveryRelaysStandingAndTheLogRecomputes) {
  Chain chain(small_genesis(20, 4, {4}));
  upgrade_to(chain, {5});
  const State first = chain.context->state;
  EXPECT_FALSE(State::electorate_hash_in(encode(first))) << "release 0.4.0 seals this state";
  EXPECT_EQ(chain.context->electorate.current.count(), 20);
  EXPECT_EQ(chain.context->electorate.former, chain.context->electorate.current);

  const Outcome outcome = chain.close();
  const auto findings = decode<Verdict>(outcome.verdict).findings;
  ASSERT_EQ(findings.size(), 20);
  for (const Finding& finding : findings) EXPECT_EQ(finding.since, Epoch{1});
  EXPECT_EQ(State::electorate_hash_in(encode(outcome.next)), chain.context->electorate.hash());
  EXPECT_EQ(recompute(chain.network, chain.archive, first.epoch).statement, outcome.statement);
}

TEST(Version5, AStateIsRefusedUnlessItsFrontHasItsOwnElectorate) {
  const State state = running_network().context->state;
  Bytes bytes = encode(state);
  EXPECT_EQ(decode<State>(bytes).participation, state.participation);
  EXPECT_EQ(State::rules_of(bytes), RuleVersion{5});
  ++*std::ranges::search(bytes, electorate_of(state).hash().bytes).begin();
  EXPECT_THAT([&] { decode<State>(bytes); }, ThrowsMessage<Invalid>(HasSubstr("electorate")));
}

TEST(Version5, AProgramWithOtherWeightsRefusesTheLog) {
  const Chain chain = running_network();
  EXPECT_EQ(chain.context->state.weights, rule5::Weights::name_of(rule5::Weights::shipped_file()));
  RuleBook refitted = RuleBook::released();
  refitted.versions.at(4).weights = hash_of("other weights", 1);
  const auto network = std::make_shared<const Network>(chain.network->genesis, refitted);
  EXPECT_THAT([&] { Context(network, chain.context->state); }, ThrowsMessage<Invalid>(HasSubstr("weights")));
}

TEST(Version5, ARefitIsTheNextVersionAndKeepsAllStanding) {
  RuleBook book = RuleBook::released();
  book.versions.resize(5);
  book.versions.push_back(fifth_rules(rule5::Weights::shipped(), hash_of("other weights", 1)));
  Chain chain(small_genesis(20, 4, {5}), book);
  upgrade_to(chain, {6});
  const Outcome outcome = chain.close();
  EXPECT_EQ(outcome.next.weights, hash_of("other weights", 1));
  EXPECT_EQ(decode<Verdict>(outcome.verdict).findings.at(0).since, Epoch{1});
}

// Release 0.4.0 takes the same bytes for the signal of a very late version.
TEST(Version5, IsTheFirstToReadAPledgeAndLeavesTheReportsRelayAsItWas) {
  for (const RuleVersion version : {RuleVersion{4}, RuleVersion{5}}) {
    Chain chain(small_genesis(4, 4, version));
    chain.close();
    Body body = chain.body();
    const Part plain = chain.report(3, Microseconds{900}, version);
    auto report = body_of<Report>(plain.bytes);
    report.pledges = true;
    const Part& pledging = body[Section::kReports][3] = chain.sign(key_of(3), Purpose::kReport, 3, report);
    EXPECT_TRUE(Report::head_of(pledging.bytes).pledges);
    EXPECT_TRUE(std::ranges::equal(ByteView(pledging.bytes).first(8), ByteView(plain.bytes).first(8)));
    EXPECT_EQ(chain.close(body).next.roster[3].last_signal.value, version == RuleVersion{5} ? 5 : 0x8004);
  }
}

TEST(Version5, TheLogCarriesTheRulesDrawWhole) {
  const Chain chain = running_network();
  const std::vector<rule5::Subject> subjects = rule5::subjects_of(chain.context->subjects());
  const rule5::Draw own = rule5::draw(subjects, chain.context->state.beacon);
  const rule5::Draw carried = rule5::draw_of(chain.context->draw, subjects);
  const auto bytes = [](const rule5::Draw& draw) { return encode(draw.schedule, draw.panels, draw.strangers); };
  EXPECT_EQ(bytes(carried), bytes(own));
  EXPECT_EQ(carried.towns.town_of, own.towns.town_of);
}

TEST(Version5, ANewAddressEndsAProofAndKeepsThePast) {
  Chain chain = running_network();
  Description moved = description_of(0);
  moved.addresses = description_of(99).addresses;
  chain.close(chain.body_with({enrolment(chain, 0, moved)}));
  ASSERT_GT(standing_of(chain, 1).record.proof_left, 0);
  const rule5::Standing standing = standing_of(chain, 0);
  EXPECT_EQ(standing.record.proof_left, 0);
  EXPECT_FALSE(standing.repute.verified_since);
  EXPECT_TRUE(standing.record.witness);
  EXPECT_NE(standing.panel, rule5::Standing{}.panel);
  EXPECT_TRUE(chain.context->electorate.former.has(0));
}

TEST(Version5, ANewClaimStartsAfreshAndKeepsItsPlace) {
  Chain chain = running_network();
  Description elsewhere = description_of(0);
  elsewhere.claim.position = {525, 134};
  chain.close(chain.body_with({enrolment(chain, 0, elsewhere)}));
  EXPECT_EQ(standing_of(chain, 0), rule5::Standing{});
  EXPECT_TRUE(chain.context->electorate.current.has(0));
}

TEST(Version5, ANewKeyHasThePlaceAndTheOldOneItsSayForOneEpochMore) {
  Chain chain = running_network();
  const Enrolment successor = Enrolment::of(key_of(25), description_of(0));
  const Succession consent = Succession::by(key_of(0), chain.context->scope(Purpose::kSuccession), successor.entry);
  chain.close(chain.body_with({chain.change(key_of(25), {successor, consent})}));
  EXPECT_EQ(standing_of(chain, 0).repute.verified_since, Epoch{1});
  const Electorate& electorate = chain.context->electorate;
  EXPECT_TRUE(electorate.current.has(0));
  EXPECT_EQ(electorate.former, first_slots(21) - first_slots(1));
  EXPECT_EQ(electorate.keys.at(20), key_of(0).public_key());
  EXPECT_EQ(decode<State>(encode(chain.context->state)).participation, chain.context->state.participation);
  const Body empty = body_of_living(chain, [](const std::string& /*id*/) { return false; });
  EXPECT_EQ(electorate_of(chain.close(empty).next).keys.size(), 20);
}

TEST(Version5, ARelayThatComesBackIsAWitnessWithNoOldProofOrTagAndNoCredit) {
  Chain chain = running_network();
  chain.close(chain.body_with({chain.change(key_of(0), {Departure{description_of(0).id}})}));
  chain.close();
  chain.close(chain.body_with({enrolment(chain, 0, description_of(0))}));
  const rule5::Standing standing = standing_of(chain, 0);
  EXPECT_TRUE(standing.record.witness);
  EXPECT_EQ(standing.repute.proof_left, 0);
  EXPECT_EQ(standing.tag, 0);
  EXPECT_NE(standing.panel, rule5::Standing{}.panel) << "it sheds no past";
  EXPECT_EQ(participation_of(chain.context->state).attendance.at(0), Attendance{});
  EXPECT_FALSE(chain.context->dormant.has(0));
}

// Four founders go on. Five others join, run until they are steady, and stop.
TEST(Version5, OutlivesRelaysThatDieAndStayListed) {
  for (const RuleVersion version : {RuleVersion{4}, RuleVersion{5}}) {
    Chain chain(small_genesis(4, 7, version));
    for (std::uint32_t joiner = 4; joiner < 9; ++joiner)
      chain.close(body_of_living(chain, everybody, {enrolment(chain, joiner, description_of(joiner))}));
    for (int epoch = 0; epoch < kSteadyCloses; ++epoch) chain.close(body_of_living(chain, everybody));
    const auto is_founder = [](const std::string& id) { return id < description_of(4).id; };
    for (int epoch = 0; epoch < kSteadyCloses; ++epoch) chain.close(body_of_living(chain, is_founder));

    const bool is_mended = version == RuleVersion{5};
    ASSERT_EQ(chain.context->state.roster.size(), 9);
    EXPECT_EQ(chain.close(body_of_living(chain, is_founder)).statement.complete, is_mended);
    EXPECT_EQ(chain.context->keys.size(), is_mended ? 4 : 7);
    EXPECT_EQ(chain.context->peers.size(), is_mended ? 4 : 9);
  }
}

TEST(Version5, ATermOfTwoEpochsThatFollowsAGapDrawsNoCommitteeByOlderReports) {
  Chain chain = running_network();
  State restarted = chain.context->state;
  restarted.epoch = {40};
  chain.context = std::make_shared<const Context>(chain.network, restarted);
  chain.close(body_of_living(chain, [](const std::string& /*id*/) { return false; }));
  EXPECT_EQ(chain.close().next.committee, restarted.committee);
  chain.close();
  EXPECT_NE(chain.close().next.committee, restarted.committee);
}

}  // namespace
}  // namespace version5_test
}  // namespace driftway::testing
