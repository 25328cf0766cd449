// A case of the arena in which version 5 is far worse than version 4.
#include <gtest/gtest.h>

#include "lab/arena/score.h"
#include "tests/support/known_bug.h"

namespace driftway::arena {
namespace several_hosts_test {
namespace {

TEST(Version5, KeepsOutLiarsWhoAnswerFromSeveralHosts) {
  const Score result = score({.family = "anycast", .seed = 3'100'001}, {.version = kRule5});
  KNOWN_BUG("version-5-accepts-liars-with-several-hosts", result.accepted <= kMostFalseAccepted);
}

}  // namespace
}  // namespace several_hosts_test
}  // namespace driftway::arena
