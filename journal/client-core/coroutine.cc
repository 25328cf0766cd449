// em++ -std=c++23 -O0 -fwasm-exceptions coroutine.cc -o coroutine.js && node coroutine.js
#include <coroutine>
#include <cstdio>
#include <exception>
#include <stdexcept>
#include <string>
struct T {
  struct promise_type {
    std::exception_ptr e;
    std::coroutine_handle<> next = std::noop_coroutine();
    T get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_never initial_suspend() { return {}; }
    struct F {
      bool await_ready() noexcept { return false; }
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> h) noexcept { return h.promise().next; }
      void await_resume() noexcept {}
    };
    F final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { e = std::current_exception(); }
  };
  std::coroutine_handle<promise_type> h;
  bool await_ready() { return h.done(); }
  void await_suspend(std::coroutine_handle<> n) { h.promise().next = n; }
  void await_resume() {
    if (h.promise().e) std::rethrow_exception(h.promise().e);
  }
};
std::coroutine_handle<> w;
struct W {
  bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> h) { w = h; }
  void await_resume() {}
};
T in(int x) {
  std::string s(100, 'a');
  co_await W{};
  if (x) throw std::runtime_error("boom" + s.substr(0, 2));
}
T out() {
  for (int i = 0; i < 2; ++i) {
    std::string s(50, 'b');
    try {
      co_await in(i);
      puts("ok");
    } catch (const std::runtime_error& e) {
      puts(e.what());
    }
  }
  throw std::logic_error("end");
}
int main() {
  T t = out();
  while (!t.h.done()) w.resume();
  try {
    t.await_resume();
  } catch (const std::exception& e) {
    puts(e.what());
  }
}
