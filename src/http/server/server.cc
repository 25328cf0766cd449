#include "http/server/server.h"

#include <fmt/chrono.h>
#include <sys/sendfile.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/status.hpp>
#include <boost/beast/http/string_body.hpp>
#include <csignal>
#include <deque>
#include <thread>

#include "base/loopback.h"
#include "http/server/send_turns.h"
#include "net/acceptor.h"

namespace driftway {
namespace {

namespace http = boost::beast::http;

constexpr SendTurns::Instant kNever = SendTurns::Instant::max();
constexpr Milliseconds kLinger{1'000};
constexpr std::size_t kDiscardBytes = 4096;
constexpr Milliseconds kBetweenTries{20};  // Of a request whose answer is not ready.
constexpr std::uint64_t kMostFilesARefresh = 4;
constexpr const char* kRetryAfterSeconds = "5";

struct Shared {
  HttpServer::Handler handler;
  HttpLimits limits;
  SendTurns turns{limits.bytes_per_second};
  std::map<IpAddress, std::deque<asio::steady_timer*>> queues;  // By source. Only the first has booked a turn.
  std::atomic<std::uint64_t> deferred = 0;
  std::atomic<std::uint64_t> requests = 0;
  std::atomic<std::uint64_t> malformed = 0;
  std::atomic<std::uint64_t> bytes_sent = 0;
};

SendTurns::Instant now() { return std::chrono::steady_clock::now(); }

HttpError refusal_of(ErrorCode failure, const HttpLimits& limits) {
  if (failure == http::error::body_limit) {
    return {HttpStatus::kTooLarge, "body", "it is longer than {} bytes", limits.body_bytes};
  }
  if (failure == http::error::header_limit || failure == http::error::buffer_overflow) {
    return {HttpStatus::kHeadersTooLarge, "headers", "they are longer than {} bytes", limits.header_bytes};
  }
  return {HttpStatus::kBadRequest, "request", "it is not HTTP/1.1: {}", failure.message()};
}

// Beast's serializer would need a write of its own for the head, or a buffer for each field.
std::string head_of(const HttpResponse& response, bool is_http_1_0, bool keep_alive) {
  const auto status = static_cast<unsigned>(response.status);
  std::string head =
      fmt::format("HTTP/1.{} {} {}\r\nDate: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", is_http_1_0 ? 0 : 1, status,
                  std::string(http::obsolete_reason(http::int_to_status(status))), fmt::gmtime(std::time(nullptr)));
  if (keep_alive == is_http_1_0) head += keep_alive ? "Connection: keep-alive\r\n" : "Connection: close\r\n";
  head += response.headers.lines();
  if (response.status != HttpStatus::kNotModified) head += fmt::format("Content-Length: {}\r\n", response.body->size());
  return head += "\r\n";
}

// One connection. It lives for as long as an operation on its socket is under way.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(TcpSocket socket, Acceptor::Ticket ticket, Shared& shared, const std::optional<IpAddress>& limited_source)
      : socket_(std::move(socket)),
        ticket_(std::move(ticket)),
        shared_(shared),
        limited_source_(limited_source),
        timeout_(socket_.get_executor(), kNever),
        turn_(socket_.get_executor()),
        buffer_(shared.limits.header_bytes + shared.limits.body_bytes) {}

  void read() {
    parser_.emplace();
    parser_->header_limit(shared_.limits.header_bytes);
    parser_->body_limit(shared_.limits.body_bytes);
    close_after(shared_.limits.request_timeout);
    http::async_read(socket_, buffer_, *parser_,
                     [self = shared_from_this()](ErrorCode failure, std::size_t) { self->answer(failure); });
  }

 private:
  // Setting a timer is a system call, so a deadline that only moves later waits for the timer to ring.
  void close_after(std::chrono::nanoseconds wait) {
    deadline_ = now() + wait;
    if (deadline_ < timeout_.expiry()) watch_deadline();
  }

  void watch_deadline() {
    timeout_.expires_at(deadline_);
    timeout_.async_wait([session = weak_from_this()](ErrorCode failure) {
      const auto self = session.lock();
      if (!self || failure) return;
      if (now() < self->deadline_) return self->watch_deadline();
      self->socket_.close(failure);
    });
  }

  template <typename Next>
  auto after_sending(Next next) {
    return [self = shared_from_this(), next](ErrorCode failure, std::size_t size) {
      self->shared_.bytes_sent += size;
      if (!failure) next();
    };
  }

  void answer(ErrorCode failure) {
    if (failure) {
      const bool is_about_http = failure.category() == make_error_code(http::error::bad_method).category();
      if (!is_about_http || failure == http::error::end_of_stream) return;
      ++shared_.malformed;
      keep_alive_ = false;
      return write(response_of(refusal_of(failure, shared_.limits)));
    }
    ++shared_.requests;
    auto& request = parser_->get();
    keep_alive_ = request.keep_alive();
    handle({std::string(request.method_string()), std::string(request.target()),
            std::string(request[http::field::if_none_match]), std::move(request.body()),
            std::string(request[http::field::host])});
  }

  void handle(HttpRequest request) {
    if (std::optional<HttpResponse> response = shared_.handler(request)) return write(std::move(*response));
    close_after(shared_.limits.response_timeout);
    turn_.expires_after(kBetweenTries);
    turn_.async_wait([self = shared_from_this(), request = std::move(request)](ErrorCode) { self->handle(request); });
  }

  // A client that is refused the later files of its refresh must download the first again elsewhere.
  bool admits(std::size_t bytes) {
    if (bytes <= SendTurns::kShortBytes) return true;
    const bool is_under_way = downloads_ > 0 && downloads_ < kMostFilesARefresh;
    if (!is_under_way && shared_.turns.is_crowded(now(), bytes)) return false;
    ++downloads_;
    return true;
  }

  void write(HttpResponse response) {
    const bool sends_body = response.status != HttpStatus::kNotModified && parser_->get().method() != http::verb::head;
    if (limited_source_ && sends_body && !admits(response.body->size())) {
      ++shared_.deferred;
      response = response_of({HttpStatus::kUnavailable, "node", "its line is busy: try later, or another node"});
      response.headers.set("Retry-After", kRetryAfterSeconds);
    }
    head_ = head_of(response, parser_->get().version() == 10, keep_alive_);
    body_ = std::move(response.body);
    close_after(shared_.limits.response_timeout);
    if (limited_source_ || !sends_body || !response.body_file) return send(head_, sends_body ? *body_ : "");
    ErrorCode ignored;
    socket_.non_blocking(true, ignored);
    asio::async_write(socket_, asio::buffer(head_),
                      after_sending([this, file = *response.body_file] { send_file(file, 0); }));
  }

  void send(std::string_view head, std::string_view body) {
    const std::string_view piece = limited_source_ ? body.substr(0, shared_.turns.piece_bytes()) : body;
    in_turn(head.size() + piece.size(), [this, head, piece, rest = body.substr(piece.size())] {
      asio::async_write(socket_, std::array{asio::buffer(head), asio::buffer(piece)},
                        after_sending([this, rest] { rest.empty() ? finish() : send({}, rest); }));
    });
  }

  // A source's connections book one after another, so that opening many gains it no larger share.
  void in_turn(std::size_t bytes, std::function<void()> start) {
    if (!limited_source_) return start();
    const bool is_first = !shared_.queues.contains(*limited_source_);
    if (is_first && shared_.turns.is_idle(now())) {  // The usual case needs no timer.
      shared_.turns.book(now(), bytes);
      return start();
    }
    const auto time_left = std::exchange(deadline_, kNever) - now();
    auto book = [self = shared_from_this(), bytes, time_left, start = std::move(start)](ErrorCode) {
      self->turn_.expires_at(self->shared_.turns.book(now(), bytes));
      self->turn_.async_wait([self, time_left, start](ErrorCode) {
        self->leave_queue();
        self->close_after(time_left);
        start();
      });
    };
    shared_.queues[*limited_source_].push_back(&turn_);
    if (is_first) return book({});
    turn_.expires_at(kNever);
    turn_.async_wait(std::move(book));
  }

  void leave_queue() {
    auto& queue = shared_.queues.at(*limited_source_);
    queue.pop_front();
    if (queue.empty()) {
      shared_.queues.erase(*limited_source_);
    } else {
      queue.front()->cancel();
    }
  }

  // Beast has no sendfile on Linux.
  void send_file(int file, off_t offset) {
    const ssize_t sent = sendfile(socket_.native_handle(), file, &offset, body_->size() - offset);
    if (sent < 0 && errno != EAGAIN) return;
    shared_.bytes_sent += std::max<ssize_t>(sent, 0);
    if (offset == std::ssize(*body_)) return finish();
    socket_.async_wait(TcpSocket::wait_write, [self = shared_from_this(), file, offset](ErrorCode failure) {
      if (!failure) self->send_file(file, offset);
    });
  }

  void finish() {
    body_.reset();
    if (keep_alive_) return read();
    ErrorCode ignored;
    socket_.shutdown(TcpSocket::shutdown_send, ignored);
    close_after(kLinger);
    discard();
  }

  // Closing a socket with unread bytes resets the connection, and the client might never see the response.
  void discard() {
    buffer_.clear();
    socket_.async_read_some(buffer_.prepare(std::min(kDiscardBytes, buffer_.max_size())),
                            [self = shared_from_this()](ErrorCode failure, std::size_t) {
                              if (!failure) self->discard();
                            });
  }

  TcpSocket socket_;
  Acceptor::Ticket ticket_;
  Shared& shared_;
  std::optional<IpAddress> limited_source_;  // Empty if the rate does not apply.
  SendTurns::Instant deadline_ = kNever;
  asio::steady_timer timeout_;
  asio::steady_timer turn_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  std::uint64_t downloads_ = 0;
  bool keep_alive_ = false;
  std::string head_;
  std::shared_ptr<const std::string_view> body_;
};

}  // namespace

struct HttpServer::Loop {
  Loop(const std::vector<Endpoint>& listen, Handler handler, HttpLimits limits)
      : shared{std::move(handler), limits},
        acceptor(context, listen, limits.connections,
                 [this](TcpSocket socket, const Endpoint& remote, Acceptor::Ticket ticket) {
                   const bool is_exempt = shared.limits.connections.exempts_loopback && is_loopback(remote.ip);
                   const bool is_limited = shared.limits.bytes_per_second != 0 && !is_exempt;
                   const auto source = is_limited ? std::optional(source_of(remote.ip)) : std::nullopt;
                   std::make_shared<Session>(std::move(socket), std::move(ticket), shared, source)->read();
                 }),
        thread([this] { run(); }) {
    acceptor.wait_for_first_bytes();
  }

  void run() {
    // sendfile has no MSG_NOSIGNAL.
    sigset_t broken_pipe;
    sigemptyset(&broken_pipe);
    sigaddset(&broken_pipe, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
    context.run();
  }

  Shared shared;
  asio::io_context context{1};
  Acceptor acceptor;
  std::jthread thread;
};

HttpServer::HttpServer(const std::vector<Endpoint>& listen, Handler handler, HttpLimits limits)
    : loop_(std::make_unique<Loop>(listen, std::move(handler), limits)) {}

HttpServer::~HttpServer() { loop_->context.stop(); }

std::map<std::string, std::uint64_t> HttpServer::counters() const {
  return {{"http_requests", loop_->shared.requests},
          {"http_requests_malformed", loop_->shared.malformed},
          {"http_requests_deferred", loop_->shared.deferred},
          {"http_bytes_sent", loop_->shared.bytes_sent},
          {"http_connections_refused", loop_->acceptor.refused()}};
}

}  // namespace driftway
