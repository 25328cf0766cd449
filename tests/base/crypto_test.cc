#include <gtest/gtest.h>

#include "base/merkle.h"
#include "base/random.h"
#include "base/signing.h"
#include "base/signing_vectors.h"
#include "lab/wire/odd_key.h"

namespace driftway {
namespace crypto_test {
namespace {

TEST(Signature, HoldsOnlyForItsNetworkPurposeAndEpoch) {
  const SecretKey key(KeySeed{{1}});
  const Scope scope{hash_of("network", 1), Purpose::kReport, {7}};
  const auto message = Signed<std::string>::by(key, scope, "hello");
  EXPECT_TRUE(message.is_by(key.public_key(), scope));
  EXPECT_FALSE(message.is_by(SecretKey(KeySeed{{2}}).public_key(), scope));
  EXPECT_FALSE(message.is_by(key.public_key(), {hash_of("network", 2), scope.purpose, scope.epoch}));
  EXPECT_FALSE(message.is_by(key.public_key(), {scope.network, Purpose::kList, scope.epoch}));
  EXPECT_FALSE(message.is_by(key.public_key(), {scope.network, scope.purpose, {8}}));
}

TEST(Signature, FollowsThePinnedRule) {
  for (const SigningVector& vector : kSigningVectors) {
    const ByteView message = bytes_of(kSigningVectorMessage);
    const int refused = crypto_sign_verify_detached(from_hex(vector.signature).data(), message.data(), message.size(),
                                                    from_hex(vector.key).data());
    EXPECT_EQ(refused == 0, vector.valid) << vector.name;
  }
}

TEST(PublicKey, HasPrimeOrderOnlyWithoutTorsion) {
  for (std::uint8_t seed = 0; seed < 16; ++seed) {
    const PublicKey key = SecretKey(KeySeed{{seed}}).public_key();
    for (int eighths = 0; eighths <= 8; ++eighths) {
      EXPECT_EQ(has_prime_order(with_torsion(key, eighths)), eighths % 8 == 0) << eighths;
    }
  }
  const PublicKey identity{{1}};
  for (int eighths = 0; eighths < 8; ++eighths) EXPECT_FALSE(has_prime_order(with_torsion(identity, eighths)));
  EXPECT_FALSE(has_prime_order(PublicKey{{2}})) << "not on the curve";
}

TEST(Merkle, APathProvesOneLeafAtOnePlace) {
  for (std::size_t size = 1; size <= 17; ++size) {
    std::vector<Digest> leaves(size);
    for (std::size_t index = 0; index < size; ++index) leaves[index] = hash_of("leaf", index);
    const MerkleTree tree(leaves);
    for (std::size_t index = 0; index < size; ++index) {
      for (std::size_t claimed = 0; claimed < size; ++claimed) {
        EXPECT_EQ(merkle_root(leaves[index], claimed, size, tree.path(index)) == tree.root(), claimed == index);
      }
    }
    EXPECT_THROW(merkle_root(leaves[0], size, size, tree.path(0)), Invalid);
    EXPECT_THROW(merkle_root(leaves[0], 0, 2 * size, tree.path(0)), Invalid);
  }
}

TEST(Random, RepeatsBySeedAndLabelAndShufflesEvenly) {
  EXPECT_EQ(Random({}, "a").digest(), Random({}, "a").digest());
  EXPECT_NE(Random({}, "a").digest(), Random({}, "b").digest());
  Random random({}, "shuffle");
  std::array<int, 4> came_first{};
  for (int draw = 0; draw < 40'000; ++draw) ++came_first[random.permutation(4)[0]];
  for (const int times : came_first) EXPECT_NEAR(times, 10'000, 400);
}

}  // namespace
}  // namespace crypto_test
}  // namespace driftway
