#include "log/aggregate_seal.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace aggregate_seal_test {
namespace {

struct AggregateSealTest : ::testing::Test {
  bool holds(const AggregateSeal& aggregate) const try {
    aggregate.check(chain.network->id, committee);
    return true;
  } catch (const Invalid&) {
    return false;
  }

  Chain chain{small_genesis(30, 7)};
  CommitteeKeys committee = chain.context->keys;
  Seal seal = chain.archive.load<Seal>(Table::kSeal, chain.close().statement.epoch).value();
};

TEST_F(AggregateSealTest, HoldsAndNoByteOfItCanChange) {
  const Bytes bytes = encode(AggregateSeal::of(seal, committee));
  EXPECT_TRUE(holds(decode<AggregateSeal>(bytes)));
  for (std::size_t byte = 0; byte < bytes.size(); ++byte) {
    Bytes altered = bytes;
    altered[byte] ^= 1U << (byte % 8);
    EXPECT_THROW(decode<AggregateSeal>(altered).check(chain.network->id, committee), Invalid) << byte;
  }
}

TEST_F(AggregateSealTest, NeedsEverySignatureOfAQuorum) {
  for (std::size_t place = 0; place < seal.certificate.signatures.size(); ++place) {
    Seal wrong = seal;
    wrong.certificate.signatures[place] =
        key_of(39).sign({chain.network->id, Purpose::kStatement, {}}, encode(seal.statement.hash()));
    EXPECT_FALSE(holds(AggregateSeal::of(wrong, committee)));
  }
  seal.certificate.seats = first_slots(seal.certificate.signatures.size() - 1);
  seal.certificate.signatures.pop_back();
  EXPECT_FALSE(holds(AggregateSeal::of(seal, committee)));
}

// A plain sum of the S would take this.
TEST_F(AggregateSealTest, ErrorsInTwoSignaturesDoNotCancel) {
  std::vector<Signature>& signatures = seal.certificate.signatures;
  std::swap_ranges(signatures[0].bytes.begin() + 32, signatures[0].bytes.end(), signatures[1].bytes.begin() + 32);
  EXPECT_FALSE(holds(AggregateSeal::of(seal, committee)));
}

TEST_F(AggregateSealTest, APartOfSmallOrderAddedToACommitmentIsAnotherSignature) {
  const std::array<std::uint8_t, 32> of_order_four{};
  std::uint8_t* const commitment = seal.certificate.signatures[0].bytes.data();
  ASSERT_EQ(crypto_core_ed25519_add(commitment, commitment, of_order_four.data()), 0);
  EXPECT_FALSE(holds(AggregateSeal::of(seal, committee)));
}

}  // namespace
}  // namespace aggregate_seal_test
}  // namespace driftway::testing
