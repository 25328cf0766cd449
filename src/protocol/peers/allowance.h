#pragma once

#include <algorithm>

#include "base/numbers.h"

namespace driftway {

// How much more a peer may be served. One reply may overdraw it.
class Allowance {
 public:
  Allowance() = default;
  Allowance(std::size_t bytes_per_second, Seconds burst) : bytes_per_second_(bytes_per_second), burst_(burst) {}

  bool available(SteadyTime now) const { return repaid_at_ <= now + burst_; }
  bool is_in_use(SteadyTime now) const { return repaid_at_ > now; }
  void exhaust(SteadyTime now) { repaid_at_ = now + burst_ + Seconds{1}; }
  void spend(SteadyTime now, std::size_t bytes) {
    const Microseconds cost(std::max(bytes, kLeastChargeBytes) * std::micro::den / bytes_per_second_);
    repaid_at_ = std::max<Instant>(repaid_at_, now) + cost;
  }

 private:
  using Instant = std::chrono::time_point<SteadyTime::clock, Microseconds>;
  static constexpr std::size_t kLeastChargeBytes = 2000;  // For the work of a request.

  std::size_t bytes_per_second_ = 4'000'000;
  Seconds burst_{3};
  Instant repaid_at_;
};

}  // namespace driftway
