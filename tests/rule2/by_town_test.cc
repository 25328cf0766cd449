#include "past/rule2/by_town.h"

#include <gtest/gtest.h>

#include "audit/pairs.h"
#include "past/rule2/towns.h"
#include "tests/rule2/network.h"

namespace driftway::test {
namespace {

TEST(ByTown, KeepsEveryReportWithItsRelays) {
  const Network network(500);
  const Schedule schedule = network.schedule();
  Measurements reports(schedule.partners.size());
  for (std::size_t entry = 0; entry < reports.size(); ++entry) reports[entry].units = entry;
  const rule2::ByTown sorted(network.subjects, schedule, reports);
  EXPECT_TRUE(std::ranges::is_sorted(rule2::Towns(sorted.subjects).town_of));
  ASSERT_EQ(sorted.measurements.size(), reports.size());

  for (std::uint32_t relay = 0; relay < network.subjects.size(); ++relay) {
    EXPECT_EQ(sorted.subjects[sorted.numbers[relay]].claim, network.subjects[relay].claim);
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      const auto moved =
          entry_of(sorted.schedule, {sorted.numbers[relay]}, {sorted.numbers[schedule.partners[entry].value]});
      ASSERT_TRUE(moved);
      ASSERT_EQ(sorted.measurements[*moved], reports[entry]);
    }
  }
}

}  // namespace
}  // namespace driftway::test
