#include "protocol/commit_queue.h"

#include <ranges>

namespace driftway {

const Write* CommitQueue::newest(const Key& key) const {
  for (const Batch* batch : {&waiting_, &committing_}) {
    for (const Write& write : std::views::reverse(batch->writes)) {
      if (write.key == key) return &write;
    }
  }
  return nullptr;
}

std::optional<Bytes> CommitQueue::get(const Key& key) const {
  const Write* write = newest(key);
  return write != nullptr ? write->value : store_.get(key);
}

std::uint64_t CommitQueue::add(Effects& effects) {
  ++steps_;
  for (Write& write : std::exchange(effects.writes, {})) {
    waiting_.bytes += sizeof(Write) + (write.value ? write.value->size() : 0);
    waiting_.writes.push_back(std::move(write));
    waiting_.last_step = last_written_step_ = steps_;
  }
  if (!waiting_.writes.empty()) waiting_.urgency = std::max(waiting_.urgency, effects.urgency);

  Held held{.output = {std::exchange(effects.sends, {}), std::exchange(effects.closes, {}), steps_},
            .bytes = sizeof(Held),
            .awaited_step = effects.urgency == Urgency::kBeforeSends ? last_written_step_ : 0};
  for (const Send& send : held.output.sends) held.bytes += sizeof(Send) + (send.message ? send.message->size() : 0);
  held_bytes_ += held.bytes;
  held_.push_back(std::move(held));
  return steps_;
}

std::optional<CommitQueue::Output> CommitQueue::release() {
  if (held_.empty() || held_.front().awaited_step > last_synced_step_) return std::nullopt;
  Held held = std::move(held_.front());
  held_.pop_front();
  held_bytes_ -= held.bytes;
  return std::move(held.output);
}

std::span<const Write> CommitQueue::begin_commit() {
  const bool is_due = waiting_.urgency != Urgency::kWithNext || waiting_.bytes >= kMostWaitingBytes;
  if (!is_due || !committing_.writes.empty()) return {};
  committing_ = std::exchange(waiting_, {});
  return committing_.writes;
}

void CommitQueue::end_commit(Milliseconds took) {
  last_synced_step_ = std::exchange(committing_, {}).last_step;
  commit_time_ = took;
}

}  // namespace driftway
