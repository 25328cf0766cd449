#include <gmock/gmock.h>

#include "preview/preview_words.h"

namespace driftway {
namespace hidden_test {
namespace {

TEST(Preview, TellsAVerifiedRelayThatCompatriotsHideIt) {
  const Prospect prospect{{{{'D', 'E'}}, {501, 87}}};
  const auto offer_if = [&](Status status, bool offered) {
    return summary_of(prospect, {.trials = {{{.status = status}, offered}}}).at(2);
  };
  EXPECT_THAT(offer_if(Status::kVerified, false),
              ::testing::ContainsRegex("DE` would likely not offer it.*--any-evidence"));
  EXPECT_FALSE(offer_if(Status::kVerified, true).contains("--any-evidence"));
  EXPECT_FALSE(offer_if(Status::kUnverified, false).contains("--any-evidence"));
}

}  // namespace
}  // namespace hidden_test
}  // namespace driftway
