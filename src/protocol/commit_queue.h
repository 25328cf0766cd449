// Lets the protocol run ahead of its disk. It does no I/O, so the node's driver and the simulator share it.
//
// Safety. Writes are committed in the order of their steps, whole steps at a time, so a crash leaves the store as it
// was after some step. Nothing is sent, by a step that is kBeforeSends or by any later one, until that step is on the
// disk. So a crash undoes only steps in which the node promised nothing, or whose promises nobody has seen.
#pragma once

#include <deque>

#include "protocol/events.h"

namespace driftway {

// As an Archive it is the store as it will be, for the protocol to read. Clients must read the store itself.
class CommitQueue final : public Archive {
 public:
  static constexpr std::size_t kMostWaitingBytes = 16 << 20;

  // What a step does to its links.
  struct Output {
    std::vector<Send> sends;
    std::vector<LinkId> closes;
    std::uint64_t step = 0;  // Counting from 1.
  };

  explicit CommitQueue(const Archive& store) : store_(store) {}

  std::optional<Bytes> get(const Key& key) const override;
  std::size_t bases_of(const Key& key) const override { return is_unsynced(key) ? 0 : store_.bases_of(key); }
  Milliseconds commit_time() const override { return commit_time_; }
  bool is_unsynced(const Key& key) const { return newest(key) != nullptr; }

  // Takes a step's writes, sends and closes, and returns its number. Its other effects need not wait.
  std::uint64_t add(Effects& effects);

  // The oldest output, if it may leave. Each step has one.
  std::optional<Output> release();

  // All the writes that wait, if they are due and no commit is under way. They stay valid until `end_commit`.
  std::span<const Write> begin_commit();
  void end_commit(Milliseconds took);  // Only once they are on the disk.

  // If so, take no step until the commit under way has ended.
  bool is_full() const { return !committing_.writes.empty() && waiting_.bytes + held_bytes_ >= kMostWaitingBytes; }

 private:
  struct Batch {
    std::vector<Write> writes;
    std::size_t bytes = 0;
    Urgency urgency{};
    std::uint64_t last_step = 0;
  };
  struct Held {
    Output output;
    std::size_t bytes = 0;
    std::uint64_t awaited_step = 0;
  };

  const Write* newest(const Key& key) const;

  const Archive& store_;
  Batch committing_;
  Batch waiting_;
  std::deque<Held> held_;
  std::size_t held_bytes_ = 0;
  std::uint64_t steps_ = 0;
  std::uint64_t last_written_step_ = 0;
  std::uint64_t last_synced_step_ = 0;
  Milliseconds commit_time_{};
};

}  // namespace driftway
