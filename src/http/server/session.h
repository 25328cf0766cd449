#pragma once

#include "http/server/event_loop.h"
#include "http/server/response_writer.h"
#include "http/server/shared_line.h"

namespace driftway {

struct Sessions;

// One connection. Each step ends by going on to another, by waiting, or by closing, which destroys the session.
// It receives at most once and sends at most one piece before it waits, so that no client can hold the thread.
class Session final : public EventLoop::Waiter {
 public:
  Session(Sessions& shared, Descriptor socket, const IpAddress& client, ConnectionCensus::Ticket ticket);

  void resume() override;
  void evict();                       // It stops counting at once, and closes in its next step.
  void take_turn(std::size_t bytes);  // For which it has queued.
  void wake();                        // If it waits for its answer, it asks again in its next step.
  EventLoop::Instant still_since() const { return still_since_; }  // Its start, last request or last bytes sent.
  bool is_between_requests() const { return has_answered_ && step_ == &Session::receive; }

 private:
  using Step = void (Session::*)();
  using Readiness = EventLoop::Readiness;

  void receive();
  void parse();
  void answer();
  void await_answer();
  void respond(HttpResponse response);
  void queue();
  void await_turn();
  void send();
  void finish();
  void discard();
  void close();

  void then(Step step, Readiness readiness, EventLoop::Instant until = EventLoop::kNever);
  void close_after(std::chrono::nanoseconds time) { deadline_ = EventLoop::now() + time; }
  void release();
  Readiness sign_of_leaving() const { return has_begun_response_ ? Readiness::kBroken : Readiness::kEndedByPeer; }

  Sessions& shared_;
  ConnectionCensus::Ticket ticket_;
  IpAddress client_;
  bool is_limited_;  // By the rate.
  MonthlyCap* cap_;  // Null if none applies.
  Step step_ = &Session::receive;
  EventLoop::Instant deadline_;
  EventLoop::Instant still_since_ = EventLoop::now();

  RequestReader reader_;
  bool has_answered_ = false;
  bool stream_has_ended_ = false;
  std::optional<HttpRequest> request_;

  bool has_begun_response_ = false;  // With ResponseWriter::kStart, before it has one.
  ResponseWriter writer_;
  std::optional<SharedLine::Place> place_;
  std::size_t turn_bytes_ = 0;          // That it may still send before it queues again.
  std::size_t paid_bytes_ = 0;          // That the cap has counted, and that are not yet sent.
  std::chrono::nanoseconds time_left_;  // The deadline stands still in the queue.
};

}  // namespace driftway
