// The lanes must agree with libdecaf on every sum, or processors could differ on a signature.
#include <gtest/gtest.h>
#include <sodium.h>

#include "log/batch.h"

namespace driftway {
namespace curve_lanes_test {
namespace {

using ristretto::Encoding;
using ristretto::Scalar;

const Encoding kOfOrderEight =
    from_hex<PublicKey>("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a").bytes;

Encoding plus(const Encoding& one, const Encoding& other) {
  Encoding sum{};
  EXPECT_EQ(crypto_core_ed25519_add(sum.data(), one.data(), other.data()), 0);
  return sum;
}

Encoding base_times(const Scalar& factor) {
  Encoding point{};
  EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.data(), factor.encode().data()), 0);
  return point;
}

void expect_both_to_find(bool expected, const std::vector<CurveTerm>& terms) {
  EXPECT_EQ(sum_has_small_order(terms), expected);
  EXPECT_EQ(lanes_find_small_order(terms), expected && has_curve_lanes());
}

// Factors are long, short, zero or made of the extreme digits, and some points have a part of small order.
std::vector<CurveTerm> terms_that_cancel(std::size_t count, Random& random) {
  std::vector<CurveTerm> terms;
  Scalar total;
  while (terms.size() + 1 < count) {
    const Scalar logarithm = Scalar::draw(random);
    const std::array<std::uint8_t, 5> fillings{0x00, 0x77, 0x88, 0x99, 0xff};
    const Scalar factor = random.below(2) == 0 ? Scalar::draw(random)
                                               : Scalar::reduce(Bytes(random.below(32), fillings[random.below(5)]));
    const Encoding point = base_times(logarithm);
    terms.push_back({random.below(4) == 0 ? plus(point, kOfOrderEight) : point, factor.encode()});
    total = total + logarithm * factor;
  }
  terms.push_back({base_times(Scalar(1)), (-total).encode()});
  random.shuffle(terms);
  return terms;
}

TEST(CurveLanes, FindASumOfSmallOrderAndNoOther) {
  Random random(Digest{}, "sums");
  for (std::size_t count = 1; count <= 70; ++count) {
    SCOPED_TRACE(count);
    const std::vector<CurveTerm> terms = terms_that_cancel(count, random);
    expect_both_to_find(true, terms);
    for (int attempt = 0; attempt < 8; ++attempt) {
      std::vector<CurveTerm> wrong = terms;
      CurveTerm& term = wrong[random.below(count)];
      if (attempt == 0 && term.factor != Encoding{}) {
        term.point.back() ^= 0x80;
      } else {
        term.factor = (Scalar::decode(term.factor) + Scalar(1 + random.below(1U << (4 * attempt)))).encode();
      }
      expect_both_to_find(false, wrong);
    }
  }
}

// Those of small order, each y near 0, p and the limbs' borders, which has all that are not canonical, and random ones.
std::vector<Encoding> odd_points(Random& random) {
  std::vector<Encoding> points{kOfOrderEight};
  while (points.size() < 8) points.push_back(plus(points.back(), kOfOrderEight));
  for (const int bits : {0, 51, 102, 153, 204, 255}) {
    for (std::uint8_t step = 0; step < 48; ++step) {
      Encoding above{};
      Encoding below{};
      for (int bit = 0; bit < bits; ++bit) below[bit / 8] |= 1 << (bit % 8);
      above[bits / 8] = 1 << (bits % 8);
      above[0] ^= step;
      below[0] ^= step;
      points.insert(points.end(), {above, below});
    }
  }
  for (int drawn = 0; drawn < 400; ++drawn) points.push_back(random.digest().bytes);
  return points;
}

TEST(CurveLanes, TakeJustThePointsThatLibdecafDoesInEveryLane) {
  if (!has_curve_lanes()) GTEST_SKIP() << "this processor lacks AVX-512 IFMA";
  Random random(Digest{}, "points");
  std::array<int, 2> found{};
  for (Encoding point : odd_points(random)) {
    std::vector<CurveTerm> terms(random.below(9), {base_times(Scalar(1)), {}});
    const Encoding factor = Scalar::draw(random).encode();
    terms.push_back({point, factor});
    point.back() ^= 0x80;
    terms.push_back({point, factor});
    const bool is_taken = sum_has_small_order(terms);
    EXPECT_EQ(lanes_find_small_order(terms), is_taken) << to_hex(point);
    ++found[is_taken ? 1 : 0];
  }
  EXPECT_GT(std::ranges::min(found), 300);
}

}  // namespace
}  // namespace curve_lanes_test
}  // namespace driftway
