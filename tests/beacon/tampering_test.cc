// What the verify functions must refuse: changed bytes, replays, and messages from members who cheat.
#include <gtest/gtest.h>

#include "beacon/key_proof.h"
#include "beacon/polynomial.h"
#include "beacon/sharing_secret.h"
#include "tests/beacon/committee.h"
#include "tests/beacon/encodings.h"

namespace driftway {
namespace tampering_test {
namespace {

using ristretto::Element;
using ristretto::Encoding;
using ristretto::Scalar;

Element element(const auto& point) { return Element::decode(point.bytes); }

// Each value that differs from `value` in one bit of its encoding.
template <typename T>
std::vector<T> one_bit_off(const T& value) {
  std::vector<T> changed;
  const Bytes original = encode(value);
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    Bytes bytes = original;
    bytes[bit / 8] ^= 1 << (bit % 8);
    try {
      changed.push_back(decode<T>(bytes));
    } catch (const Invalid&) {
      continue;  // The bit was in a length.
    }
  }
  EXPECT_GE(changed.size(), 8 * (original.size() - 1));
  return changed;
}

// The same proof with the group's order added to its challenge, and to its response.
template <typename Proof>
std::array<Proof, 2> unreduced(const Proof& proof) {
  std::array changed{proof, proof};
  for (std::size_t half = 0; half < changed.size(); ++half) {
    sodium_add(&changed[half].bytes[half * kGroupOrder.size()], kGroupOrder.data(), kGroupOrder.size());
  }
  return changed;
}

// A dealing of any points at all, with the proof that a dealer who knows `secret` can make for it.
Dealing with_proof(const Sharing& sharing, Seat dealer, const EncryptedShares& encrypted, const Scalar& secret) {
  ristretto::KeyStatement statement{
      .binding = hash_of("beacon-dealing", hash_of("beacon-sharing", kSchemeVersion, sharing), dealer, encrypted)};
  Random random(statement.binding, "scalar");
  statement.weights = ristretto::check_weights(sharing.recipients.size(), sharing.threshold, Scalar::draw(random));
  for (const SharingKey& recipient : sharing.recipients) statement.bases.push_back(element(recipient));
  return {encrypted, {ristretto::prove(statement, secret)}};
}

EncryptedShares encrypt(const Sharing& sharing, const std::vector<Scalar>& values, const Scalar& secret) {
  EncryptedShares encrypted{.dealer_key = {Element::generator_times(secret).encode()}};
  for (std::size_t seat = 0; seat < values.size(); ++seat) {
    const Element mask = element(sharing.recipients[seat]) * secret;
    encrypted.shares.push_back({(Element::generator_times(values[seat]) + mask).encode()});
  }
  return encrypted;
}

class Tampering : public testing::TestWithParam<std::uint32_t> {
 protected:
  bool accepts(const Dealing& other) const { return verify_dealing(sharing, {0}, other); }
  bool accepts(const Opening& other) const { return verify_opening(sharing, sum, {0}, other); }
  bool accepts_proved(const EncryptedShares& encrypted, const Scalar& secret) const {
    return accepts(with_proof(sharing, {0}, encrypted, secret));
  }
  void SetUp() override { ASSERT_TRUE(accepts(dealing) && accepts(opening)); }

  const std::uint32_t seats = GetParam();
  const TestCommittee committee{seats};
  const Sharing& sharing = committee.sharing;
  const Dealing dealing = committee.dealing(0);
  const EncryptedShares sum = sum_dealings(committee.dealings(sharing.threshold));
  const Opening opening = committee.opening(sum, 0);
  Random random{Digest{}, "test"};
  const Scalar dealer_secret = Scalar::draw(random);
};
INSTANTIATE_TEST_SUITE_P(Seats, Tampering, testing::Values(1, 2, 3, 4, 7), testing::PrintToStringParamName());

TEST_P(Tampering, EveryBitOfAMessageMatters) {
  for (const Dealing& changed : one_bit_off(dealing)) EXPECT_FALSE(accepts(changed));
  for (const Opening& changed : one_bit_off(opening)) EXPECT_FALSE(accepts(changed));
  for (const EncryptedShares& changed : one_bit_off(sum)) EXPECT_FALSE(verify_opening(sharing, changed, {0}, opening));
}

TEST_P(Tampering, NothingReplaysInAnotherNetworkEpochOrCommittee) {
  std::vector<Sharing> others = one_bit_off(sharing);
  others.emplace_back(sharing).recipients.pop_back();
  others.emplace_back(sharing).recipients.push_back(sharing.recipients.front());
  others.emplace_back(sharing).recipients.clear();
  if (seats > 1) std::ranges::reverse(others.emplace_back(sharing).recipients);
  for (const Sharing& other : others) {
    EXPECT_FALSE(verify_dealing(other, {0}, dealing));
    EXPECT_FALSE(verify_opening(other, sum, {0}, opening));
  }
}

TEST_P(Tampering, NothingReplaysFromAnotherSeat) {
  for (const std::uint32_t seat : {1U, seats, 1U << 31, ~0U}) {
    EXPECT_FALSE(verify_dealing(sharing, {seat}, dealing));
    EXPECT_FALSE(verify_opening(sharing, sum, {seat}, opening));
  }
}

TEST_P(Tampering, WrongLengthsAreRefused) {
  for (const std::size_t length : {0U, seats - 1, seats + 1, 5000U}) {
    EncryptedShares encrypted = encrypt(sharing, std::vector<Scalar>(seats), dealer_secret);
    encrypted.shares.resize(length);
    EXPECT_FALSE(accepts_proved(encrypted, dealer_secret));
    EXPECT_FALSE(verify_opening(sharing, encrypted, {0}, opening));
  }
}

TEST_P(Tampering, UnreducedAndZeroProofsAreRefused) {
  for (const EqualityProof& proof : unreduced(dealing.proof)) EXPECT_FALSE(accepts(Dealing{dealing.encrypted, proof}));
  for (const EqualityProof& proof : unreduced(opening.proof)) EXPECT_FALSE(accepts(Opening{opening.share, proof}));
  EXPECT_FALSE(accepts(Dealing{dealing.encrypted, {}}));
  EXPECT_FALSE(accepts(Opening{opening.share, {}}));
}

TEST_P(Tampering, BadEncodingsAreRefusedEvenUnderAProof) {
  const EncryptedShares honest = encrypt(sharing, std::vector<Scalar>(seats), dealer_secret);
  for (const Encoding& bad : bad_encodings_near(honest.shares.back().bytes)) {
    EncryptedShares encrypted = honest;
    encrypted.shares.back() = {bad};
    EXPECT_FALSE(accepts_proved(encrypted, dealer_secret));
    EXPECT_THROW(sum_dealings(std::vector<Dealing>{{encrypted, {}}}), Invalid);
  }
  for (const Encoding& bad : bad_encodings_near(honest.dealer_key.bytes)) {
    EXPECT_FALSE(accepts_proved({{bad}, honest.shares}, dealer_secret));
  }
  for (const Encoding& bad : bad_encodings_near(opening.share.bytes))
    EXPECT_FALSE(accepts(Opening{{bad}, opening.proof}));
}

TEST_P(Tampering, ADealerCannotShareAPolynomialOfHigherDegree) {
  for (std::uint32_t terms = 1; terms <= seats; ++terms) {
    const EncryptedShares encrypted = encrypt(sharing, ristretto::random_shares(seats, terms, random), dealer_secret);
    EXPECT_EQ(accepts_proved(encrypted, dealer_secret), terms <= sharing.threshold) << terms;
  }
}

TEST_P(Tampering, ADealerCannotSpoilAnySetOfShares) {
  const std::vector<Scalar> honest = ristretto::random_shares(seats, sharing.threshold, random);
  const std::uint32_t everyone = (1U << seats) - 1;
  for (std::uint32_t victims = 0; victims <= everyone; ++victims) {
    std::vector<Scalar> values = honest;
    for (std::uint32_t seat = 0; seat < seats; ++seat) values[seat] = values[seat] + Scalar((victims >> seat) % 2);
    // Adding one to every share is just another secret.
    EXPECT_EQ(accepts_proved(encrypt(sharing, values, dealer_secret), dealer_secret),
              victims == 0 || victims == everyone);
  }
}

// Its shares are a true sharing, and its sum with the honest dealing has a secret that the cheat chose.
TEST_P(Tampering, ADealerCannotCancelAnotherDealing) {
  EncryptedShares rogue = encrypt(sharing, ristretto::random_shares(seats, sharing.threshold, random), dealer_secret);
  ASSERT_TRUE(accepts_proved(rogue, dealer_secret));
  for (std::uint32_t seat = 0; seat < seats; ++seat) {
    rogue.shares[seat] = {(element(rogue.shares[seat]) - element(dealing.encrypted.shares[seat])).encode()};
  }
  rogue.dealer_key = {(element(rogue.dealer_key) - element(dealing.encrypted.dealer_key)).encode()};
  EXPECT_FALSE(accepts_proved(rogue, dealer_secret));
  EXPECT_FALSE(accepts(Dealing{rogue, dealing.proof}));
}

TEST_P(Tampering, AMemberCannotProveAnotherShare) {
  const auto proved = [&](const Element& share) {
    const Digest of_sum = hash_of("beacon-sum", hash_of("beacon-sharing", kSchemeVersion, sharing), Seat{0}, sum);
    const ristretto::KeyStatement statement{.binding = hash_of("beacon-opening", of_sum, share.encode()),
                                            .weights = {Scalar(1)},
                                            .bases = {element(sum.dealer_key)}};
    return Opening{{share.encode()}, {ristretto::prove(statement, sharing_secret_of(committee.keys[0]))}};
  };
  EXPECT_TRUE(accepts(proved(element(opening.share))));
  for (const Element& share : {Element(), element(sum.shares[0]), element(opening.share) + Element::generator()}) {
    EXPECT_FALSE(accepts(proved(share)));
  }
}

TEST_P(Tampering, TheIdentityIsNoDealerKey) {
  EXPECT_FALSE(accepts_proved(encrypt(sharing, std::vector(seats, Scalar(1)), Scalar()), Scalar()));
}

// Two colluders can deal so that the summed key, shares and secret are all the identity. That must not stall anyone.
TEST_P(Tampering, TheIdentityIsAnOrdinaryValueElsewhere) {
  std::vector<Dealing> dealings;
  for (const Scalar& secret : {dealer_secret, -dealer_secret}) {
    dealings.push_back(with_proof(sharing, {0}, encrypt(sharing, std::vector<Scalar>(seats), secret), secret));
    EXPECT_TRUE(accepts(dealings.back()));
  }
  const EncryptedShares nothing = sum_dealings(dealings);
  ASSERT_EQ(encode(nothing), encode(EncodedPoint{}, std::vector<EncodedPoint>(seats)));
  const auto openings = committee.openings(nothing, 0, seats);
  for (const auto& [seat, each] : openings) EXPECT_TRUE(verify_opening(sharing, nothing, seat, each));
  EXPECT_EQ(reveal_beacon(sharing, openings),
            hash_of("beacon", hash_of("beacon-sharing", kSchemeVersion, sharing), EncodedPoint{}));
}

TEST(Possession, HoldsOnlyForItsHolderAndKey) {
  const TestCommittee committee(2);
  const PublicKey& holder = committee.keys[0].public_key();
  const SharingKey& key = committee.sharing.recipients[0];
  const PossessionProof proof = prove_possession(committee.keys[0]);
  ASSERT_TRUE(verify_possession(holder, key, proof));
  EXPECT_FALSE(verify_possession(committee.keys[1].public_key(), key, proof));
  EXPECT_FALSE(verify_possession(holder, committee.sharing.recipients[1], proof));
  for (const PublicKey& changed : one_bit_off(holder)) EXPECT_FALSE(verify_possession(changed, key, proof));
  for (const SharingKey& changed : one_bit_off(key)) EXPECT_FALSE(verify_possession(holder, changed, proof));
  for (const PossessionProof& changed : one_bit_off(proof)) EXPECT_FALSE(verify_possession(holder, key, changed));
  for (const PossessionProof& changed : unreduced(proof)) EXPECT_FALSE(verify_possession(holder, key, changed));
}

TEST(Possession, RefusesTheIdentityAndBadEncodingsEvenUnderAProof) {
  const auto accepted = [](const Encoding& key, const Scalar& secret) {
    const Digest binding = hash_of("beacon-possession", kSchemeVersion, PublicKey{}, key);
    return verify_possession({}, {key}, {ristretto::prove({.binding = binding}, secret)});
  };
  EXPECT_TRUE(accepted(Element::generator().encode(), Scalar(1)));
  EXPECT_FALSE(accepted(Element().encode(), Scalar()));
  for (const Encoding& bad : bad_encodings_near(Element::generator().encode())) EXPECT_FALSE(accepted(bad, Scalar(1)));
}

}  // namespace
}  // namespace tampering_test
}  // namespace driftway
