#include "node/committer.h"

#include "base/large_chore.h"
#include "base/thread_name.h"

namespace driftway {
namespace {

constexpr Seconds kIdleBeforeCompaction{1};

}  // namespace

Committer::Committer(Store& store, std::function<void(std::exception_ptr)> on_done)
    : store_(store), on_done_(std::move(on_done)), thread_([this](const std::stop_token& stop) { work(stop); }) {}

std::future<Milliseconds> Committer::commit(std::span<const Write> writes) {
  Request request{writes};
  std::future<Milliseconds> done = request.done.get_future();
  requests_.send(std::move(request));
  return done;
}

Milliseconds Committer::busy_for() const {
  const Time now = Time::clock::now();
  return std::chrono::floor<Milliseconds>(now - std::min(now, busy_since_.load()));
}

// A compaction keeps commits waiting. So it comes after the head has moved on, when the next close is furthest away.
void Committer::work(const std::stop_token& stop) {
  name_this_thread("store");
  for (bool head_has_moved = false; !stop.stop_requested();) {
    std::optional<Request> request =
        requests_.receive(stop, head_has_moved ? Time::clock::now() + kIdleBeforeCompaction : Time::max());
    busy_since_ = Time::clock::now();
    std::exception_ptr failure;
    try {
      if (request) {
        head_has_moved |= std::ranges::count(request->writes, Key{Table::kHead}, &Write::key) != 0;
        store_.commit(request->writes);
        request->done.set_value(busy_for());
        on_done_(nullptr);
      } else if (const std::unique_lock turn(large_chore, std::try_to_lock);
                 turn && std::exchange(head_has_moved, false)) {
        store_.compact();
      }
    } catch (...) {
      failure = std::current_exception();
    }
    // Handed over whole, so that only one thread ever holds it.
    if (failure) {
      if (request) request->done.set_exception(std::exchange(failure, nullptr));
      on_done_(std::move(failure));
    }
    busy_since_ = Time::max();
  }
}

}  // namespace driftway
