#pragma once

#include <chrono>
#include <deque>
#include <map>

#include "base/address.h"

namespace driftway {

// How often each provider has asked lately, whether or not it was served.
class RecentRequests {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  void add(Instant now, const IpAddress& provider) {
    requests_.emplace_back(now, provider);
    ++counts_[provider];
    for (; requests_.size() > kMostRequests || now - requests_.front().first > kRemembered; requests_.pop_front()) {
      if (const IpAddress& oldest = requests_.front().second; --counts_[oldest] == 0) counts_.erase(oldest);
    }
  }

  std::size_t count_of(const IpAddress& provider) const {
    const auto found = counts_.find(provider);
    return found == counts_.end() ? 0 : found->second;
  }

 private:
  static constexpr std::size_t kMostRequests = 65'536;
  static constexpr std::chrono::minutes kRemembered{10};

  std::deque<std::pair<Instant, IpAddress>> requests_;  // The oldest first.
  std::map<IpAddress, std::size_t> counts_;             // Of those.
};

}  // namespace driftway
