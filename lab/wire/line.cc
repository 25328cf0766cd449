#include "lab/wire/line.h"

#include <utility>

#include "base/random.h"

namespace driftway {
namespace {

constexpr std::size_t kOtherPacketBytes = 1500;
constexpr Seconds kMemory{2};  // Other traffic from longer ago is not played out.

}  // namespace

Line::Line(const LineSettings& settings, const Digest& seed) : settings_(settings), dice_(Random(seed, "line").next()) {
  if (settings.bits_per_second == 0) throw Error("a line's rate must be above zero");
  if (settings.queue <= Microseconds{}) throw Error("a line's queue must be longer than zero");
  if (settings.busy_share < 0 || settings.busy_share >= 1) {
    throw Error("a line's busy share must be from 0 to below 1, not {}", settings.busy_share);
  }
}

std::optional<Nanoseconds> Line::offer(FineTime now, std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  advance(now);
  if (backlog_ > settings_.queue) return std::nullopt;
  return std::exchange(backlog_, backlog_ + time_for(bytes));
}

FineTime Line::add(FineTime now, std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  advance(now);
  backlog_ += time_for(bytes);
  return now_ + backlog_;
}

void Line::set_rate(std::uint64_t bits_per_second) {
  const std::scoped_lock lock(mutex_);
  settings_.bits_per_second = bits_per_second;
}

Nanoseconds Line::backlog(FineTime now) {
  const std::scoped_lock lock(mutex_);
  advance(now);
  return backlog_;
}

Nanoseconds Line::busy_time(FineTime now) {
  const std::scoped_lock lock(mutex_);
  advance(now);
  return busy_time_;
}

Nanoseconds Line::time_for(std::size_t bytes) const {
  return Nanoseconds{bytes * 8 * std::nano::den / settings_.bits_per_second};
}

void Line::drain(FineTime now) {
  if (now <= now_) return;
  const Nanoseconds passed = std::min<Nanoseconds>(backlog_, now - now_);
  backlog_ -= passed;
  busy_time_ += passed;
  now_ = now;
}

void Line::advance(FineTime now) {
  if (settings_.busy_share > 0) {
    const Nanoseconds each = time_for(kOtherPacketBytes);
    std::exponential_distribution<> gap_ns(settings_.busy_share / static_cast<double>(each.count()));
    for (next_other_packet_ = std::max(next_other_packet_, now - kMemory); next_other_packet_ < now;
         next_other_packet_ += Nanoseconds{std::llround(gap_ns(dice_))}) {
      drain(next_other_packet_);
      if (backlog_ <= settings_.queue) backlog_ += each;
    }
  }
  drain(now);
}

}  // namespace driftway
