#include "node/guest_lane.h"

#include <gmock/gmock.h>

namespace driftway {
namespace guest_lane_test {
namespace {

TEST(GuestLane, AMemberDoesNotWaitBehindStrangersAndEachLinkKeepsItsOrder) {
  GuestLane lane;
  std::string done;
  const auto post = [&](LinkId link, char name) { lane.run_or_queue(link, [&done, name] { done += name; }); };
  lane.set_place({1}, true);
  post({2}, 'a');
  post({3}, 'b');
  post({1}, 'M');
  lane.set_place({3}, true);
  post({3}, 'c');
  EXPECT_EQ(done, "M");

  for (int turn = 0; turn < 100; ++turn) lane.take_turn(false);  // However busy the thread is.
  post({3}, 'd');
  EXPECT_EQ(done, "Mabcd");
}

}  // namespace
}  // namespace guest_lane_test
}  // namespace driftway
