#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <set>

#include "http/server/event_loop.h"
#include "http/server/recent_use.h"
#include "http/server/request_reader.h"
#include "http/server/send_turns.h"

namespace driftway {

class Session;

// What the connections of one server share.
struct Sessions {
  HttpServer::Handler handler;
  HttpLimits limits;
  EventLoop loop;
  SendTurns turns{limits.bytes_per_second};
  RecentUse use{limits.bytes_per_second};
  std::map<IpAddress, std::list<Session*>> queues;  // By source. Only the first may book a turn.
  std::deque<Session*> heavy;  // The first in each heavy source's queue. Only the first few of these have booked.
  std::map<IpAddress, std::set<Session*>> by_source;  // Those that the limits apply to.
  std::map<int, std::unique_ptr<Session>> open;       // By descriptor.
  std::atomic<std::uint64_t> deferred = 0;
  std::atomic<std::uint64_t> requests = 0;
  std::atomic<std::uint64_t> malformed = 0;
  std::atomic<std::uint64_t> bytes_sent = 0;

  // Ends a connection of the source that has most, if that leaves it no fewer than the newcomer's will have.
  void make_room_for(const IpAddress& remote);
};

// One connection. Each step ends by going on to another, by waiting, or by closing, which destroys the session.
// It receives at most once and sends at most one piece before it waits, so that no client can hold the thread.
class Session final : public EventLoop::Waiter {
 public:
  Session(Sessions& shared, Descriptor socket, const IpAddress& remote, ConnectionCensus::Ticket ticket);

  void resume() override;
  void evict();  // It stops counting at once, and closes in its next step.

 private:
  using Step = void (Session::*)();
  using Readiness = EventLoop::Readiness;

  void receive();
  void parse();
  void answer();
  void respond(HttpResponse response);
  void join_queue();
  void ask_for_turn();
  void book_turn();
  void take_turn();
  void leave_queue();
  void send();
  void finish();
  void discard();
  void close();

  void then(Step step, Readiness readiness, EventLoop::Instant until = EventLoop::kNever);
  void close_after(std::chrono::nanoseconds time) { deadline_ = EventLoop::now() + time; }
  bool admits(std::size_t bytes);
  EventLoop::Instant book_piece();
  void release();

  Sessions& shared_;
  ConnectionCensus::Ticket ticket_;
  IpAddress source_;
  bool is_limited_;  // By the rate.
  Step step_ = &Session::receive;
  EventLoop::Instant deadline_;
  std::uint64_t downloads_ = 0;
  std::uint64_t large_downloads_ = 0;
  EventLoop::Instant retry_at_ = EventLoop::kNever;  // If its last download was refused.

  RequestReader reader_;
  bool stream_has_ended_ = false;
  std::optional<HttpRequest> request_;

  std::shared_ptr<const std::string_view> body_;
  std::optional<int> body_file_;
  std::size_t body_bytes_ = 0;          // To send in all.
  std::string head_;                    // What is not yet sent of it,
  std::string_view piece_;              // of the part of the body that has this turn,
  std::string_view rest_;               // and of the body after that.
  EventLoop::Instant turn_;             // Booked for `piece_`.
  std::chrono::nanoseconds time_left_;  // The deadline stands still in the queue.
};

}  // namespace driftway
