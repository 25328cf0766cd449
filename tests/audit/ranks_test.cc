#include "audit/ranks.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace driftway {
namespace ranks_test {
namespace {

TEST(Ranks, AgreeWithASortAtEveryLength) {
  Random random(Digest{}, "ranks");
  for (std::size_t size = 1; size < 200; ++size) {
    std::vector<std::int32_t> values{INT32_MAX, INT32_MIN};
    while (values.size() < size) values.push_back(static_cast<std::int32_t>(random.below(60)) - 30);
    values.resize(size);
    std::vector sorted = values;
    std::ranges::sort(sorted);
    std::vector<std::int32_t> ranks(size);
    count_less(values, values, ranks);
    for (std::size_t index = 0; index < size; ++index)
      ASSERT_EQ(ranks[index], std::ranges::lower_bound(sorted, values[index]) - sorted.begin());
    for (const std::size_t place : {std::size_t{0}, size / 4, size - 1})
      ASSERT_EQ(nth_least(values, place), sorted[place]);
  }
}

}  // namespace
}  // namespace ranks_test
}  // namespace driftway
