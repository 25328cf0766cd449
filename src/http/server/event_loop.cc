#include "http/server/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <system_error>

#include "base/error.h"
#include "base/numbers.h"

namespace driftway {
namespace {

constexpr int kEventsARound = 64;
constexpr Milliseconds kBetweenPolls{100};  // Of a descriptor that the kernel has no room to watch.

}  // namespace

EventLoop::Waiter::Waiter(EventLoop& loop, std::optional<Descriptor> descriptor)
    : loop_(loop), descriptor_(std::move(descriptor)), alarm_(loop.alarms_.emplace(kNever, this)) {}

// Closing would stop the watch too, but not while a child process holds a copy of the descriptor.
EventLoop::Waiter::~Waiter() {
  if (watched_ != Readiness::kNone) epoll_ctl(loop_.epoll_, EPOLL_CTL_DEL, descriptor(), nullptr);
  loop_.alarms_.erase(alarm_);
}

void EventLoop::Waiter::wait(Readiness readiness, Instant until) {
  if (readiness != watched_) {
    constexpr std::array<std::uint32_t, 5> kEvents{0, EPOLLIN, EPOLLOUT, EPOLLRDHUP, EPOLLHUP};
    epoll_event event{.events = kEvents.at(std::to_underlying(readiness)), .data = {.ptr = this}};
    int change = watched_ == Readiness::kNone ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
    if (readiness == Readiness::kNone) change = EPOLL_CTL_DEL;
    if (epoll_ctl(loop_.epoll_, change, descriptor(), &event) == 0) {
      watched_ = readiness;
    } else {
      until = std::min(until, now() + kBetweenPolls);
    }
  }
  auto alarm = loop_.alarms_.extract(alarm_);
  alarm.key() = std::max(until, now());  // So that it waits for the next round.
  alarm_ = loop_.alarms_.insert(std::move(alarm));
}

EventLoop::EventLoop() : epoll_(epoll_create1(EPOLL_CLOEXEC)), stop_(eventfd(0, EFD_CLOEXEC)) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (epoll_ctl(epoll_, EPOLL_CTL_ADD, stop_, &event) != 0) {
    throw Error("cannot wait for connections: {}", std::generic_category().message(errno));
  }
}

void EventLoop::run() {
  std::array<epoll_event, kEventsARound> events{};
  for (;;) {
    const int count = epoll_wait(epoll_, events.data(), kEventsARound, timeout_ms());
    const Instant woke_at = now();
    for (int index = 0; index < count; ++index) {
      if (events[index].data.ptr == nullptr) return;
      static_cast<Waiter*>(events[index].data.ptr)->resume();
    }
    while (!alarms_.empty() && alarms_.begin()->first < woke_at) alarms_.begin()->second->resume();
  }
}

void EventLoop::stop() { eventfd_write(stop_, 1); }

int EventLoop::timeout_ms() const {
  if (alarms_.empty() || alarms_.begin()->first == kNever) return -1;
  const auto left = std::chrono::ceil<Milliseconds>(alarms_.begin()->first - now());
  return static_cast<int>(std::clamp<std::int64_t>(left.count(), 0, INT_MAX));
}

}  // namespace driftway
