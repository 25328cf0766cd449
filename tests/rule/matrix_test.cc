#include "fitted/matrix.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "rule/weights.h"

namespace driftway::rule6 {
namespace matrix_test {
namespace {

using fitted::Batch;
using fitted::kBatch;
using fitted::kernels;
using fitted::Matrix;

// The first row and the first relay have the largest numbers that are allowed.
template <std::size_t In, std::size_t Out>
void expect_plain_sums() {
  Random random(Digest{}, "matrix");
  const auto fill = [&](auto& vectors) {
    for (std::int16_t& value : std::views::join(vectors))
      value = static_cast<std::int16_t>(static_cast<int>(random.below(2 * Weights::kLargest)) - Weights::kLargest);
    vectors.front().fill(-Weights::kLargest);
  };
  Layer<In, Out> layer{};
  Batch<Vector<In>> inputs;
  fill(layer.rows);
  fill(inputs);
  for (std::size_t kernel = 0; kernel < kernels().size(); ++kernel) {
    const auto sums = Matrix(layer).times(inputs, kernels()[kernel]);
    for (std::size_t relay = 0; relay < kBatch; ++relay) {
      for (std::size_t row = 0; row < Out; ++row) {
        std::int64_t sum = 0;
        for (std::size_t k = 0; k < In; ++k) sum += layer.rows[row][k] * inputs[relay][k];
        ASSERT_EQ(sums[relay][row], sum) << "kernel " << kernel << ", relay " << relay << ", row " << row;
      }
    }
  }
}

TEST(Matrix, GivesThePlainSumsWithEveryKernel) {
  expect_plain_sums<2, 1>();
  expect_plain_sums<40, 64>();
  expect_plain_sums<64, 5>();
  expect_plain_sums<96, 96>();
}

}  // namespace
}  // namespace matrix_test
}  // namespace driftway::rule6
