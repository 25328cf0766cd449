// A message passes its sender's line, is held for half the round trip, is really sent, and passes its receiver's line.
// A dial takes one round trip.
#include <condition_variable>
#include <thread>

#include "base/thread_name.h"
#include "lab/wire/stream_queue.h"
#include "lab/wire/wire.h"
#include "net/tcp_links.h"

namespace driftway {
namespace {

class WiredLinks final : public Links, private LinkHandler {
 public:
  WiredLinks(std::shared_ptr<WiredMachine> machine, std::unique_ptr<Links> real)
      : machine_(std::move(machine)), real_(std::move(real)), up_(machine_->up), down_(machine_->down) {}
  ~WiredLinks() override { stop(); }

  void start(LinkHandler& handler) override {
    handler_ = &handler;
    real_->start(*this);
    thread_ = std::jthread([this](const std::stop_token& stopping) { run(stopping); });
  }

  void stop() override {
    thread_ = {};
    real_->stop();
  }

  void dial(const Endpoint& remote) override {
    const FineTime due = std::chrono::steady_clock::now() + round_trip(remote);
    change([&] { timers_.emplace(due, [this, remote] { real_->dial(remote); }); });
  }

  void send(LinkId link, std::shared_ptr<const Bytes> message) override {
    change([&] {
      const auto delay = one_way_delays_.find(link);
      if (delay == one_way_delays_.end()) return;
      if (up_.queued_bytes(link) + message->size() > most_queued_bytes_) return real_->close(link);
      up_.push(link, message->size(),
               once_passed(delay->second, [this, link, message] { real_->send(link, message); }));
    });
  }

  void also_listen(std::vector<Endpoint> endpoints) override { real_->also_listen(std::move(endpoints)); }
  void close(LinkId link) override { real_->close(link); }
  void consumed(LinkId link) override { real_->consumed(link); }
  std::map<std::string, std::uint64_t> counters() const override { return real_->counters(); }

 private:
  using Action = std::function<void()>;

  void opened(LinkId link, const Endpoint& remote, bool dialled) override {
    const Nanoseconds delay = round_trip(remote) / 2;
    change([&] {
      one_way_delays_.emplace(link, delay);
      down_.push(link, 0, once_passed({}, [=, this] { handler_->opened(link, remote, dialled); }));
    });
  }

  void dial_failed(const Endpoint& remote) override {
    change([&] { timers_.emplace(FineTime{}, [this, remote] { handler_->dial_failed(remote); }); });
  }

  void received(LinkId link, Bytes message) override {
    const auto held = std::make_shared<Bytes>(std::move(message));
    change([&] {
      down_.push(link, held->size(),
                 once_passed({}, [this, link, held] { handler_->received(link, std::move(*held)); }));
    });
  }

  void closed(LinkId link) override {
    change([&] {
      one_way_delays_.erase(link);
      up_.drop(link);
      down_.push(link, 0, once_passed({}, [this, link] { handler_->closed(link); }));
    });
  }

  Microseconds round_trip(const Endpoint& remote) const {
    return machine_->still_to_inject(machine_->settings.link_round_trip(remote), remote.ip);
  }

  StreamQueue::Passed once_passed(Nanoseconds delay, Action action) {
    return [this, delay, then = std::move(action)](FineTime passed) { timers_.emplace(passed + delay, then); };
  }

  template <typename Edit>
  void change(const Edit& edit) {
    {
      const std::scoped_lock lock(mutex_);
      edit();
      changed_ = true;
    }
    wake_.notify_one();
  }

  void run(const std::stop_token& stopping) {
    name_this_thread("lab-wire");
    std::unique_lock lock(mutex_);
    while (!stopping.stop_requested()) {
      changed_ = false;
      const FineTime now = std::chrono::steady_clock::now();
      const FineTime feed_at = std::min(up_.feed(now), down_.feed(now));
      const FineTime due = timers_.empty() ? FineTime::max() : timers_.begin()->first;
      if (due > now) {
        wake_.wait_until(lock, stopping, std::min(feed_at, due), [this] { return changed_; });
        continue;
      }
      const auto timer = timers_.extract(timers_.begin());
      lock.unlock();
      timer.mapped()();
      lock.lock();
    }
  }

  std::shared_ptr<WiredMachine> machine_;
  std::unique_ptr<Links> real_;
  LinkHandler* handler_ = nullptr;
  const std::size_t most_queued_bytes_ = TcpOptions{}.link_queue_bytes;  // The real queue never sees this backlog.

  std::mutex mutex_;
  std::condition_variable_any wake_;
  bool changed_ = false;
  std::map<LinkId, Nanoseconds> one_way_delays_;  // Of the open links.
  StreamQueue up_;
  StreamQueue down_;
  std::multimap<FineTime, Action> timers_;  // Those of one time keep their order.
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Links> Wire::wrap(std::unique_ptr<Links> real) const {
  return std::make_unique<WiredLinks>(machine_, std::move(real));
}

}  // namespace driftway
