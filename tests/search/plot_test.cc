#include "lab/search/plot.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace driftway::search {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Plot, EveryMutantDiffersAndReadsBack) {
  Dice dice{1};
  Plot plot = plot_from("country=BR backer-country=AR start=movers");
  for (int step = 0; step < 2000; ++step) {
    const Plot next = mutated(plot, dice);
    ASSERT_NE(next, plot);
    ASSERT_EQ(plot_from(to_string(next)), next) << to_string(next);
    plot = next;
  }
  EXPECT_EQ(plot.country.text(), "BR");
  EXPECT_EQ(plot.start, Start::kMovers);
}

TEST(Plot, ErrorsNameTheWord) {
  const auto refuses = [](const char* text, const char* message) {
    EXPECT_THAT([&] { plot_from(text); }, ThrowsMessage<Error>(HasSubstr(message))) << text;
  };
  refuses("lairs=3", "no \"lairs\"");
  refuses("liars", "liars is \"\"");
  refuses("liars=-1", "liars is \"-1\"");
  refuses("liars=3x", "liars is \"3x\"");
  refuses("liars=4294967295 backers=2", "liars is");
  refuses("timing=late", "brisk, exact, unpadded");
  refuses("country=UK", "\"UK\" is no ISO code");
  refuses("country=ISL", "\"ISL\" is no ISO code");
  refuses("epochs=0", "at least 1");
}

TEST(Plot, SimplifyingKeepsWhatMatters) {
  Plot plot = plot_from("liars=40 decoys=5 timing=exact slander=fast");
  simplify(plot, [](const Plot& plainer) { return plainer.liars > 0 && plainer.slander == Slander::kFast; });
  EXPECT_EQ(to_string(plot), "country=IS liars=40 slander=fast");
}

}  // namespace
}  // namespace driftway::search
