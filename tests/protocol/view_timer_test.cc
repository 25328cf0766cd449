#include "protocol/epoch/view_timer.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"
#include "tests/support/known_bug.h"

namespace driftway::testing {
namespace view_timer_test {
namespace {

struct Disk final : Archive {
  std::optional<Bytes> get(const Key& /*key*/) const override { return std::nullopt; }
  Milliseconds commit_time() const override { return takes; }

  Milliseconds takes{};
};

// Seven seats have listed, so f is 2. Each leader proposes a block, and hides it.
class ViewTimerTest : public ::testing::Test {
 protected:
  ViewTimerTest() {
    for (std::uint32_t seat = 0; seat < 7; ++seat) pool.add({Kind::kList}, {seat});
  }

  void pass(Milliseconds time) { outbox.begin({outbox.now.wall + time, outbox.now.steady + time}); }

  Milliseconds time_to_give_up() {
    pool.add({Kind::kProposal}, chain.sign(chain.seat_key(0), Purpose::kProposal, view.value, Proposal{view, {}}));
    const SteadyTime began = outbox.now.steady;
    while (!timer.has_run_out(view)) pass(Milliseconds{100});
    return outbox.now.steady - began;
  }

  void end_view_after(Milliseconds time) {
    pass(time);
    view = view + 1;
    timer.restart();
  }

  void give_up(std::uint32_t seat) { pool.add({Kind::kNullifyVote, view}, {seat}); }

  Chain chain{small_genesis(7, 7)};
  NodeSettings settings;
  Outbox outbox{Timeouts(Seconds{3600}), {}};
  Peers peers{outbox, settings, chain.context};
  Pool pool;
  const Roles roles{*chain.context, settings};
  Journal journal{outbox, pool, {}};
  const Bitmap valid_dealings;
  Candidates candidates{chain.context, outbox, peers, pool, journal, valid_dealings};
  Disk disk;
  ViewTimer timer{*chain.context, roles, outbox, peers, pool, candidates, disk};
  View view;
};

TEST_F(ViewTimerTest, LeadersThatUseUpTheirViewsLengthenNoLaterOne) {
  while (view < View{8}) {
    EXPECT_EQ(time_to_give_up(), outbox.timeouts.view_timeout(view));
    end_view_after(outbox.timeouts.hedge);
  }
}

TEST_F(ViewTimerTest, ALeaderWithoutAListIsNotPassedOverWhileTheLastViewIsBeingFinalized) {
  pool = {};
  for (std::uint32_t seat = 0; seat < 7; ++seat) {
    if (seat != chain.context->leader({1}).value) pool.add({Kind::kList}, {seat});
  }
  time_to_give_up();
  pool.add({Kind::kNotarization}, {view.value});
  end_view_after({});
  const SteadyTime began = outbox.now.steady;
  while (!timer.has_run_out(view)) pass(Milliseconds{100});
  EXPECT_EQ(outbox.now.steady - began, outbox.timeouts.leaders_patience);
}

TEST_F(ViewTimerTest, ASlowDiskLengthensEvenTheFirstView) {
  disk.takes = Seconds{6};
  EXPECT_EQ(time_to_give_up(), Seconds{30});
}

TEST_F(ViewTimerTest, ASlowQuorumLengthensViewsUntilItIsQuickAgain) {
  time_to_give_up();
  end_view_after(Seconds{6});
  EXPECT_EQ(time_to_give_up(), Seconds{30});
  end_view_after(outbox.timeouts.hedge);
  EXPECT_EQ(time_to_give_up(), outbox.timeouts.view_timeout(view));
}

TEST_F(ViewTimerTest, AQuickViewThatIsNotGivenUpShowsThatASlowRoundIsOver) {
  time_to_give_up();
  end_view_after(Seconds{29});
  EXPECT_FALSE(timer.has_run_out(view));
  end_view_after(outbox.timeouts.hedge);
  EXPECT_EQ(time_to_give_up(), outbox.timeouts.view_timeout(view));
}

TEST_F(ViewTimerTest, APauseOfHalfAMinuteDoesNotLengthenTheNextView) {
  time_to_give_up();
  end_view_after(Seconds{29});
  const Milliseconds waited = time_to_give_up();
  EXPECT_LE(waited, Seconds{100});
  KNOWN_BUG("a-pause-lengthens-views-after-a-quick-one", waited == outbox.timeouts.view_timeout(view));
}

TEST_F(ViewTimerTest, AnOutageLengthensNoViewAndADiskNoneBeyond100Seconds) {
  time_to_give_up();
  end_view_after(Seconds{600});
  EXPECT_EQ(time_to_give_up(), outbox.timeouts.view_timeout(view));
  end_view_after({});
  disk.takes = Seconds{600};
  EXPECT_EQ(time_to_give_up(), Seconds{100});
}

TEST_F(ViewTimerTest, AMemberWithALongWaitGivesUpOnceMoreThanFSeatsHave) {
  disk.takes = Seconds{6};
  give_up(0);
  give_up(1);
  EXPECT_FALSE(timer.has_run_out(view));
  give_up(2);
  EXPECT_TRUE(timer.has_run_out(view));
}

}  // namespace
}  // namespace view_timer_test
}  // namespace driftway::testing
