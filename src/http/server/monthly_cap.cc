#include "http/server/monthly_cap.h"

#include <algorithm>
#include <utility>

#include "base/provider.h"

namespace driftway {
namespace {

constexpr std::chrono::days kLongestMonth{31};
constexpr Milliseconds kMostDebt = std::chrono::days{1};
constexpr std::chrono::hours kDebtKeptFree{2};  // More than the next, so that it can still refuse after a restart.
constexpr std::chrono::hours kMostSavedAhead{1};
constexpr Seconds kLeastSavedAhead{5};
constexpr std::chrono::minutes kSavedAheadOfRefusals{2};  // Or a few restarts would use up what is kept for them.
constexpr std::size_t kPacketHeaderBytes = 90;            // Ethernet, IPv6 and TCP.
constexpr std::size_t kPacketPayloadBytes = 1400;
constexpr std::size_t kBarePacketsAConnection = 3;
constexpr std::chrono::hours kDebtKeptForLargeAnswers{1};
constexpr std::size_t kMostOfALightSource = 4 << 20;           // More than a client's first download.
constexpr std::size_t kMostOfALightSourceAtAStart = 64 << 10;  // More than a refresh after a day.

std::size_t with_headers(std::size_t bytes) { return bytes + (bytes / kPacketPayloadBytes + 1) * kPacketHeaderBytes; }

}  // namespace

MonthlyCap::MonthlyCap(std::uint64_t bytes_a_month, const Clock& clock, WallTime saved, Save save)
    : bytes_a_month_(bytes_a_month),
      clock_(clock),
      save_(std::move(save)),
      read_at_(clock.now()),
      started_at_(read_at_.steady),
      debt_(std::clamp(saved, read_at_.wall, read_at_.wall + kMostDebt) - read_at_.wall),
      unspent_at_start_(std::max<Duration>(kMostDebt / 2 - debt_, {})),
      saved_(saved == WallTime::max() ? WallTime{} : saved),
      use_(bytes_a_month / Seconds(kLongestMonth).count()),
      providers_use_(use_) {}

// The first test leaves out the answer's size, or a stream of small answers would keep out every first download.
bool MonthlyCap::admits(const IpAddress& source, std::size_t bytes) {
  const Duration owed = debt();
  const Duration most = most_debt_for(source, with_headers(bytes)) - kDebtKeptFree;
  return owed <= most - kDebtKeptForLargeAnswers && owed + cost_of(with_headers(bytes)) <= most;
}

bool MonthlyCap::spend(const IpAddress& source, std::size_t bytes) {
  const Duration after = debt() + cost_of(with_headers(bytes));
  if (after > most_debt_for(source, 0)) return false;
  if (const WallTime paid_at = read_at_.wall + std::chrono::ceil<Milliseconds>(after); paid_at > saved_) {
    // A restart loses what is saved ahead. So that is no more than this run has earned or sent.
    const Milliseconds most = after > kMostDebt - kDebtKeptFree ? kSavedAheadOfRefusals : kMostSavedAhead;
    const Milliseconds of_this_run = std::max(read_at_.steady - started_at_, std::chrono::ceil<Milliseconds>(charged_));
    const WallTime ahead = paid_at + std::clamp<Milliseconds>(of_this_run, kLeastSavedAhead, most);
    if (!save_(ahead)) return false;
    saved_ = ahead;
  }
  charge(source, with_headers(bytes));
  return true;
}

// The kernel has sent these already. If a source could run up debt with them, it could silence the mirror.
void MonthlyCap::count_connection(const IpAddress& source) {
  constexpr std::size_t kBytes = kBarePacketsAConnection * kPacketHeaderBytes;
  const Duration after = debt() + cost_of(kBytes);
  if (after <= most_debt_for(source, 0)) charge(source, kBytes);
}

// No address goes to the disk, so after a start any source may be a heavy one. It passes for light only with about as
// much as heavy ones have had room for in this run, and so gains next to nothing by a restart.
MonthlyCap::Duration MonthlyCap::most_debt_for(const IpAddress& source, std::size_t more_bytes) const {
  const RecentUse::Instant now{read_at_.steady.time_since_epoch()};
  const std::size_t had = std::max(use_.bytes_of(now, source), providers_use_.bytes_of(now, provider_of(source)));
  const std::size_t wanted = had + more_bytes;
  const bool is_light = wanted <= kMostOfALightSourceAtAStart ||
                        (wanted <= kMostOfALightSource && cost_of(wanted - kMostOfALightSourceAtAStart) <=
                                                              unspent_at_start_ + (read_at_.steady - started_at_));
  return is_light ? kMostDebt : kMostDebt / 2;
}

void MonthlyCap::charge(const IpAddress& source, std::size_t bytes) {
  const RecentUse::Instant now{read_at_.steady.time_since_epoch()};
  debt_ += cost_of(bytes);
  charged_ = std::min<Duration>(charged_ + cost_of(bytes), kMostSavedAhead);
  // What a heavy source takes harms nobody, so it does not count against its neighbours.
  if (most_debt_for(source, 0) == kMostDebt) {
    providers_use_.add(now, provider_of(source), bytes / RecentUse::kAddressesAProvider);
  }
  use_.add(now, source, bytes);
}

MonthlyCap::Duration MonthlyCap::cost_of(std::size_t bytes) const {
  const double share = static_cast<double>(bytes) / static_cast<double>(bytes_a_month_);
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
