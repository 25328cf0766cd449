#pragma once

#include <chrono>
#include <map>

#include "base/address.h"
#include "http/message.h"

namespace driftway {

// Which sources were told to wait, and have.
class RecentRefusals {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  void add(Instant now, const IpAddress& source) {
    refused_at_[source] = now;
    if (now < sweep_at_) return;
    std::erase_if(refused_at_, [&](const auto& each) { return now - each.second > kRemembered; });
    sweep_at_ = now + kBusyRetryAfter;
  }

  bool has_waited(Instant now, const IpAddress& source) const {
    const auto found = refused_at_.find(source);
    return found != refused_at_.end() && now - found->second >= kBusyRetryAfter && now - found->second <= kRemembered;
  }

 private:
  static constexpr std::chrono::seconds kRemembered = 2 * kBusyRetryAfter;

  std::map<IpAddress, Instant> refused_at_;
  Instant sweep_at_;
};

}  // namespace driftway
