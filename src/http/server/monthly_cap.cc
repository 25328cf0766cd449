#include "http/server/monthly_cap.h"

#include <algorithm>
#include <utility>

namespace driftway {
namespace {

constexpr std::chrono::days kLongestMonth{31};
constexpr Milliseconds kMostDebt = std::chrono::days{1};
constexpr std::chrono::hours kDebtKeptFree{2};  // More than the next, so that it can still refuse after a restart.
constexpr std::chrono::hours kSavedAhead{1};    // A restart loses up to this much of the allowance.
constexpr std::size_t kPacketHeaderBytes = 90;  // Ethernet, IPv6 and TCP.
constexpr std::size_t kPacketPayloadBytes = 1400;
constexpr std::size_t kBarePacketsAConnection = 3;

}  // namespace

MonthlyCap::MonthlyCap(std::uint64_t bytes_a_month, const Clock& clock, WallTime saved, Save save)
    : bytes_a_month_(bytes_a_month),
      clock_(clock),
      save_(std::move(save)),
      read_at_(clock.now().wall),
      debt_(std::clamp(saved, read_at_, read_at_ + kMostDebt) - read_at_) {}

bool MonthlyCap::admits(std::size_t bytes) { return debt() + cost_of(bytes) <= kMostDebt - kDebtKeptFree; }

bool MonthlyCap::spend(std::size_t bytes) {
  const Duration after = debt() + cost_of(bytes);
  if (after > kMostDebt) return false;
  if (const WallTime paid_at = read_at_ + std::chrono::ceil<Milliseconds>(after); paid_at > saved_) {
    if (!save_(paid_at + kSavedAhead)) return false;
    saved_ = paid_at + kSavedAhead;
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

// A clock that steps back pays nothing, and owes no more.
MonthlyCap::Duration MonthlyCap::debt() {
  const WallTime now = clock_.now().wall;
  debt_ -= std::min<Duration>(std::clamp(now - std::exchange(read_at_, now), Milliseconds{}, kMostDebt), debt_);
  return debt_;
}

}  // namespace driftway
