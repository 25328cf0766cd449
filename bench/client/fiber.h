// Runs blocking code for very many clients on one thread. They share a stack, and each keeps only the part in use.
#pragma once

#include <ucontext.h>

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

namespace driftway {

class Fiber {
 public:
  explicit Fiber(std::function<void()> work) : work_(std::move(work)) {}  // It must not throw.
  Fiber(const Fiber&) = delete;

  // Runs it until it suspends or ends, and returns whether it has ended.
  bool resume() {
    running = this;
    if (kept_.empty()) {
      getcontext(&context_);
      context_.uc_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
      context_.uc_link = &scheduler;
      makecontext(&context_, [] { running->work_(); }, 0);
    }
    std::ranges::copy_backward(kept_, stack.end());
    used_bytes = 0;
    swapcontext(&scheduler, &context_);
    kept_.assign(stack.end() - used_bytes, stack.end());
    return kept_.empty();
  }

  // Not while an exception is being handled.
  [[gnu::noinline]] static void suspend() {
    constexpr std::ptrdiff_t kOwnFrameBytes = 256;
    used_bytes = stack.end() - static_cast<char*>(__builtin_frame_address(0)) + kOwnFrameBytes;
    swapcontext(&running->context_, &scheduler);
  }

 private:
  alignas(64) static inline std::array<char, 1 << 20> stack;
  static inline std::ptrdiff_t used_bytes = 0;
  static inline ucontext_t scheduler;
  static inline Fiber* running = nullptr;

  std::function<void()> work_;
  ucontext_t context_{};
  std::vector<char> kept_;
};

}  // namespace driftway
