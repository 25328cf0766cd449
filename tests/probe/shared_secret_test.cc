#include "probe/shared_secret.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include "tests/probe/plans.h"

namespace driftway {
namespace shared_secret_test {
namespace {

TEST(SharedSecret, IsTheSameAtBothEndsOnly) {
  EXPECT_EQ(shared_secret(key_of(1), key_of(2).public_key()).value(),
            shared_secret(key_of(2), key_of(1).public_key()).value());
  EXPECT_NE(shared_secret(key_of(1), key_of(2).public_key()), shared_secret(key_of(3), key_of(2).public_key()));
}

TEST(SharedSecret, IsNoneWithAKeyOfSmallOrder) {
  for (const std::string_view key : {"0100000000000000000000000000000000000000000000000000000000000000",
                                     "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                                     "0000000000000000000000000000000000000000000000000000000000000000",
                                     "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
                                     "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"}) {
    EXPECT_FALSE(shared_secret(key_of(1), from_hex<PublicKey>(key))) << key;
  }
}

TEST(SharedSecret, IsWhatLibsodiumAloneComputes) {
  for (std::uint32_t each = 0; each < 500; ++each) {
    const SecretKey mine = key_of(each);
    const PublicKey theirs = key_of(each + 1).public_key();
    const Bytes secret_key = encode(mine.seed(), mine.public_key());
    std::array<std::uint8_t, 32> scalar{};
    std::array<std::uint8_t, 32> their_point{};
    std::array<std::uint8_t, 32> point{};
    crypto_sign_ed25519_sk_to_curve25519(scalar.data(), secret_key.data());
    ASSERT_EQ(crypto_sign_ed25519_pk_to_curve25519(their_point.data(), theirs.bytes.data()), 0);
    ASSERT_EQ(crypto_scalarmult(point.data(), scalar.data(), their_point.data()), 0);
    const auto [lesser, greater] = std::minmax(mine.public_key(), theirs);
    ASSERT_EQ(shared_secret(mine, theirs), hash_of("shared-secret", point, lesser, greater));
  }
}

}  // namespace
}  // namespace shared_secret_test
}  // namespace driftway
