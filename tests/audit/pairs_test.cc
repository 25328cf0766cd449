#include "audit/pairs.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "geo/integer_math.h"

namespace driftway {
namespace pairs_test {
namespace {

TEST(Pairs, OrderAndRepeatsMakeNoDifference) {
  const Schedule schedule = schedule_of(4, std::array<Pair, 5>{{{2, 0}, {1, 1}, {0, 2}, {0, 1}, {2, 0}}});
  EXPECT_EQ(schedule.first, (std::vector<std::uint32_t>{0, 2, 3, 4, 4}));
  EXPECT_EQ(schedule.partners, SharedList<RelayIndex>({{1}, {2}, {0}, {0}}));
  EXPECT_EQ(entry_of(schedule, {2}, {0}), 3);
  EXPECT_FALSE(entry_of(schedule, {1}, {2}));
  EXPECT_EQ(incoming(schedule, {{1}, {2}, {10}, {20}}), (Measurements{{10}, {20}, {1}, {2}}));
}

TEST(Pairs, ExactlyTheGivenPairsHaveEntries) {
  Random random({}, "pairs");
  for (std::uint32_t relays = 1; relays < 40; ++relays) {
    std::vector<Pair> pairs(random.below(square(relays)));
    std::set<std::pair<std::uint32_t, std::uint32_t>> expected;
    for (auto& [a, b] : pairs) {
      a = random.below(relays);
      b = random.below(relays);
      if (a != b) expected.insert({{a, b}, {b, a}});
    }
    const Schedule schedule = schedule_of(relays, pairs);
    std::uint32_t entries = 0;
    for (std::uint32_t from = 0; from < relays; ++from) {
      for (std::uint32_t to = 0; to < relays; ++to) {
        const auto entry = expected.contains({from, to}) ? std::optional(entries++) : std::nullopt;
        ASSERT_EQ(entry_of(schedule, {from}, {to}), entry);
      }
    }
    EXPECT_EQ(schedule.partners.size(), entries);
  }
}

}  // namespace
}  // namespace pairs_test
}  // namespace driftway
