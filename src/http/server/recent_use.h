#pragma once

#include <algorithm>
#include <chrono>
#include <map>

#include "base/address.h"

namespace driftway {

// How many bytes each source has had lately.
class RecentUse {
 public:
  using Instant = std::chrono::steady_clock::time_point;
  static constexpr std::size_t kMostBytes = 32 << 20;  // More is not remembered.
  // What a source has had is forgotten at this fraction of the rate. So it takes this many to fill the line unnoticed,
  // and about as many are remembered.
  static constexpr std::uint64_t kShares = 4096;

  static constexpr std::size_t kAddressesAProvider = 64;  // More in one provider earn it no more.

  explicit RecentUse(std::uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  void add(Instant now, const IpAddress& source, std::size_t bytes) {
    Instant& forgotten = forgotten_at_[source];
    forgotten = std::min(std::max(forgotten, now) + time_to_forget(bytes), now + time_to_forget(kMostBytes));
    if (forgotten_at_.size() < sweep_at_size_) return;
    std::erase_if(forgotten_at_, [&](const auto& each) { return each.second <= now; });
    sweep_at_size_ = forgotten_at_.size() + kShares;
  }

  std::size_t bytes_of(Instant now, const IpAddress& source) const {
    const auto found = forgotten_at_.find(source);
    if (found == forgotten_at_.end() || found->second <= now) return 0;
    const auto left = std::chrono::floor<std::chrono::microseconds>(found->second - now);
    return left.count() * bytes_per_second_ / (kShares * std::micro::den);
  }

  std::size_t remembered() const { return forgotten_at_.size(); }

 private:
  std::chrono::microseconds time_to_forget(std::size_t bytes) const {
    return std::chrono::microseconds(bytes * kShares * std::micro::den / bytes_per_second_);
  }

  std::uint64_t bytes_per_second_;
  std::map<IpAddress, Instant> forgotten_at_;
  std::size_t sweep_at_size_ = kShares;
};

}  // namespace driftway
