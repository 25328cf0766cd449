#include "http/server/session.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "http/server/sessions.h"

namespace driftway {
namespace {

constexpr Milliseconds kLinger{1'000};
constexpr std::size_t kBytesAReceive = 4096;
constexpr int kMostUnsentBytes = 128 << 10;
constexpr std::size_t kMostPaidAheadBytes = 16 << 10;

EventLoop::Instant now() { return EventLoop::now(); }

}  // namespace

Session::Session(Sessions& shared, Descriptor socket, const IpAddress& client, ConnectionCensus::Ticket ticket)
    : Waiter(shared.loop, std::move(socket)),
      shared_(shared),
      ticket_(std::move(ticket)),
      client_(client),
      is_limited_(shared.limits.bytes_per_second != 0 && !shared.limits.connections.exempts(client)),
      cap_(shared.limits.connections.exempts(client) ? nullptr : shared.limits.cap.get()),
      deadline_(now() + shared.limits.request_timeout),
      reader_(shared.limits) {
  if (!shared.limits.connections.exempts(client)) shared.by_client[client_].insert(this);
  if (cap_ != nullptr) cap_->count_connection(client_);
  // What piled up in the kernel would hide a slow reader's progress, and a limited one's pieces would all leave at
  // once.
  const int most_unsent_bytes = is_limited_ ? 1 : kMostUnsentBytes;
  setsockopt(descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &most_unsent_bytes, sizeof most_unsent_bytes);
}

void Session::resume() { now() >= deadline_ ? close() : (this->*step_)(); }

void Session::evict() {
  if (place_) shared_.line.leave(*place_, descriptor());
  release();
  then(&Session::close, Readiness::kNone, now());
}

void Session::then(Step step, Readiness readiness, EventLoop::Instant until) {
  step_ = step;
  wait(readiness, std::min(until, deadline_));
}

void Session::receive() {
  std::array<char, kBytesAReceive> bytes;  // NOLINT(*-member-init): filling it would touch a cold page.
  const ssize_t size = recv(descriptor(), bytes.data(), bytes.size(), 0);
  if (size < 0) return errno == EAGAIN ? then(&Session::receive, Readiness::kReadable) : close();
  stream_has_ended_ = size == 0;
  reader_.add({bytes.data(), static_cast<std::size_t>(size)});
  parse();
}

void Session::parse() {
  try {
    request_ = reader_.next(stream_has_ended_);
  } catch (const HttpError& refusal) {
    ++shared_.malformed;
    return respond(response_of(refusal));
  }
  if (!request_ && reader_.take_continue()) {
    constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    if (::send(descriptor(), kContinue.data(), kContinue.size(), MSG_NOSIGNAL) != std::ssize(kContinue)) return close();
  }
  if (!request_) return stream_has_ended_ ? close() : then(&Session::receive, Readiness::kReadable);
  ++shared_.requests;
  still_since_ = now();
  if (!shared_.limits.connections.exempts(client_)) request_->client = client_;
  request_->wake = shared_.bell.ringer();
  answer();
}

void Session::answer() {
  if (std::optional<HttpResponse> response = shared_.handler(request_.value())) return respond(std::move(*response));
  deadline_ = EventLoop::kNever;
  then(&Session::await_answer, sign_of_leaving(), still_since_ + shared_.limits.answer_timeout);
}

// Nobody should work for a client that has gone. One that has only ended its own side looks the same, until it is sent
// something: only the first then resets the connection.
void Session::await_answer() {
  pollfd socket{.fd = descriptor(), .events = POLLRDHUP};
  poll(&socket, 1, 0);
  if ((socket.revents & (POLLHUP | POLLERR)) != 0) return close();
  if (socket.revents != 0 && !std::exchange(has_begun_response_, true)) {
    constexpr std::string_view kStart = ResponseWriter::kStart;
    if (cap_ != nullptr && !cap_->spend(client_, kStart.size())) return close();
    if (::send(descriptor(), kStart.data(), kStart.size(), MSG_NOSIGNAL) != std::ssize(kStart)) return close();
  }
  if (now() < still_since_ + shared_.limits.answer_timeout) return answer();
  respond(response_of(HttpError(HttpStatus::kUnavailable, "node", "busy")));
}

void Session::wake() {
  if (step_ == &Session::await_answer) wait(sign_of_leaving(), now());
}

void Session::respond(HttpResponse response) {
  request_.reset();
  const bool allows_other_origins = response.allows_other_origins;
  const HttpRefusal when_busy = response.is_refused_tersely ? HttpRefusal::kBusyInBrief : HttpRefusal::kBusy;
  const auto write = [&, sent = std::exchange(has_begun_response_, false)](ResponseWriter writer) {
    writer_ = std::move(writer);
    if (sent) writer_.skip_start();
  };
  write(ResponseWriter(std::move(response), reader_.style()));
  if (cap_ != nullptr && !cap_->admits(client_, writer_.bytes_left())) {
    ++shared_.capped;
    write(ResponseWriter::refusal(HttpRefusal::kCapped, allows_other_origins, reader_.style()));
  }
  close_after(shared_.limits.response_timeout);
  if (!is_limited_) {
    turn_bytes_ = writer_.bytes_left();
    return send();
  }
  place_ = shared_.line.admit(now(), client_, writer_.bytes_left());
  if (!place_) {
    ++shared_.deferred;
    write(ResponseWriter::refusal(when_busy, allows_other_origins, reader_.style()));
    place_ = shared_.line.admit_refusal(client_, writer_.bytes_left());
    if (!place_) return close();
  }
  const bool is_next = shared_.line.is_idle(now());
  queue();
  if (is_next) return take_turn(shared_.line.take_turn(now()).value().bytes);  // The usual case needs no wake-up.
  await_turn();
}

void Session::queue() {
  time_left_ = std::exchange(deadline_, EventLoop::kNever) - now();
  shared_.line.queue(place_.value(), descriptor(), writer_.bytes_left());
}

void Session::await_turn() {
  shared_.pacer.schedule();
  then(&Session::await_turn, Readiness::kNone);
}

void Session::take_turn(std::size_t bytes) {
  turn_bytes_ = bytes;
  close_after(time_left_);
  send();
}

void Session::send() {
  if (paid_bytes_ == 0) {  // A piece at a time, or clients that ask and hang up would use the cap up.
    paid_bytes_ = cap_ == nullptr ? turn_bytes_ : std::min(turn_bytes_, kMostPaidAheadBytes);
    if (cap_ != nullptr && !cap_->spend(client_, paid_bytes_)) return close();
  }
  const ssize_t sent = writer_.send(descriptor(), paid_bytes_);
  if (sent < 0) return errno == EAGAIN ? then(&Session::send, Readiness::kWritable) : close();
  shared_.bytes_sent += sent;
  deadline_ = std::min(deadline_ + std::chrono::microseconds(sent * std::micro::den / kSlowestBytesASecond),
                       now() + shared_.limits.response_timeout);
  turn_bytes_ -= sent;
  paid_bytes_ -= sent;
  if (turn_bytes_ != 0) return then(&Session::send, Readiness::kWritable);
  if (writer_.bytes_left() == 0) return finish();
  queue();
  await_turn();
}

void Session::finish() {
  has_answered_ = true;
  if (!std::exchange(writer_, {}).keeps_alive()) {
    shutdown(descriptor(), SHUT_WR);
    close_after(kLinger);
    return then(&Session::discard, Readiness::kReadable);
  }
  close_after(shared_.limits.request_timeout);
  reader_.has_unread() ? then(&Session::parse, Readiness::kNone, now()) : then(&Session::receive, Readiness::kReadable);
}

// Closing a socket with unread bytes resets the connection, and the client might never see the response.
void Session::discard() {
  const ssize_t size = recv(descriptor(), nullptr, INT_MAX, MSG_TRUNC);
  size > 0 || (size < 0 && errno == EAGAIN) ? then(&Session::discard, Readiness::kReadable) : close();
}

void Session::release() {
  ticket_.reset();
  const auto own = shared_.by_client.find(client_);
  if (own != shared_.by_client.end() && own->second.erase(this) != 0 && own->second.empty())
    shared_.by_client.erase(own);
}

void Session::close() {
  release();
  shared_.open.erase(descriptor());
}

}  // namespace driftway
