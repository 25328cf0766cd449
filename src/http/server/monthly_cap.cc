#include "http/server/monthly_cap.h"

#include <algorithm>
#include <utility>

namespace driftway {
namespace {

constexpr std::chrono::days kLongestMonth{31};
constexpr Milliseconds kMostDebt = std::chrono::days{1};
constexpr std::chrono::hours kDebtKeptFree{2};  // More than the next, so that it can still refuse after a restart.
constexpr std::chrono::hours kSavedAhead{1};    // A restart loses up to this much of the allowance.
constexpr std::chrono::minutes kSavedAheadOfRefusals{2};  // Or a few restarts would use up what is kept for them.
constexpr std::size_t kPacketHeaderBytes = 90;            // Ethernet, IPv6 and TCP.
constexpr std::size_t kPacketPayloadBytes = 1400;
constexpr std::size_t kBarePacketsAConnection = 3;

}  // namespace

MonthlyCap::MonthlyCap(std::uint64_t bytes_a_month, const Clock& clock, WallTime saved, Save save)
    : bytes_a_month_(bytes_a_month),
      clock_(clock),
      save_(std::move(save)),
      read_at_(clock.now()),
      debt_(std::clamp(saved, read_at_.wall, read_at_.wall + kMostDebt) - read_at_.wall),
      saved_(saved == WallTime::max() ? WallTime{} : saved) {}

bool MonthlyCap::admits(std::size_t bytes) { return debt() + cost_of(bytes) <= kMostDebt - kDebtKeptFree; }

bool MonthlyCap::spend(std::size_t bytes) {
  const Duration after = debt() + cost_of(bytes);
  if (after > kMostDebt) return false;
  if (const WallTime paid_at = read_at_.wall + std::chrono::ceil<Milliseconds>(after); paid_at > saved_) {
    const WallTime ahead = paid_at + (after > kMostDebt - kDebtKeptFree ? kSavedAheadOfRefusals : kSavedAhead);
    if (!save_(ahead)) return false;
    saved_ = ahead;
  }
  debt_ = after;
  return true;
}

void MonthlyCap::count_connection() {
  debt_ = std::min<Duration>(debt() + kBarePacketsAConnection * cost_of(0), kMostDebt);
}

MonthlyCap::Duration MonthlyCap::cost_of(std::size_t bytes) const {
  const std::size_t with_headers = bytes + (bytes / kPacketPayloadBytes + 1) * kPacketHeaderBytes;
  const double share = static_cast<double>(with_headers) / static_cast<double>(bytes_a_month_);
  return std::chrono::ceil<Duration>(share * (kLongestMonth + kMostDebt));
}

// Only time that has really passed pays, and no step of the wall clock.
MonthlyCap::Duration MonthlyCap::debt() {
  const Now now = clock_.now();
  debt_ -= std::min<Duration>(std::clamp(now.steady - std::exchange(read_at_, now).steady, Milliseconds{}, kMostDebt),
                              debt_);
  return debt_;
}

}  // namespace driftway
