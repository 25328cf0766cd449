#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "probe/shared_secret.h"
#include "tests/probe/exchange.h"

namespace driftway {
namespace prober_test {
namespace {

using enum ProbeEvent;

ProbePlan plan_of(std::uint32_t relay, std::uint32_t partner) {
  return plan_for({relay}, {partner}, kStart, Seconds{60}, made_up_endpoint);
}

struct Partners : testing::Test {
  TestNode asker{plan_of(1, 2)};
  TestNode answerer{plan_of(2, 1)};
  FineTime now = kStart;
  OutgoingProbe question = asker.first_question(now);
  FineTime later = now + Milliseconds{10};
  ProbeKey key = probe_key(shared_secret(key_of(1), key_of(2).public_key()).value(), hash_of("test-network"), Epoch{7});
};

TEST(Packet, HasTheDocumentedBytes) {
  const Probe probe{.kind = Probe::kAnswer,
                    .epoch = {7},
                    .asker = {1},
                    .answerer = {258},
                    .serial = 3,
                    .nonce = from_hex<Nonce>("101112131415161718191a1b1c1d1e1f")};
  EXPECT_EQ(to_hex(seal(probe, from_hex<ProbeKey>("000102030405060708090a0b0c0d0e0f"))),
            "020107000000010000000201000003000000101112131415161718191a1b1c1d1e1f"
            "28579100cfa09474b2e55df50f58b718");
}

TEST_F(Partners, TheAnswerGoesToTheRostersAddressAndCounts) {
  EXPECT_EQ(question.to, made_up_endpoint(2));
  const OutgoingProbe answer = answerer.prober.receive(question.bytes, kIpv4, now).value();
  EXPECT_EQ(answer.to, made_up_endpoint(1));
  EXPECT_FALSE(asker.prober.receive(answer.bytes, kIpv4, later));
  EXPECT_EQ(asker.counts.of(kQuestionAnswered), 1);
}

TEST_F(Partners, NoBitOfEitherPacketCanBeChanged) {
  const OutgoingProbe answer = TestNode(plan_of(2, 1)).prober.receive(question.bytes, kIpv4, now).value();
  for (std::size_t bit = 0; bit < 8 * kProbeBytes; ++bit) {
    const auto flipped = [&](ProbeBytes bytes) {
      bytes[bit / 8] ^= 1 << bit % 8;
      return bytes;
    };
    EXPECT_FALSE(answerer.prober.receive(flipped(question.bytes), kIpv4, now)) << bit;
    EXPECT_FALSE(asker.prober.receive(flipped(answer.bytes), kIpv4, later)) << bit;
  }
  EXPECT_EQ(asker.counts.of(kQuestionAnswered), 0);
  EXPECT_TRUE(answerer.prober.receive(question.bytes, kIpv4, now));
}

TEST_F(Partners, AMirrorCannotAnswer) {
  EXPECT_FALSE(asker.prober.receive(question.bytes, kIpv4, later));
  Probe turned = *peek(question.bytes);
  std::swap(turned.asker, turned.answerer);
  ProbeBytes packet = question.bytes;
  std::ranges::copy(encode(turned), packet.begin());
  EXPECT_FALSE(asker.prober.receive(packet, kIpv4, later));
  EXPECT_EQ(asker.counts.of(kQuestionAnswered), 0);
}

TEST_F(Partners, TheKeyHolderCannotAnswerBeforeItSeesTheNonce) {
  Probe guess = *peek(question.bytes);
  guess.kind = Probe::kAnswer;
  guess.nonce.bytes.back() ^= 1;
  asker.prober.receive(seal(guess, key), kIpv4, later);
  EXPECT_EQ(asker.counts.of(kQuestionAnswered), 0);
  asker.prober.receive(answerer.prober.receive(question.bytes, kIpv4, now).value().bytes, kIpv4, later);
  EXPECT_EQ(asker.counts.of(kQuestionAnswered), 1);
}

TEST_F(Partners, OnePartnerCannotAnswerForAnother) {
  TestNode both(plan_for({1}, {2, 3}, kStart, Seconds{60}, made_up_endpoint));
  now = kStart;
  Probe stolen = *peek(both.first_question(now).bytes);
  stolen.kind = Probe::kAnswer;
  stolen.answerer = {5 - stolen.answerer.value};
  key = probe_key(shared_secret(key_of(stolen.answerer.value), key_of(1).public_key()).value(), hash_of("test-network"),
                  Epoch{7});
  both.prober.receive(seal(stolen, key), kIpv4, now + Milliseconds{1});
  EXPECT_EQ(both.counts.of(kForged), 0);
  EXPECT_EQ(both.counts.of(kQuestionAnswered), 0);
}

TEST_F(Partners, AQuestionIsNoGoodOnAnotherNetworkOrInAnotherEpoch) {
  ProbePlan elsewhere = plan_of(2, 1);
  elsewhere.network = hash_of("other-network");
  EXPECT_FALSE(TestNode(elsewhere).prober.receive(question.bytes, kIpv4, now));

  ProbePlan next = plan_of(2, 1);
  next.epoch = Epoch{8};
  Probe moved = *peek(question.bytes);
  moved.epoch = next.epoch;
  EXPECT_FALSE(TestNode(next).prober.receive(question.bytes, kIpv4, now));
  EXPECT_FALSE(TestNode(next).prober.receive(seal(moved, key), kIpv4, now));
}

TEST_F(Partners, ReplaysGetNothingAndSpendNothing) {
  const OutgoingProbe answer = answerer.prober.receive(question.bytes, kIpv4, now).value();
  for (std::size_t replay = 0; replay < 10 * kAllowance; ++replay) {
    ASSERT_FALSE(answerer.prober.receive(question.bytes, kIpv4, now));
    asker.prober.receive(answer.bytes, kIpv4, later);
  }
  EXPECT_EQ(answerer.counts.of(kReplayed), 10 * kAllowance);
  EXPECT_EQ(asker.counts.of(kQuestionAnswered), 1);
  EXPECT_TRUE(answerer.prober.receive(asker.first_question(now).bytes, kIpv4, now));
}

TEST_F(Partners, APartnerThatStartsAgainIsAnsweredUpToItsAllowance) {
  for (std::uint32_t start = 0; start <= kAllowance; ++start) {
    TestNode again(plan_of(1, 2), now = kStart, {}, start);
    EXPECT_EQ(answerer.prober.receive(again.first_question(now).bytes, kIpv4, now).has_value(), start < kAllowance);
  }
  EXPECT_EQ(answerer.counts.of(kOverAllowance), 1);
}

TEST_F(Partners, APartnerThatHasUsedUpItsAllowanceIsAnsweredAgainLaterInTheEpoch) {
  std::uint32_t start = 0;
  const auto answers_after = [&](Seconds wait) {
    std::size_t answers = 0;
    for (std::size_t asked = 0; asked <= kMostAnswers; ++asked) {
      TestNode again(plan_of(1, 2), now = kStart, {}, start++);
      answers += answerer.prober.receive(again.first_question(now).bytes, kIpv4, kStart + wait).has_value() ? 1 : 0;
    }
    return answers;
  };
  EXPECT_EQ(answers_after({}), 128);
  EXPECT_EQ(answers_after(std::chrono::minutes{50}), 300);
  EXPECT_EQ(answers_after(std::chrono::days{1}), kMostAnswers - 428);
}

TEST_F(Partners, AnAnswerStampedBeforeItsQuestionIsVoid) {
  asker.prober.receive(answerer.prober.receive(question.bytes, kIpv4, now).value().bytes, kIpv4, now - Seconds{1});
  EXPECT_EQ(asker.counts.of(kQuestionAnswered), 0);
  EXPECT_EQ(asker.counts.of(kQuestionVoided), 1);
}

RC_GTEST_FIXTURE_PROP(Partners, JunkIsCountedAndNeverAnswered, (Bytes junk, bool right_size, std::uint8_t kept)) {
  if (right_size) junk.resize(kProbeBytes);
  std::copy_n(question.bytes.begin(), std::min<std::size_t>(junk.size(), kept % 40), junk.begin());
  answerer.prober.expect(junk);
  RC_ASSERT(!answerer.prober.receive(junk, kIpv4, now));
  RC_ASSERT(answerer.counts.of(kMalformed) + answerer.counts.of(kStranger) + answerer.counts.of(kForged) == 1U);
}

TEST_F(Partners, AQuestionOverAFamilyThatThePairDoesNotShareIsDropped) {
  EXPECT_FALSE(answerer.prober.receive(question.bytes, kIpv6, now));
  EXPECT_TRUE(answerer.prober.receive(question.bytes, kIpv4, now));
}

TEST(Pairs, LeaveOutRelaysThatAreNotHostedAndNoPartner) {
  ProbePlan plan = plan_for({1, 2}, {3, 4}, kStart, Seconds{60}, made_up_endpoint);
  plan.tasks[1].partners[0].key = {};
  const std::vector<ProbePair> pairs = pairs_of(plan, std::vector{key_of(9), key_of(2)});
  ASSERT_EQ(pairs.size(), 2);
  EXPECT_EQ(std::tuple(pairs[1].host, pairs[1].task, pairs[1].partner), std::tuple(1, 1, 1));
}

TEST(Pairs, RememberSecretsButTakeEachEpochsOwnKeys) {
  const std::vector hosts{key_of(1), key_of(2)};
  Pairer pairer(hosts);
  const ProbePlan first = plan_for({1, 2}, {3, 4}, kStart, Seconds{60}, made_up_endpoint);
  for (const ProbePair& pair : pairer.keyless_pairs_of(first)) pairer.key_for(pair, first.network, first.epoch);
  ProbePlan next = plan_for({2, 1}, {5, 4}, kStart, Seconds{60}, made_up_endpoint);
  next.epoch = next.epoch + 1;
  for (const ProbePair& pair : pairs_of(next, hosts))
    EXPECT_EQ(pairer.key_for(pair, next.network, next.epoch), pair.key);
  EXPECT_EQ(pairer.remembered(), 6);
}

TEST(Pairs, APartnerIsAnsweredBeforeTheOthersHaveKeys) {
  const ProbePlan plan = plan_for({1}, relays_from(2, 80), kStart, {}, made_up_endpoint);
  Pairer pairer(std::vector{key_of(1)});
  ProbeCounts counts;
  Prober answerer(plan, pairer.keyless_pairs_of(plan), {}, kStart, {}, counts, &pairer);
  TestNode asker(plan_for({2}, {1}, kStart, Seconds{60}, made_up_endpoint));
  FineTime now = kStart;
  const ProbeBytes question = asker.first_question(now).bytes;
  EXPECT_FALSE(answerer.receive(seal(*peek(question), {}), kIpv4, now));
  asker.prober.receive(answerer.receive(question, kIpv4, now).value().bytes, kIpv4, now + Milliseconds{1});
  EXPECT_EQ(asker.counts.of(ProbeEvent::kQuestionAnswered), 1);
  EXPECT_EQ(pairer.remembered(), 1);
}

TEST(Pairs, RememberOnlySoMany) {
  ProbePlan plan = plan_for({1}, {2}, kStart, Seconds{60}, made_up_endpoint);
  for (std::uint32_t each = 0; each < Pairer::kMostRemembered; ++each) {
    plan.tasks[0].partners.push_back(
        {.key = {hash_of("test-junk", each).bytes}, .endpoints = {made_up_endpoint(each)}});
  }
  Pairer pairer(std::vector{key_of(1)});
  for (const ProbePair& pair : pairer.keyless_pairs_of(plan)) pairer.key_for(pair, plan.network, plan.epoch);
  EXPECT_LE(pairer.remembered(), Pairer::kMostRemembered);
}

}  // namespace
}  // namespace prober_test
}  // namespace driftway
