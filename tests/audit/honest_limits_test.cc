// Where the manual's bounds fail an honest host or town whose routes are unusual.
#include <gtest/gtest.h>

#include "tests/audit/network.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

// Its cable to Sydney, 2,160 km off, takes a tenth longer than light in fibre.
TEST(Limits, AnHonestHostWhoseCableBeatsTheModel) {
  constexpr Claim kSydney{{'A', 'U'}, {-339, 1512}};
  constexpr Claim kAuckland{{'N', 'Z'}, {-368, 1748}};
  Network network = Network::with(kSydney, 20, 10);
  const std::uint32_t host = network.add(kAuckland, kAuckland.position, Standing::of_founder());
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (higher == host && network.sites[lower] == kSydney.position) time = RoundTrip::of(Milliseconds{24});
  });
  const std::optional<Estimate>& estimate = judgement.findings[host].estimate;
  ASSERT_TRUE(estimate);
  KNOWN_BUG("radius-excludes-an-honest-host",
            distance(estimate->position, kAuckland.position).value <= estimate->radius_km);
}

}  // namespace
}  // namespace driftway::test
