#pragma once

#include <mutex>
#include <optional>
#include <random>

#include "base/fine_time.h"
#include "base/hash.h"
#include "base/numbers.h"

namespace driftway {

// A machine's line to the Internet, the same each way. Its probes and its links share it.
struct LineSettings {
  std::uint64_t bits_per_second = 100'000'000;
  Microseconds queue{100'000};  // A packet that would wait longer is lost.
  double busy_share = 0;        // Of the rate, taken by other traffic at random times. Below 1.
};

// One direction of a line: a first-in, first-out queue. For any thread. A time earlier than one that it has already
// been given counts as that one.
class Line {
 public:
  Line(const LineSettings& settings, const Digest& seed);

  // How long a packet waits behind others. Empty if the queue is full.
  std::optional<Nanoseconds> offer(FineTime now, std::size_t bytes);

  // Queues a stream's bytes, which are never lost. Returns when they will have passed.
  FineTime add(FineTime now, std::size_t bytes);

  void set_rate(std::uint64_t bits_per_second);  // For what is queued from now on.

  Nanoseconds backlog(FineTime now);
  Nanoseconds busy_time(FineTime now);  // So far.
  Nanoseconds longest_wait() const { return settings_.queue; }

 private:
  Nanoseconds time_for(std::size_t bytes) const;
  void drain(FineTime now);
  void advance(FineTime now);

  LineSettings settings_;
  std::mutex mutex_;
  std::mt19937_64 dice_;
  FineTime now_;
  Nanoseconds backlog_{};
  Nanoseconds busy_time_{};
  FineTime next_other_packet_;
};

}  // namespace driftway
