#include "lab/wire/stream_queue.h"

namespace driftway {
namespace {

constexpr std::size_t kSegmentBytes = 1448;
constexpr std::size_t kSegmentHeaderBytes = 52;

}  // namespace

void StreamQueue::push(LinkId link, std::size_t bytes, Passed passed) {
  Stream& stream = streams_[link];
  stream.messages.push_back({bytes, std::move(passed)});
  stream.bytes += bytes;
}

void StreamQueue::drop(LinkId link) { streams_.erase(link); }

std::size_t StreamQueue::queued_bytes(LinkId link) const {
  const auto found = streams_.find(link);
  return found == streams_.end() ? 0 : found->second.bytes;
}

FineTime StreamQueue::feed(FineTime now) {
  const Nanoseconds standing = line_.longest_wait() / 4;
  while (!streams_.empty()) {
    if (const Nanoseconds backlog = line_.backlog(now); backlog > standing) return now + backlog - standing * 3 / 4;
    auto turn = streams_.upper_bound(last_served_);
    if (turn == streams_.end()) turn = streams_.begin();
    last_served_ = turn->first;
    Stream& stream = turn->second;
    Message& message = stream.messages.front();
    const std::size_t bytes = std::min(message.bytes_left, kSegmentBytes);
    const FineTime passed_at = line_.add(now, bytes + kSegmentHeaderBytes);
    stream.bytes -= bytes;
    message.bytes_left -= bytes;
    if (message.bytes_left > 0) continue;
    message.passed(passed_at);
    stream.messages.pop_front();
    if (stream.messages.empty()) streams_.erase(turn);
  }
  return FineTime::max();
}

}  // namespace driftway
