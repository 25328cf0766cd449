#include "log/restart.h"

#include <gtest/gtest.h>

#include "log/replay.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace restart_test {
namespace {

constexpr std::uint32_t kTerm = 24;

Electorate electorate_of_all(std::uint32_t relays) {
  Electorate electorate{{}, first_slots(relays), first_slots(relays)};
  for (std::uint32_t relay = 0; relay < relays; ++relay) electorate.keys.push_back(key_of(relay).public_key());
  return electorate;
}

struct RestartTest : ::testing::Test {
  Restart endorsed(const RestartRecord& which, std::uint32_t endorsers) const {
    std::vector<Signature> signatures;
    signatures.reserve(endorsers);
    for (std::uint32_t relay = 0; relay < endorsers; ++relay) {
      signatures.push_back(key_of(relay).sign(endorsement_scope(network, which), encode(which.hash())));
    }
    const Bitmap signers = first_slots(endorsers);
    return {which, signers, Aggregate::of(signatures, electorate.keys, signers, which.hash())};
  }
  void check(const Restart& restart) const { restart.check(network, kTerm, electorate, beacon); }

  NetworkId network = hash_of("network");
  Digest beacon = hash_of("beacon");
  Electorate electorate = electorate_of_all(20);
  RestartRecord record{{700}, hash_of("base"), {best_attempt(electorate, beacon, first_slots(12), {720})}};
};

TEST_F(RestartTest, TakesThreeFifthsAndNoByteOfItCanChange) {
  const Bytes bytes = encode(endorsed(record, 12));
  EXPECT_NO_THROW(check(decode<Restart>(bytes)));
  EXPECT_THROW(check(endorsed(record, 11)), Invalid);
  for (std::size_t byte = 0; byte < bytes.size(); ++byte) {
    Bytes altered = bytes;
    altered[byte] ^= 1U << (byte % 8);
    EXPECT_THROW(check(decode<Restart>(altered)), Invalid) << byte;
  }
}

TEST_F(RestartTest, EachOfManyEndorsementsCounts) {
  electorate = electorate_of_all(1000);
  record.attempts = {best_attempt(electorate, beacon, first_slots(600), {720})};
  Restart restart = endorsed(record, 600);
  EXPECT_NO_THROW(check(restart));
  electorate.keys[3] = key_of(1000).public_key();
  EXPECT_THROW(check(restart), Invalid);
}

TEST_F(RestartTest, EndorsersCannotMakeAMalformedRecordValid) {
  const std::vector<std::function<void(RestartRecord&)>> flaws{
      [](RestartRecord& each) { each.base = {718}; },
      [](RestartRecord& each) { each.base = {UINT32_MAX}; },
      [](RestartRecord& each) { each.attempts[0].first_epoch = {721}; },
      [](RestartRecord& each) { each.attempts[0].draw = kRestartDraws; },
      [](RestartRecord& each) { each.attempts[0].struck_out = first_slots(10); },
      [](RestartRecord& each) { each.attempts[0].struck_out.add(20); },
      [](RestartRecord& each) { each.attempts.push_back(each.attempts[0]); }};
  for (const auto& flaw : flaws) {
    RestartRecord flawed = record;
    flaw(flawed);
    EXPECT_THROW(check(endorsed(flawed, 20)), Invalid) << &flaw - flaws.data();
  }
  record.base = {717};
  EXPECT_NO_THROW(check(endorsed(record, 20)));
}

TEST_F(RestartTest, AnHonestProposerSeatsAQuorumOfTheLiving) {
  for (const std::uint32_t relays : {1, 2, 5, 20, 299, 400, 511, 573, 9000}) {
    electorate = {std::vector<PublicKey>(relays), first_slots(relays)};
    const Bitmap alive = first_slots((3 * relays + 4) / 5);
    const auto seated = seated_by(best_attempt(electorate, beacon, alive, {720}), electorate, beacon);
    EXPECT_EQ(seated.size(), std::min(256U, relays / 2 + 1));
    EXPECT_GE(std::ranges::count_if(seated, [&](std::uint32_t relay) { return alive.has(relay); }),
              Thresholds{seated.size()}.quorum())
        << relays;
  }
}

TEST_F(RestartTest, TheFirstEpochLeavesRoomForAnOrphanAndPassesEveryFloor) {
  EXPECT_EQ(least_first_epoch({718}, {}, kTerm), Epoch{720});
  EXPECT_EQ(least_first_epoch({719}, {}, kTerm), Epoch{744});
  EXPECT_EQ(least_first_epoch({701}, {720}, kTerm), Epoch{744});
}

std::vector<CommitteeKeys> checked(const Chain& chain, const RestartProof& proof, const CommitteeKeys& trusted) {
  return proof.check(chain.network->id, chain.network->genesis.term_epochs, std::array{committee_hash(trusted)});
}

// It has sealed so many epochs.
Chain chain_of(std::uint32_t epochs, RuleVersion first_rules = kNewestRules) {
  Genesis genesis = small_genesis(20, 7, first_rules);
  genesis.term_epochs = 3;
  Chain chain(genesis);
  while (chain.context->epoch().value < epochs) chain.close();
  return chain;
}

TEST(RestartProofTest, ProvesTheCommitteeThatTheNextStateHas) {
  Chain chain = chain_of(2);
  const CommitteeKeys old = chain.context->keys;
  const RestartProof proof = chain.restart(12);
  EXPECT_EQ(checked(chain, proof, old), std::vector(1, chain.context->keys));
  EXPECT_THROW(checked(chain, proof, chain.context->keys), Invalid);
  EXPECT_THROW(checked(chain_of(2), chain_of(2).restart(11), old), Invalid);

  RestartProof packed = chain_of(2).restart(11);
  packed.electorate->current = packed.electorate->former = first_slots(11);
  EXPECT_THROW(checked(chain, packed, old), Invalid);
  packed = proof;
  packed.state_bytes.back() ^= 1;
  EXPECT_THROW(checked(chain, packed, old), Invalid);
}

TEST(RestartProofTest, HoldsTheWholeOfTheFirstStateAfterASwitch) {
  Chain chain = chain_of(1, {4});
  CommitteeKeys last;
  while (!chain.context->takes_attendance()) {
    Body body = chain.body();
    for (Part& report : body[Section::kReports]) report = chain.report(report.slot, Microseconds{900}, {5});
    last = chain.context->keys;
    chain.close(body);
  }
  RestartProof proof = chain.restart();
  EXPECT_FALSE(proof.electorate);
  EXPECT_EQ(checked(chain, proof, last), std::vector(1, chain.context->keys));
  proof.state_bytes.back() ^= 1;
  EXPECT_THROW(checked(chain, proof, last), Invalid);
}

// From each place in a term, with an orphan beside each of two attempts.
TEST(RestartedLogTest, EveryBlockRecomputesFromGenesisAndHasItsCommitteeProven) {
  for (const std::uint32_t stalled : {2, 3, 4}) {
    Chain chain = chain_of(stalled);
    for (int attempt = 0; attempt < 2; ++attempt) {
      const std::shared_ptr<const Context> before = chain.context;
      chain.close();
      chain.context = before;
      chain.archive.commit(std::array{write_of(Table::kHead, {}, Head{chain.network->id, before->epoch()})});
      chain.restart();
    }
    for (int epoch = 0; epoch < 4; ++epoch) chain.close();
    std::size_t orphans = 0;
    for (Epoch epoch; epoch < chain.context->epoch(); epoch = epoch + 1) {
      const std::optional<Seal> seal = chain.archive.load<Seal>(Table::kSeal, epoch);
      if (!seal) continue;
      orphans += Gaps::of(chain.archive).may_be_orphan(epoch) ? 1 : 0;
      EXPECT_EQ(recompute(chain.network, chain.archive, epoch).statement, seal->statement) << epoch.value;
      EXPECT_NO_THROW(seal->check(chain.network->id, proven_committee(*chain.network, chain.archive, epoch).value()));
    }
    EXPECT_EQ(orphans, 2);
  }
}

TEST(GapsTest, TheLineGoesFromEachBaseToItsLastAttempt) {
  Gaps gaps;
  gaps.add({{100}, {}, {{{120}}}});
  gaps.add({{700}, {}, {{{720}}}});
  gaps.add({{700}, {}, {{{720}}, {{744}}}});
  ASSERT_EQ(gaps.all.size(), 2);
  EXPECT_EQ(gaps.after({700}), Epoch{744});
  EXPECT_EQ(gaps.before({744}), Epoch{700});
  EXPECT_EQ(gaps.back_from({121}, 3), Epoch{99});
  EXPECT_EQ(gaps.back_from({2}, 3), Epoch{0});
  for (Epoch epoch{699}; epoch < Epoch{746}; epoch = epoch + 1) {
    EXPECT_EQ(gaps.may_be_orphan(epoch), epoch == Epoch{701} || epoch == Epoch{720}) << epoch.value;
  }
}

TEST(GapsTest, ARecordMayBuildOnWhatWasTakenForAnOrphan) {
  Gaps gaps;
  gaps.add({{700}, {}, {{{720}}, {{744}}}});
  gaps.add({{720}, {}, {{{768}}}});
  EXPECT_EQ(gaps.after({700}), Epoch{720});
  EXPECT_EQ(gaps.after({720}), Epoch{768});
  EXPECT_EQ(gaps.all.front().proven_under, Epoch{744});
  gaps.add({{701}, {}, {{{792}}}});
  EXPECT_EQ(gaps.all.size(), 1);
  EXPECT_EQ(gaps.after({700}), Epoch{701});
}

}  // namespace
}  // namespace restart_test
}  // namespace driftway::testing
