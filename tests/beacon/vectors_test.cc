// The beacon's bytes are part of the log, so they are pinned here, and derived a second time from spec/beacon.md with
// libsodium's ristretto255 and textbook formulas.
#include <gtest/gtest.h>
#include <sodium.h>

#include "tests/beacon/committee.h"

namespace driftway {
namespace vectors_test {
namespace {

using Word = std::array<std::uint8_t, 32>;  // A scalar or a point.

template <auto Operation>
Word apply(const auto&... operands) {
  Word result{};
  Operation(result.data(), operands.data()...);
  return result;
}

Word number(std::uint64_t value) { return decode<Word>(encode(value, std::array<std::uint8_t, 24>{})); }
Word plus(const Word& left, const Word& right) { return apply<crypto_core_ristretto255_scalar_add>(left, right); }
Word minus(const Word& left, const Word& right) { return apply<crypto_core_ristretto255_scalar_sub>(left, right); }
Word times(const Word& left, const Word& right) { return apply<crypto_core_ristretto255_scalar_mul>(left, right); }
Word over(const Word& top, const Word& bottom) {
  return times(top, apply<crypto_core_ristretto255_scalar_invert>(bottom));
}
Word add(const Word& left, const Word& right) { return apply<crypto_core_ristretto255_add>(left, right); }
Word on_generator(const Word& factor) { return apply<crypto_scalarmult_ristretto255_base>(factor); }

Word scale(const Word& factor, const Word& point) {
  Word product{};  // libsodium counts a product that is the identity as a failure.
  return crypto_scalarmult_ristretto255(product.data(), factor.data(), point.data()) == 0 ? product : Word{};
}

Word draw(Random& random) {
  std::array<std::uint8_t, 64> wide{};
  random.fill(wide);
  return apply<crypto_core_ristretto255_scalar_reduce>(wide);
}

Word scalar_of(const Digest& digest) {
  Random random(digest, "scalar");
  return draw(random);
}

Word secret_of(const SecretKey& key) { return scalar_of(hash_of("beacon-sharing-secret", key.seed())); }

std::array<std::uint8_t, 64> proof_of(const Digest& binding, const Word& secret, const Word& base) {
  const Word nonce = scalar_of(hash_of("beacon-nonce", secret, binding));
  const Word challenge = scalar_of(hash_of("beacon-challenge", binding, on_generator(nonce), scale(nonce, base)));
  return decode<std::array<std::uint8_t, 64>>(encode(challenge, minus(nonce, times(challenge, secret))));
}

// Newton's formula.
Word value_at(const std::vector<Word>& differences, std::uint64_t place) {
  Word value{};
  Word binomial = number(1);
  for (std::uint64_t order = 0; order < differences.size(); ++order) {
    value = plus(value, times(binomial, differences[order]));
    binomial = over(times(binomial, minus(number(place), number(order))), number(order + 1));
  }
  return value;
}

// SCRAPE's 1 / prod (j - i), times (n-1)!^2, times the check's polynomial.
Word weight_at(const Sharing& sharing, std::uint64_t place, const Word& challenge) {
  const std::size_t seats = sharing.recipients.size();
  if (sharing.threshold == seats) return {};
  Word weight = number(1);
  for (std::uint64_t other = 1; other <= seats; ++other) {
    if (other != place) weight = over(weight, minus(number(other), number(place)));
    if (other < seats) weight = times(weight, number(other * other));
    if (other < seats - sharing.threshold) weight = times(weight, plus(number(place), challenge));
  }
  return weight;
}

// Follows an epoch from the secrets, and so knows the beacon without decrypting or interpolating.
class Reference {
 public:
  explicit Reference(const TestCommittee& committee) : committee_(committee), shares_(committee.keys.size()) {}

  Dealing deal(Seat dealer) {
    const Sharing& sharing = committee_.sharing;
    const Digest entropy = Random(hash_of("test-dealer", dealer), "test").digest();
    Random draws(hash_of("beacon-dealer-secrets", entropy, sharing_hash_, dealer), "scalar");
    const Word dealer_secret = draw(draws);
    std::vector<Word> differences(sharing.threshold);
    for (Word& difference : differences) difference = draw(draws);
    secret_ = plus(secret_, differences.front());

    EncryptedShares encrypted{.dealer_key = {on_generator(dealer_secret)}};
    for (std::size_t seat = 0; seat < shares_.size(); ++seat) {
      const Word share = value_at(differences, seat + 1);
      shares_[seat] = plus(shares_[seat], share);
      encrypted.shares.push_back({add(on_generator(share), scale(dealer_secret, sharing.recipients[seat].bytes))});
    }
    const Digest binding = hash_of("beacon-dealing", sharing_hash_, dealer, encrypted);
    Word base{};
    for (std::size_t seat = 0; seat < shares_.size(); ++seat) {
      base = add(base, scale(weight_at(sharing, seat + 1, scalar_of(binding)), sharing.recipients[seat].bytes));
    }
    return {encrypted, {proof_of(binding, dealer_secret, base)}};
  }

  Opening open(const EncryptedShares& sum, Seat seat) const {
    const EncodedPoint share{on_generator(shares_[seat.value])};
    const Digest binding = hash_of("beacon-opening", hash_of("beacon-sum", sharing_hash_, seat, sum), share);
    return {share, {proof_of(binding, secret_of(committee_.keys[seat.value]), sum.dealer_key.bytes)}};
  }

  Digest beacon() const { return hash_of("beacon", sharing_hash_, on_generator(secret_)); }

 private:
  const TestCommittee& committee_;
  Digest sharing_hash_ = hash_of("beacon-sharing", kSchemeVersion, committee_.sharing);
  Word secret_{};
  std::vector<Word> shares_;
};

TEST(Vectors, LibsodiumGivesTheSameBytes) {
  for (const std::uint32_t seats : {1, 2, 3, 4, 5, 7, 10, 25}) {
    SCOPED_TRACE(seats);
    const TestCommittee committee(seats);
    Reference reference(committee);
    const std::vector<Dealing> dealings = committee.dealings(committee.sharing.threshold);
    for (std::uint32_t dealer = 0; dealer < dealings.size(); ++dealer) {
      EXPECT_EQ(encode(dealings[dealer]), encode(reference.deal({dealer})));
    }
    const EncryptedShares sum = sum_dealings(dealings);
    const auto openings = committee.openings(sum, 0, seats);
    for (const auto& [seat, opening] : openings) EXPECT_EQ(encode(opening), encode(reference.open(sum, seat)));
    EXPECT_EQ(reveal_beacon(committee.sharing, openings), reference.beacon());

    const SecretKey& key = committee.keys.back();
    const Word sharing_key = on_generator(secret_of(key));
    EXPECT_EQ(sharing_key_of(key).bytes, sharing_key);
    const Digest binding = hash_of("beacon-possession", kSchemeVersion, key.public_key(), sharing_key);
    EXPECT_EQ(prove_possession(key).bytes, proof_of(binding, secret_of(key), {}));
  }
}

TEST(Vectors, TheMessagesOfFourSeats) {
  const TestCommittee committee(4);
  EXPECT_EQ(to_hex(encode(committee.sharing.recipients[0], prove_possession(committee.keys[0]))),
            "1257211be880685298d18300a75ca06d5055bcccfb27715cada65cb1e657d356e3d3267f67884409437b94f19ebdaa8b"
            "0f508abec96a79dfcc89db86e1c7d00c15106d65ba9a368a144b9e97c478f1757a45bddb5d2d0139c2dbe3e8e897ad02");
  EXPECT_EQ(to_hex(encode(committee.dealing(0))),
            "76678c08c340b570d75c5eadd409a4fdee8e91ee511f14332ebd18d8e34caf5104282d560a27d86f34afc78fc5383db0"
            "2a663e769f7858ed558b0cf9ffcf1e6b13cc2e0561e9eb7805b7dcb884704ec73348bec653555200ddd1f9680632a62c"
            "745c5e33d65a59cacbb12fff5b6a86bad7e27bfc68055394c33bb088f891ca402f2807abd207a897982ed5002d31e90f"
            "f5f2b0ef588c7abc88010c3034a8baa50fb91c2fa76e0860a8dea6e0bf8765e581c0d4499b49c48753b5022f5e2320f3"
            "0a9a3c8ae5847e6325a709ef923708c9915c57b50f334dc40085990d080bab9303");
  EXPECT_EQ(to_hex(encode(committee.opening(sum_dealings(committee.dealings(2)), 3))),
            "88142b778ef1c63132d13fd1d199a65484e12313d2b9b65fe96e305c20bda4545116b1b37f4f0075c06007c528ab6996"
            "480b3acef4c849cedf8801b212aa09085a5d0941cb83bec2ea9d2873301eb965eba57e31f9b00130e346572ef409fd0f");
}

TEST(Vectors, TheBeaconsOfTwoDealers) {
  const auto beacon_of = [](std::uint32_t seats) {
    const TestCommittee committee(seats);
    const EncryptedShares sum = sum_dealings(committee.dealings(2));
    return to_hex(reveal_beacon(committee.sharing, committee.openings(sum, 0, committee.sharing.threshold)));
  };
  EXPECT_EQ(beacon_of(2), "2875cc2a4c1e4eb136b155d61da93bef20196105bd92c6c12408b3f9a7e4bb32");
  EXPECT_EQ(beacon_of(4), "ca09ce20d1e5b92f04b27122f48cef4c17ee0a36d4a6e323c9655dcfb9ed4a92");
  EXPECT_EQ(beacon_of(256), "ebafbd46ec3bff43189c8e4e09fee6d0466874898a0216a70ba434b919364043");
}

}  // namespace
}  // namespace vectors_test
}  // namespace driftway
