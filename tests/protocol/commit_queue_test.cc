#include "protocol/commit_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "log/memory_archive.h"
#include "protocol/common/outbox.h"

namespace driftway::test {
namespace commit_queue_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Key kFirst{Table::kJournal, {1}};
constexpr Key kSecond{Table::kJournal, {1}, 1};

class CommitQueueTest : public ::testing::Test {
 protected:
  // Each step sends on the link that has its number.
  void step(Urgency urgency, std::vector<Write> writes = {}, std::size_t sent_bytes = 0) {
    Effects effects{std::move(writes), urgency, {{{++steps}, std::make_shared<const Bytes>(sent_bytes)}}};
    queue.add(effects);
  }
  std::vector<std::uint64_t> sent() {
    std::vector<std::uint64_t> links;
    while (const auto output = queue.release()) links.push_back(output->sends.at(0).link.value);
    return links;
  }

  MemoryArchive store;
  CommitQueue queue{store};
  std::uint64_t steps = 0;
};

TEST_F(CommitQueueTest, APromiseAndAllAfterItWaitForTheCommitThatHoldsIt) {
  step(Urgency::kSoon, {{kFirst, Bytes{1}}});
  ASSERT_EQ(queue.begin_commit().size(), 1);
  EXPECT_THAT(sent(), ElementsAre(1));
  step(Urgency::kBeforeSends, {{kSecond, Bytes{2}}});
  step(Urgency::kWithNext);
  step(Urgency::kBeforeSends, {{kFirst, Bytes{3}}});
  EXPECT_THAT(queue.begin_commit(), IsEmpty());
  queue.end_commit({});
  EXPECT_THAT(sent(), IsEmpty());
  EXPECT_EQ(queue.begin_commit().size(), 2);
  EXPECT_THAT(sent(), IsEmpty());
  queue.end_commit({});
  EXPECT_THAT(sent(), ElementsAre(2, 3, 4));
}

TEST_F(CommitQueueTest, APromiseWithoutWritesWaitsForEarlierOnes) {
  step(Urgency::kBeforeSends);
  step(Urgency::kWithNext, {{kFirst, Bytes{1}}});
  EXPECT_THAT(queue.begin_commit(), IsEmpty());
  step(Urgency::kBeforeSends);
  EXPECT_EQ(queue.begin_commit().size(), 1);
  step(Urgency::kBeforeSends);
  EXPECT_THAT(sent(), ElementsAre(1, 2));
  queue.end_commit({});
  EXPECT_THAT(sent(), ElementsAre(3, 4));
  EXPECT_THAT(queue.begin_commit(), IsEmpty());
}

TEST_F(CommitQueueTest, ReadsGiveTheNewestWriteOrErasure) {
  store.values = {{kFirst, Bytes{0}}, {kSecond, Bytes{0}}};
  step(Urgency::kSoon, {{kFirst, Bytes{1}}, {kFirst, Bytes{2}}});
  const std::span<const Write> writes = queue.begin_commit();
  EXPECT_EQ(queue.get(kFirst), Bytes{2});
  EXPECT_EQ(queue.get(kSecond), Bytes{0});
  step(Urgency::kSoon, {{kFirst}});
  EXPECT_EQ(queue.get(kFirst), std::nullopt);
  store.commit(writes);
  queue.end_commit({});
  EXPECT_EQ(queue.get(kFirst), std::nullopt);
  EXPECT_TRUE(queue.is_unsynced(kFirst));
  EXPECT_FALSE(queue.is_unsynced(kSecond));
}

TEST_F(CommitQueueTest, WaitingWritesAndHeldMessagesAreBounded) {
  constexpr std::size_t kHalf = CommitQueue::kMostWaitingBytes / 2;
  step(Urgency::kWithNext, {{kFirst, Bytes(kHalf)}, {kSecond, Bytes(kHalf)}});
  ASSERT_EQ(queue.begin_commit().size(), 2);
  step(Urgency::kBeforeSends, {{kFirst, Bytes(kHalf)}});
  EXPECT_FALSE(queue.is_full());
  step(Urgency::kWithNext, {}, kHalf);
  EXPECT_TRUE(queue.is_full());
  queue.end_commit({});
  ASSERT_EQ(queue.begin_commit().size(), 1);
  EXPECT_FALSE(queue.is_full());
}

TEST(Outbox, HoldingsWaitForTheDiskAndProgressDoesNot) {
  Outbox outbox(Timeouts(Seconds{3'600}), {});
  outbox.send(LinkId{1}, Progress{});
  EXPECT_EQ(outbox.end().urgency, Urgency::kWithNext);
  outbox.send(LinkId{1}, Holdings{});
  EXPECT_EQ(outbox.end().urgency, Urgency::kBeforeSends);
}

}  // namespace
}  // namespace commit_queue_test
}  // namespace driftway::test
