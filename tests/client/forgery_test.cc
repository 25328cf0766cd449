// Each forgery here is sound in all but one respect, so that only one check stands between it and the client.
#include <gmock/gmock.h>

#include "client/past_verdict.h"
#include "client/system/vouching.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace forgery_test {
namespace {

using ::testing::HasSubstr;

auto is_refused_as(const char* cause) { return ::testing::ThrowsMessage<Error>(HasSubstr(cause)); }

// Terms of two epochs, and epochs 0 to 5 sealed.
class Forgery : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int epoch = 0; epoch < 6; ++epoch) chain.close();
  }
  Seal seal_of(Epoch epoch) const { return chain.archive.load<Seal>(Table::kSeal, epoch).value(); }

  std::optional<Verdict> past_verdict_of_4(const Seal& seal, const Verdict& verdict) const {
    Mirror mirror(chain, {4});
    mirror.verdict = encode(verdict);
    auto trusted = client::Checkpoint::of(*chain.network);
    return client::past_verdict(
        trusted, {4}, [&](const std::string& path) { return path.ends_with("/seal") ? encode(seal) : mirror(path); },
        now);
  }

  Chain chain{small_genesis(30, 4)};
  client::Client client = client::Client::open(encode(chain.network->genesis));
  WallTime now = chain.network->genesis.first_close + std::chrono::hours{5};
};

TEST_F(Forgery, OfAHandoverGainsNothingFromTheStatementThatIsHeld) {
  client.refresh(Mirror(chain, {3}), now);
  Handover forged{seal_of({3}), {key_of(39).public_key()}};
  forged.seal.statement.next_committee = committee_hash(forged.successor);
  client::Checkpoint checkpoint = client.checkpoint();
  EXPECT_THAT([&] { checkpoint.follow({&forged, 1}, {4}, client.statement()); }, is_refused_as("wrong signature"));
}

TEST_F(Forgery, OfAWholeBundleGainsNothingFromATrueUpdateBeforeIt) {
  client.refresh(Mirror(chain, {1}), now);
  Mirror liar = Mirror(chain, {5}).with_only_bundles();
  auto table = decode<Verdict>(liar.bundle.unpack({}));
  ++table.findings.back().margin;
  liar.bundle.seal.statement.table = verdict_hash(encode(table));
  liar.bundle = client::Bundle::pack(liar.bundle.seal, table);
  EXPECT_THAT([&] { client.refresh(liar, now); }, is_refused_as("wrong signature"));
}

TEST_F(Forgery, OfAWholeTableGainsNothingFromATrueRefreshFileBeforeIt) {
  client.refresh(Mirror(chain, {1}), now);
  Mirror liar(chain, {5});
  liar.refresh_files.at("7").oldest_base = {4};
  liar.refresh_files.at("new").seal.statement.valid_until += std::chrono::hours{1};
  EXPECT_THAT([&] { client.refresh(liar, now); }, is_refused_as("wrong signature"));
}

TEST_F(Forgery, OfTheCurrentCommitteeWithLeakedKeysIsExposedByOneHonestNode) {
  Chain leaked(chain.network->genesis);
  for (int epoch = 0; epoch < 3; ++epoch) leaked.close();
  const Mirror honest(chain, {5});
  Mirror liar = honest;
  auto& [last_seal, successor] = liar.handovers.at(1);
  successor = {key_of(39).public_key()};
  last_seal.statement.next_committee = committee_hash(successor);
  last_seal.certificate = leaked.certify(Purpose::kStatement, last_seal.statement.hash());
  const Statement latest = seal_of({5}).statement;
  const Signature own = key_of(39).sign({chain.network->id, Purpose::kStatement, {5}}, encode(latest.hash()));
  liar.bundle.seal = AggregateSeal::of({latest, {first_slots(1), {own}}}, successor);

  client::BlockingTransport web(
      [&](const std::string& node, const std::string& path) { return (node.contains("liar") ? liar : honest)(path); });
  const auto renew = [&](const std::vector<Url>& nodes) {
    client::renewed(client.checkpoint(), nodes, web, Egress::of_environment(), now);
  };
  EXPECT_NO_THROW(renew({"https://liar.test"}));
  EXPECT_THAT([&] { renew({"https://liar.test", "https://a.test"}); }, is_refused_as("different committees"));
}

TEST_F(Forgery, OfAPastVerdictIsRefused) {
  const auto verdict_of = [&](Epoch epoch) { return chain.archive.load<Verdict>(Table::kVerdict, epoch).value(); };
  Seal seal = seal_of({4});
  Verdict verdict = verdict_of({4});
  const auto take = [&] { return past_verdict_of_4(seal, verdict); };
  EXPECT_EQ(encode(take().value()), encode(verdict));
  EXPECT_THAT([&] { past_verdict_of_4(seal_of({5}), verdict_of({5})); }, is_refused_as("another epoch"));
  ++verdict.findings.back().margin;
  EXPECT_THAT(take, is_refused_as("not the one that was sealed"));
  seal.statement.verdict = verdict_hash(encode(verdict));
  EXPECT_THAT(take, is_refused_as("wrong signature"));
  now += std::chrono::days{31};
  EXPECT_THAT(take, is_refused_as("over 30 days old"));
}

}  // namespace
}  // namespace forgery_test
}  // namespace driftway::testing
