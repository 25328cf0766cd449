// One thread's waits for descriptors and for times.
//
// A mirror is woken a few times a second, so every system call and every page of code that it touches is cold. Asio
// took twice the calls for a refresh (journal/http.md).
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>

#include "base/descriptor.h"

namespace driftway {

class EventLoop {
 public:
  using Instant = std::chrono::steady_clock::time_point;
  static constexpr Instant kNever = Instant::max();
  static Instant now() { return std::chrono::steady_clock::now(); }

  enum class Readiness : std::uint8_t { kNone, kReadable, kWritable, kEndedByPeer, kBroken };

  // Owns a descriptor that does not block, or waits only for times. While the loop runs, it may be destroyed only by
  // its own `resume`, or by that of one without a descriptor.
  class Waiter {
   public:
    explicit Waiter(EventLoop& loop, std::optional<Descriptor> descriptor = {});
    Waiter(const Waiter&) = delete;
    virtual ~Waiter();

    // Called again and again while the last `wait` is over, and now and then when it is not.
    virtual void resume() = 0;

   protected:
    void wait(Readiness readiness, Instant until);  // For whichever comes first. It replaces the last wait.
    int descriptor() const { return descriptor_.value(); }

   private:
    EventLoop& loop_;
    std::optional<Descriptor> descriptor_;
    Readiness watched_ = Readiness::kNone;
    std::multimap<Instant, Waiter*>::iterator alarm_;
  };

  EventLoop();

  void run();
  void stop();  // From any thread.

 private:
  int timeout_ms() const;

  Descriptor epoll_;
  Descriptor stop_;
  std::multimap<Instant, Waiter*> alarms_;  // One for each waiter.
};

}  // namespace driftway
