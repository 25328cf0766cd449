#include <gtest/gtest.h>

#include "beacon/polynomial.h"
#include "beacon/weighted_sum.h"
#include "tests/beacon/encodings.h"

namespace driftway::ristretto {
namespace group_test {
namespace {

bool decodes(const Encoding& bytes) try { return Element::decode(bytes).encode() == bytes; } catch (const Invalid&) {
  return false;
}

TEST(Group, AcceptsThePointsThatLibsodiumAccepts) {
  Random random(Digest{}, "test");
  for (int trial = 0; trial < 5000; ++trial) {
    const Encoding bytes = random.digest().bytes;
    // libsodium 1.0.18 ignores the top bit, which gives each element a second encoding.
    ASSERT_EQ(decodes(bytes), bytes.back() < 0x80 && crypto_core_ristretto255_is_valid_point(bytes.data()) == 1);
  }
  EXPECT_TRUE(decodes({}));
  for (const Encoding& bad : bad_encodings_near(Element::generator().encode())) {
    EXPECT_THROW(Element::decode(bad), Invalid) << to_hex(bad);
  }
}

TEST(Group, ScalarsEndBelowTheOrder) {
  Encoding largest = kGroupOrder;
  --largest.front();
  EXPECT_EQ(Scalar::decode(largest), -Scalar(1));
  EXPECT_THROW(Scalar::decode(kGroupOrder), Invalid);
  EXPECT_THROW(Scalar::decode(kFieldPrime), Invalid);
}

TEST(WeightedSum, IsRightAtEveryCarry) {
  Random random(Digest{}, "test");
  const std::array elements{Element::generator_times(Scalar::draw(random)), Element::generator()};
  std::vector<Scalar> weights;
  for (std::uint64_t small = 0; small <= 64; ++small) weights.emplace_back(small);
  Scalar power(1);
  for (int bit = 0; bit <= 253; ++bit, power = power + power) {
    weights.insert(weights.end(), {power, power - Scalar(1), -power});
  }
  for (const Scalar& weight : weights) {
    EXPECT_EQ(weighted_sum(std::array{weight, Scalar()}, elements), elements[0] * weight) << to_hex(weight.encode());
  }
}

TEST(WeightedSum, IsTheSumOfItsTerms) {
  Random random(Digest{}, "test");
  std::vector<Scalar> weights;
  std::vector<Element> elements;
  Element expected;
  for (std::size_t terms = 0; terms <= 600; ++terms) {
    if (terms < 20 || terms % 50 == 0) {
      EXPECT_EQ(weighted_sum(weights, elements), expected) << terms;
    }
    weights.push_back(terms % 7 == 3 ? Scalar() : Scalar::draw(random));
    elements.push_back(Element::generator_times(terms % 5 == 2 ? Scalar(terms % 2) : Scalar::draw(random)));
    expected += elements.back() * weights.back();
  }
}

Scalar dot(const std::vector<Scalar>& weights, const std::vector<Scalar>& values) {
  Scalar sum;
  for (std::size_t index = 0; index < weights.size(); ++index) sum = sum + weights[index] * values[index];
  return sum;
}

// Without the group this is quick enough for many sizes.
TEST(Polynomial, TheCheckPassesExactlyTheDegreesBelowTheThreshold) {
  Random random(Digest{}, "test");
  for (std::size_t seats = 2; seats <= 1024; seats += seats < 150 ? 1 : 46) {
    const std::size_t threshold = (seats - 1) / 3 + 1;
    const std::vector<Scalar> weights = check_weights(seats, threshold, Scalar::draw(random));
    EXPECT_EQ(dot(weights, random_shares(seats, threshold, random)), Scalar()) << seats;
    EXPECT_NE(dot(weights, random_shares(seats, threshold + 1, random)), Scalar()) << seats;
    EXPECT_EQ(std::ranges::count(weights, Scalar()), 0) << seats;
  }
}

TEST(Polynomial, SecretWeightsGiveTheValueAtZero) {
  // 5 + 2 x + x^2 at 1, 3 and 1024.
  const std::vector<Scalar> weights = secret_weights(std::array{Seat{0}, Seat{2}, Seat{1023}});
  EXPECT_EQ(dot(weights, {Scalar(8), Scalar(20), Scalar(1'050'629)}), Scalar(5));
}

}  // namespace
}  // namespace group_test
}  // namespace driftway::ristretto
