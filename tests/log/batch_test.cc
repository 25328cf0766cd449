#include "log/batch.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include "beacon/group.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace batch_test {
namespace {

using ristretto::Encoding;
using ristretto::Scalar;

// Relay 0's report, signed with a commitment of the caller's choosing: [nonce]B + `extra`.
Part report_signed_with(const Chain& chain, std::uint64_t nonce, const Encoding& extra) {
  Part part = chain.report(0);
  std::array<std::uint8_t, 64> hashed{};
  crypto_hash_sha512(hashed.data(), key_of(0).seed().bytes.data(), sizeof(KeySeed));
  hashed[0] &= 0xf8U;
  hashed[31] = (hashed[31] & 0x7fU) | 0x40U;
  Encoding commitment = extra;
  if (nonce != 0) {
    EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(commitment.data(), Scalar(nonce).encode().data()), 0);
    EXPECT_EQ(crypto_core_ed25519_add(commitment.data(), commitment.data(), extra.data()), 0);
  }
  part.bytes.resize(part.bytes.size() - sizeof(Signature));
  const auto challenge =
      challenge_of(key_of(0).public_key(), chain.context->scope(Purpose::kReport), part.bytes, commitment);
  const Scalar response = Scalar(nonce) + Scalar::reduce(challenge) * Scalar::reduce(ByteView(hashed).first(32));
  std::ranges::copy(encode(commitment, response.encode()), std::back_inserter(part.bytes));
  return part;
}

constexpr Encoding kIdentity{1};
constexpr Encoding kOfOrderFour{};

// Fails the test unless the answer is the same alone and among others.
bool is_valid(const Chain& chain, const Part& report) {
  const auto passes = [](const auto& check) {
    try {
      check();
      return true;
    } catch (const Invalid&) {
      return false;
    }
  };
  const Part before = chain.report(1);
  const Part after = chain.report(2);
  const bool alone = passes([&] { check_part(*chain.context, Section::kReports, report); });
  EXPECT_EQ(passes([&] { check_reports(*chain.context, {before, report, after}, {}); }), alone);
  return alone;
}

Chain taking_reports(RuleVersion version, std::uint32_t relays = 4) {
  Chain chain(small_genesis(relays, 4, version));
  chain.close();
  return chain;
}

TEST(Batch, APartOfSmallOrderInACommitmentIsValidFromVersion5OnHoweverReportsAreGrouped) {
  for (const RuleVersion version : {RuleVersion{4}, RuleVersion{5}}) {
    const Chain chain = taking_reports(version);
    EXPECT_TRUE(is_valid(chain, report_signed_with(chain, 7, kIdentity)));
    EXPECT_EQ(is_valid(chain, report_signed_with(chain, 7, kOfOrderFour)), version == RuleVersion{5});
  }
}

TEST(Batch, RefusesACommitmentOfSmallOrderInAnyEncoding) {
  const Chain chain = taking_reports({5});
  Encoding identity_plus_prime{};
  identity_plus_prime.fill(0xff);
  identity_plus_prime.front() = 0xee;
  identity_plus_prime.back() = 0x7f;
  for (const Encoding& small : {kIdentity, kOfOrderFour, identity_plus_prime})
    EXPECT_FALSE(is_valid(chain, report_signed_with(chain, 0, small)));
}

TEST(Batch, RefusesAnyAlteredByteAndAScalarThatIsNotReduced) {
  const Chain chain = taking_reports({5});
  const Part sound = chain.report(0);
  for (std::size_t byte = 0; byte < sound.bytes.size(); ++byte) {
    Part altered = sound;
    altered.bytes[byte] ^= 1U << (byte % 8);
    EXPECT_FALSE(is_valid(chain, altered)) << byte;
  }
  Encoding order = (-Scalar(1)).encode();
  sodium_increment(order.data(), order.size());
  Part unreduced = sound;
  sodium_add(&*(unreduced.bytes.end() - sizeof(Encoding)), order.data(), order.size());
  EXPECT_FALSE(is_valid(chain, unreduced));
}

// A plain sum would take these.
TEST(Batch, ErrorsInTwoSignaturesDoNotCancel) {
  const Chain chain = taking_reports({5});
  Part first = chain.report(0);
  Part second = chain.report(1);
  std::swap_ranges(first.bytes.end() - sizeof(Encoding), first.bytes.end(), second.bytes.end() - sizeof(Encoding));
  EXPECT_THROW(check_reports(*chain.context, {first, second, chain.report(2)}, {}), Invalid);
}

TEST(Batch, ABlockIsRefusedForItsLastReport) {
  const Chain chain = taking_reports({5}, 130);
  Body body = chain.body();
  check_block(*chain.context, make_block(*chain.context, body));
  body[Section::kReports].back().bytes.end()[-20] ^= 1U;
  EXPECT_THROW(check_block(*chain.context, make_block(*chain.context, body)), Invalid);
}

}  // namespace
}  // namespace batch_test
}  // namespace driftway::testing
