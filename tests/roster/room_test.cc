#include <gtest/gtest.h>

#include "frozen/rule_book/rule_book.h"
#include "log/rules.h"

namespace driftway {
namespace room_test {
namespace {

Entry unchecked_entry(std::size_t number) {
  return {.description = {fmt::format("{:07}", number)}, .key = {hash_of("key", number).bytes}};
}

TEST(Room, JoinsFillTheRosterToItsVersionsLimitAndNoFurther) {
  for (const auto& [version, limit] : {std::pair(RuleVersion{2}, 100'000U), {RuleVersion{3}, 250'000U}}) {
    Roster roster;
    while (roster.size() < limit - 10'000) roster.push_back({unchecked_entry(2 * roster.size())});
    std::vector<Change> joins;
    while (joins.size() < 15'000) joins.push_back({Enrolment{unchecked_entry(1 + 12 * joins.size())}});
    FormerRelays former;
    change_roster(roster, former, joins, 0, every_version().find(version)->changes);
    EXPECT_EQ(roster.size(), limit);
    EXPECT_TRUE(std::ranges::adjacent_find(roster, std::greater_equal{}, &Relay::id) == roster.end());
    EXPECT_TRUE(find_relay(roster, joins[9'999].id()));
    EXPECT_FALSE(find_relay(roster, joins[10'000].id()));
  }
}

}  // namespace
}  // namespace room_test
}  // namespace driftway
