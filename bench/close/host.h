// One machine of the simulated network: the real Protocol, on one core and one line.
//
// Each host has a clock and an agenda of its own. Nothing reaches another in under kLeastDelay, so threads can run all
// hosts side by side for that long.
#pragma once

#include <atomic>
#include <mutex>

#include "bench/close/core.h"
#include "bench/close/eve.h"
#include "lab/wire/stream_queue.h"
#include "lab/world/dice.h"
#include "protocol/protocol.h"

namespace driftway::bench {

inline constexpr Milliseconds kLeastDelay{10};
inline constexpr FineTime kClose{std::chrono::hours{1}};

struct Traffic {
  double messages_out = 0;
  double bytes_out = 0;
  double messages_in = 0;
  double bytes_in = 0;
};

// What a host did from the close on.
struct Reading {
  std::optional<FineTime> serves_at;  // Clients can fetch the verdict.
  std::optional<FineTime> sealed_at;  // It has also judged the block itself.
  std::string log;
  std::map<std::string, double> amounts;   // Until it has sealed.
  std::map<std::string, Traffic> traffic;  // Likewise, by kind.
};

class Host final : private Archive {
 public:
  Host(std::uint32_t number, Eve& eve, const Plan& plan, std::deque<Host>& all);

  FineTime next_due() const { return next_due_; }
  void run_before(FineTime end);
  NodeView view() const { return protocol_->view(); }

  Site& site;
  Reading reading;

 private:
  struct Entry {
    FineTime time;
    std::uint64_t order = 0;
    std::function<void()> action;
    bool operator<(const Entry& other) const { return std::pair(time, order) > std::pair(other.time, other.order); }
  };
  struct Lane {  // One direction of the line.
    Line line;
    StreamQueue queue{line};
    bool is_due = false;
  };
  struct End {
    Host* far = nullptr;
    FineTime last_arrival;  // There.
  };
  using Shared = std::shared_ptr<const Bytes>;  // Null closes the link.

  std::optional<Bytes> get(const Key& key) const override;
  bool is_up() const;
  void post(Host& to, FineTime time, std::function<void()> action);
  Nanoseconds delay_to(const Host& other);
  void take(Event event);
  void use_core();
  void begin_step();
  void end_step();
  void store(std::vector<Write> writes);
  void add_to(std::string_view amount, double more);
  bool is_measuring() const { return now_ >= kClose && !reading.sealed_at; }
  void let_in(const Arrival& arrival);
  bool withholds(const Bytes& message) const;
  void dial(const Endpoint& endpoint);
  void send(LinkId link, Shared message);
  void carry(LinkId link, Host& far, std::size_t bytes, std::optional<Shared> completed);
  void pass(Lane& lane, LinkId link, std::size_t bytes, StreamQueue::Passed passed);
  void feed(Lane& lane);
  void receive(LinkId link, const Shared& message);

  const Eve& eve_;
  const Plan& plan_;
  std::deque<Host>& all_;
  Dice dice_;
  const Milliseconds delay_;
  FineTime now_;

  std::mutex mutex_;  // For the next two, since others post.
  std::vector<Entry> agenda_;
  std::atomic<FineTime> next_due_ = FineTime::max();
  std::uint64_t posted_ = 0;

  Lane up_;
  Lane down_;
  std::map<LinkId, End> ends_;

  std::unique_ptr<Protocol> protocol_;
  Core core_;
  FineTime core_due_ = FineTime::max();
  FineTime wake_at_;
  FineTime synced_at_;
  bool has_just_ticked_ = false;
  std::deque<Event> inbox_;
  Effects effects_;  // Of the step that is under way.
  std::array<std::deque<Job>, Core::kThreads.size()> jobs_;
  std::array<Finished, Core::kThreads.size()> results_;
};

}  // namespace driftway::bench
