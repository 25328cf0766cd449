#include "preview/survey.h"

#include <gtest/gtest.h>

#include "audit/pairs.h"

namespace driftway::test {
namespace survey_test {
namespace {

// The rule's integers are sized for kMostPartners, and stand-ins take over the pairs of many.
TEST(Survey, LeavesEveryRelayRoomForTheNewcomers) {
  constexpr std::uint32_t kRelays = 2000;
  std::vector<Pair> pairs;
  for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
    for (std::uint32_t step = 1; step <= kMostPartners / 2; ++step) pairs.push_back({relay, (relay + step) % kRelays});
  }
  const Draw draw{schedule_of(kRelays, pairs)};
  const std::vector<Auditee> subjects(kRelays, {.claim = {{{'D', 'E'}}, {501, 87}}});
  const Measurements measurements(draw.schedule.partners.size(), RoundTrip::of(Milliseconds{1}));
  const Verdict verdict{.relays = std::vector<Audited>(kRelays), .findings = std::vector<Finding>(kRelays)};
  const Survey survey({Rules{}, AuditParameters::built_in(), subjects, draw, measurements, verdict}, kRelays / 2);
  std::size_t most = 0;
  for (RelayIndex relay; relay.value < survey.subjects.size(); ++relay.value) {
    most = std::max(most, survey.draw.schedule.partners_of(relay).size());
  }
  EXPECT_GT(most, 3 * kMostPartners / 4);
  EXPECT_LE(most + Survey::kMostNewcomers, kMostPartners);
}

}  // namespace
}  // namespace survey_test
}  // namespace driftway::test
