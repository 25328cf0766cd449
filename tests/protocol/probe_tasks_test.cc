#include <gtest/gtest.h>

#include "protocol/epoch/reporter.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace probe_tasks_test {
namespace {

TEST(ProbeTasks, MarkTheTwelveStrangersOfEachHostedRelay) {
  Chain chain(small_genesis(400, 4, kNewestRules));
  chain.close();
  Roles roles(*chain.context, {});
  roles.relays = {{{3}, nullptr}, {{200}, nullptr}};
  const std::vector<ProbeTask> tasks = probe_tasks(*chain.context, roles);
  ASSERT_EQ(tasks.size(), 2);
  for (const ProbeTask& task : tasks) {
    std::set<std::uint32_t> drawn;
    for (const auto [one, other] : chain.context->draw.strangers) {
      if (one == task.relay.value || other == task.relay.value) drawn.insert(one + other - task.relay.value);
    }
    EXPECT_GE(drawn.size(), 10);
    EXPECT_GT(task.partners.size(), 2 * drawn.size());
    for (const ProbePartner& partner : task.partners)
      EXPECT_EQ(partner.is_stranger, drawn.contains(partner.relay.value));
  }
}

}  // namespace
}  // namespace probe_tasks_test
}  // namespace driftway::testing
