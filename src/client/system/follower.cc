#include "client/system/follower.h"

#include <fmt/ranges.h>

#include <csignal>

namespace driftway::client {
namespace {

// A sleep counts neither the time that the machine is suspended nor a step of its clock.
constexpr Milliseconds kBetweenLooksAtClock{1000};

SessionOptions noting_in(std::vector<std::string>& notices, SessionOptions options) {
  options.notice = [&notices, told = std::move(options.notice)](const std::string& notice) {
    notices.push_back(notice);
    told(notice);
  };
  return options;
}

// A thread that starts meanwhile inherits this, and so takes none of the program's signals.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace

Follower::Follower(SessionOptions options, const Clock& clock)
    : clock_(clock),
      notice_(options.notice),
      session_(noting_in(notices_, std::move(options)), clock),
      snapshot_(session_.saved()) {
  const bool is_due = !snapshot_ || clock_.now().wall >= snapshot_->successor_due;
  refreshes_ = is_due ? 0 : 1;
  refresh_at_ = is_due ? WallTime{} : session_.next_refresh(planned_at_.wall);
  const SignalsBlocked blocked;
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  stop_ = thread_.get_stop_token();
}

std::shared_ptr<const Snapshot> Follower::snapshot() const {
  const std::scoped_lock lock(mutex_);
  if (!snapshot_) throw failure_.value_or(Failure(Cause::kNoVerdict, "the first refresh has not ended"));
  try {
    check_is_valid(snapshot_->statement, clock_.now().wall, snapshot_->grace);
  } catch (const Failure& lapse) {
    if (!failure_) throw;
    if (failure_->cause == lapse.cause) throw Failure(*failure_);
    throw Failure(failure_->cause == Cause::kNoVerdict ? lapse.cause : failure_->cause, "{}; {}", lapse.what(),
                  failure_->what());
  }
  return snapshot_;
}

void Follower::check_last_refresh() const {
  const std::scoped_lock lock(mutex_);
  if (failure_) throw Failure(*failure_);
}

std::uint64_t Follower::changes() const {
  const std::scoped_lock lock(mutex_);
  return changes_when_locked();
}

std::uint64_t Follower::changes_when_locked() const {
  const auto has_lapsed = [&, now = clock_.now().wall](bool with_grace) {
    return snapshot_ && !is_valid(snapshot_->statement, now, with_grace ? snapshot_->grace : Milliseconds{}) ? 1 : 0;
  };
  return 3 * refreshes_ + has_lapsed(false) + has_lapsed(true);
}

std::uint64_t Follower::wait(std::uint64_t seen, Milliseconds patience) const {
  std::unique_lock lock(mutex_);
  for (Milliseconds left = patience; left > Milliseconds{} && !stop_.stop_requested(); left -= kBetweenLooksAtClock) {
    if (changed_.wait_for(lock, stop_, std::min(left, kBetweenLooksAtClock),
                          [&] { return changes_when_locked() != seen; }))
      break;
  }
  if (stop_.stop_requested()) throw Cancelled();
  return changes_when_locked();
}

void Follower::stop() {
  std::call_once(stopped_, [&] {
    thread_.request_stop();
    thread_.join();
  });
}

void Follower::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    try {
      await_refresh(stop);
      if (!stop.stop_requested()) refresh(stop);
    } catch (const std::bad_alloc&) {  // Even for the message. The verdict that is held still expires.
      planned_at_ = clock_.now();
      refresh_at_ = planned_at_.wall + std::chrono::minutes{1};
    }
  }
}

void Follower::await_refresh(const std::stop_token& stop) {
  const PlannedRefresh planned(refresh_at_, planned_at_.wall, planned_at_.steady);
  std::unique_lock lock(mutex_);
  for (Now now = clock_.now(); !stop.stop_requested(); now = clock_.now()) {
    const Milliseconds sleep = planned.next_sleep(now.wall, now.steady);
    if (sleep == Milliseconds{}) return;
    changed_.wait_for(lock, stop, sleep, [] { return false; });
  }
}

void Follower::refresh(const std::stop_token& stop) {
  notices_.clear();
  std::shared_ptr<const Snapshot> fresh;
  std::optional<Failure> failure;
  try {
    fresh = session_.refresh(stop);
    if (clock_.now().wall >= fresh->successor_due) {
      failure = Failure(Cause::kNoVerdict, "the verdict is not the current one; {}", fmt::join(notices_, "; "));
    }
  } catch (const std::exception& error) {
    if (!stop.stop_requested()) notice_(error.what());
    notices_.insert(notices_.begin(), error.what());
    failure = Failure(cause_of(error), "{}", fmt::join(notices_, "; "));
  }
  planned_at_ = clock_.now();
  if (!stop.stop_requested()) refresh_at_ = session_.next_refresh(planned_at_.wall);
  const std::scoped_lock lock(mutex_);
  const bool is_outdated = snapshot_ && !stop.stop_requested() && session_.has_outdated(*snapshot_);
  if (!fresh && (is_outdated || !snapshot_)) fresh = session_.take_plain_verdict();
  if (fresh || is_outdated) snapshot_.swap(fresh);  // The old one is freed after the lock.
  failure_.swap(failure);
  ++refreshes_;
  changed_.notify_all();
}

}  // namespace driftway::client
