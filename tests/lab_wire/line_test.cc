#include <gtest/gtest.h>

#include "lab/wire/stream_queue.h"

namespace driftway {
namespace line_test {
namespace {

constexpr FineTime kNow{Seconds{100}};
constexpr LineSettings kByteAMicrosecond{.bits_per_second = 8'000'000, .queue = Milliseconds{10}};

TEST(Line, QueuesAtItsRateAndLosesWhatDoesNotFit) {
  Line line(kByteAMicrosecond, {});
  for (int packet = 0; packet <= 10; ++packet) EXPECT_EQ(line.offer(kNow, 1000), Milliseconds{packet});
  EXPECT_FALSE(line.offer(kNow, 1000));
  EXPECT_EQ(line.offer(kNow + Milliseconds{4}, 1000), Milliseconds{7});
  EXPECT_EQ(line.offer(kNow + Seconds{1}, 1000), Nanoseconds{});
}

TEST(Line, APacketThatIsReadOutOfOrderDoesNotWaitForTheGap) {
  Line line(kByteAMicrosecond, {});
  line.offer(kNow, 100);
  EXPECT_EQ(line.offer(kNow - Milliseconds{5}, 100), Microseconds{100});
}

TEST(Line, OtherTrafficKeepsItBusyForItsShareOfTheTime) {
  Line line({.bits_per_second = 8'000'000, .busy_share = 0.6}, {});
  int busy = 0;
  for (int look = 0; look < 10'000; ++look) busy += line.backlog(kNow + look * Milliseconds{7}) > Nanoseconds{} ? 1 : 0;
  EXPECT_NEAR(busy, 6000, 300);
}

TEST(Line, RefusesImpossibleSettings) {
  EXPECT_THROW(Line({.bits_per_second = 0}, {}), Error);
  EXPECT_THROW(Line({.busy_share = 1}, {}), Error);
}

TEST(StreamQueue, LinksShareTheRateAndABigMessageDoesNotHoldUpAnotherLink) {
  Line line(kByteAMicrosecond, {});
  StreamQueue queue(line);
  std::map<std::string, Milliseconds> passed;
  const auto push = [&](std::uint64_t link, std::size_t bytes, const std::string& name) {
    queue.push({link}, bytes, [&, name](FineTime at) { passed[name] = std::chrono::floor<Milliseconds>(at - kNow); });
  };
  push(1, 1'448'000, "big");
  push(1, 10, "behind");
  push(2, 724'000, "half");
  push(3, 10, "small");
  push(4, 10, "dropped");
  queue.drop({4});
  for (FineTime now = kNow; now != FineTime::max();) now = queue.feed(now);
  EXPECT_EQ(passed, (decltype(passed){{"small", Milliseconds{3}},
                                      {"half", Milliseconds{1500}},
                                      {"big", Milliseconds{2250}},
                                      {"behind", Milliseconds{2250}}}));
}

}  // namespace
}  // namespace line_test
}  // namespace driftway
