// An honest host in Auckland, whose cable to Sydney, 2,160 km off, takes only a tenth longer than light in fibre.
#include <gtest/gtest.h>

#include "tests/rule2/network.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

constexpr Claim kSydney{{'A', 'U'}, {-339, 1512}};
constexpr Claim kAuckland{{'N', 'Z'}, {-368, 1748}};

Finding finding_with(const Standing& standing) {
  Network network = Network::with(kSydney, 20, 10);
  const std::uint32_t host = network.add(kAuckland, kAuckland.position, standing);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (higher == host && network.sites[lower] == kSydney.position) time = RoundTrip::of(Milliseconds{24});
  });
  return judgement.findings[host];
}

bool covers_auckland(const Finding& finding) {
  const Estimate estimate = finding.estimate.value();
  return distance(estimate.position, kAuckland.position).value <= estimate.radius_km;
}

TEST(StraightCable, LeavesAVerifiedClaimInsideItsRadius) {
  const Finding finding = finding_with(Standing::of_founder());
  ASSERT_EQ(finding.status, Status::kVerified);
  EXPECT_TRUE(covers_auckland(finding));
}

TEST(Limits, AnUnverifiedHostWhoseCableBeatsTheModel) {
  const Finding finding = finding_with({});
  ASSERT_EQ(finding.status, Status::kUnverified);
  KNOWN_BUG("radius-excludes-an-honest-host", covers_auckland(finding));
}

}  // namespace
}  // namespace driftway::test
