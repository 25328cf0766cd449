#include "http/server/session.h"

#include <fmt/chrono.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

namespace driftway {
namespace {

constexpr Milliseconds kLinger{1'000};
constexpr std::size_t kBytesAReceive = 4096;
constexpr Milliseconds kBetweenTries{20};  // Of a request whose answer is not ready.
constexpr std::uint64_t kMostFilesARefresh = 4;
constexpr std::uint64_t kMostFilesAnExport = 16;
constexpr std::uint64_t kMostLargeFilesAnExport = 2;  // Its block and its state.
constexpr Seconds kRetryAfter{5};
constexpr std::size_t kMostHeavyTurns = 4;  // Their pieces take 0.1 s, which makes no crowd.
constexpr std::size_t kPlacesForThePatient = 2;
constexpr int kMostUnsentBytes = 128 << 10;
constexpr std::size_t kUsualHeadBytes = 512;

EventLoop::Instant now() { return EventLoop::now(); }

bool is_large(std::size_t bytes) { return bytes > RecentUse::kUsualBytes; }

const std::string& date_line() {
  thread_local std::pair<std::time_t, std::string> last;
  if (const std::time_t second = std::time(nullptr); second != last.first) {
    last = {second, fmt::format("\r\nDate: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", fmt::gmtime(second))};
  }
  return last.second;
}

std::string head_of(const HttpResponse& response, RequestReader::Style style) {
  const auto status = std::to_underlying(response.status);
  const auto reason = obsolete_reason(static_cast<boost::beast::http::status>(status));
  std::string head;
  head.reserve(kUsualHeadBytes);
  head.append(style.is_http_1_0 ? "HTTP/1.0 " : "HTTP/1.1 ").append(std::to_string(status)).append(" ");
  head.append(reason.data(), reason.size()).append(date_line());
  if (style.keeps_alive == style.is_http_1_0) {
    head += style.keeps_alive ? "Connection: keep-alive\r\n" : "Connection: close\r\n";
  }
  head += response.headers.lines();
  if (response.status != HttpStatus::kNotModified) {
    head.append("Content-Length: ").append(std::to_string(response.body->size())).append("\r\n");
  }
  head += "\r\n";
  return head;
}

ssize_t send_both(int socket, std::string_view first, std::string_view second, int flags) {
  std::array parts{iovec{const_cast<char*>(first.data()), first.size()},
                   iovec{const_cast<char*>(second.data()), second.size()}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return sendmsg(socket, &message, flags | MSG_NOSIGNAL);
}

}  // namespace

void Sessions::make_room_for(const IpAddress& remote) {
  const auto own = by_source.find(source_of(remote));
  const std::size_t wanted = 1 + (own == by_source.end() ? 0 : own->second.size());
  const auto most = std::ranges::max_element(by_source, {}, [](const auto& each) { return each.second.size(); });
  if (most != by_source.end() && most->second.size() > wanted) (*most->second.begin())->evict();
}

Session::Session(Sessions& shared, Descriptor socket, const IpAddress& remote, ConnectionCensus::Ticket ticket)
    : Waiter(shared.loop, std::move(socket)),
      shared_(shared),
      ticket_(std::move(ticket)),
      source_(source_of(remote)),
      is_limited_(shared.limits.bytes_per_second != 0 && !shared.limits.connections.exempts(remote)),
      deadline_(now() + shared.limits.request_timeout),
      reader_(shared.limits) {
  if (!shared.limits.connections.exempts(remote)) shared.by_source[source_].insert(this);
  // What piled up in the kernel would hide a slow reader's progress, and a limited one's pieces would all leave at
  // once.
  const int most_unsent_bytes = is_limited_ ? 1 : kMostUnsentBytes;
  setsockopt(descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &most_unsent_bytes, sizeof most_unsent_bytes);
}

void Session::resume() { now() >= deadline_ ? close() : (this->*step_)(); }

void Session::evict() {
  leave_queue();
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
    if (send_both(descriptor(), kContinue, {}, 0) != std::ssize(kContinue)) return close();
  }
  if (!request_) return stream_has_ended_ ? close() : then(&Session::receive, Readiness::kReadable);
  ++shared_.requests;
  answer();
}

void Session::answer() {
  if (std::optional<HttpResponse> response = shared_.handler(request_.value())) return respond(std::move(*response));
  deadline_ = EventLoop::kNever;
  then(&Session::answer, Readiness::kNone, now() + kBetweenTries);
}

// A client that is refused the later files of its refresh must download the first again elsewhere. Sources that keep
// downloading, beyond what an export needs, can fill only half of the queue for heavy turns, so the rest stays open.
// An export grows with the log's age, and would then lose every race for a place to those who ask again at once. So a
// few more places are for connections that have waited as they were told.
bool Session::admits(std::size_t bytes) {
  if (bytes <= SendTurns::kShortBytes) return true;
  const auto is_within = [&](std::uint64_t files) { return downloads_ > 0 && downloads_ < files; };
  // Refusals wait in that queue too, but hold nobody up.
  const std::size_t queued = std::ranges::count_if(
      shared_.heavy, [](const Session* each) { return each->body_bytes_ > SendTurns::kShortBytes; });
  if (is_large(bytes) && queued >= 2 * kMostHeavyTurns) return false;
  const bool has_had_its_share = shared_.use.is_heavy(now(), source_) && queued >= kMostHeavyTurns;
  const bool may_be_export =
      is_within(kMostFilesAnExport) && (!is_large(bytes) || large_downloads_ < kMostLargeFilesAnExport);
  const bool has_waited = now() >= retry_at_ && queued < kMostHeavyTurns + kPlacesForThePatient;
  if (has_had_its_share && !may_be_export && !has_waited) return false;
  if (shared_.turns.is_crowded(now(), bytes) && !is_within(kMostFilesARefresh)) return false;
  retry_at_ = EventLoop::kNever;
  ++downloads_;
  if (is_large(bytes)) ++large_downloads_;
  return true;
}

void Session::respond(HttpResponse response) {
  request_.reset();
  const bool sends_body = response.status != HttpStatus::kNotModified && !reader_.style().is_head;
  if (is_limited_ && sends_body && !admits(response.body->size())) {
    ++shared_.deferred;
    response = response_of({HttpStatus::kUnavailable, "node", "its line is busy: try later, or another node"});
    response.headers.set("Retry-After", std::to_string(kRetryAfter.count()));
    retry_at_ = now() + kRetryAfter;
  }
  head_ = head_of(response, reader_.style());
  body_ = std::move(response.body);
  body_file_ = sends_body && !is_limited_ ? response.body_file : std::nullopt;
  rest_ = sends_body ? *body_ : "";
  body_bytes_ = rest_.size();
  close_after(shared_.limits.response_timeout);
  if (is_limited_) return join_queue();
  piece_ = std::exchange(rest_, {});
  send();
}

// A source's connections book one after another, so that opening many gains it no larger share.
void Session::join_queue() {
  piece_ = rest_.substr(0, shared_.turns.piece_bytes());
  rest_.remove_prefix(piece_.size());
  const bool is_first = !shared_.queues.contains(source_);
  if (is_first && !head_.empty() && shared_.turns.is_idle(now())) {  // The usual case needs no second wake-up.
    book_piece();
    return send();
  }
  time_left_ = std::exchange(deadline_, EventLoop::kNever) - now();
  shared_.queues[source_].push_back(this);
  turn_ = EventLoop::kNever;
  take_turn();
  if (is_first) ask_for_turn();
}

// All heavy sources together book only a few turns, so that they cannot crowd clients out. A large file will make its
// source heavy, so it counts from its start.
void Session::ask_for_turn() {
  if (is_large(body_bytes_) || shared_.use.is_heavy(now(), source_)) {
    shared_.heavy.push_back(this);
    if (shared_.heavy.size() > kMostHeavyTurns) return;
  }
  book_turn();
}

EventLoop::Instant Session::book_piece() {
  shared_.use.add(now(), source_, head_.size() + piece_.size());
  return shared_.turns.book(now(), head_.size() + piece_.size());
}

void Session::book_turn() {
  turn_ = book_piece();
  then(&Session::take_turn, Readiness::kNone, turn_);
}

void Session::take_turn() {
  if (now() < turn_) return then(&Session::take_turn, Readiness::kNone, turn_);
  leave_queue();
  close_after(time_left_);
  send();
}

void Session::leave_queue() {
  const auto queue = shared_.queues.find(source_);
  if (queue == shared_.queues.end()) return;
  if (queue->second.front() != this) {
    queue->second.remove(this);
    return;
  }
  if (std::erase(shared_.heavy, this) != 0 && turn_ != EventLoop::kNever && shared_.heavy.size() >= kMostHeavyTurns) {
    shared_.heavy[kMostHeavyTurns - 1]->book_turn();
  }
  queue->second.pop_front();
  if (queue->second.empty()) {
    shared_.queues.erase(queue);
  } else {
    queue->second.front()->ask_for_turn();
  }
}

void Session::send() {
  ssize_t sent = 0;
  if (!body_file_) {
    sent = send_both(descriptor(), head_, piece_, 0);
  } else {
    if (!head_.empty()) sent = send_both(descriptor(), head_, {}, MSG_MORE);
    off_t offset = piece_.data() - body_->data();
    if (sent == std::ssize(head_)) {
      const ssize_t of_file = sendfile(descriptor(), *body_file_, &offset, piece_.size());
      sent = sent == 0 ? of_file : sent + std::max<ssize_t>(of_file, 0);
    }
  }
  if (sent < 0) return errno == EAGAIN ? then(&Session::send, Readiness::kWritable) : close();
  shared_.bytes_sent += sent;
  deadline_ = std::min(deadline_ + std::chrono::microseconds(sent * std::micro::den / kSlowestBytesASecond),
                       now() + shared_.limits.response_timeout);
  const std::size_t of_head = std::min<std::size_t>(sent, head_.size());
  head_.erase(0, of_head);
  piece_.remove_prefix(sent - of_head);
  if (!head_.empty() || !piece_.empty()) return then(&Session::send, Readiness::kWritable);
  rest_.empty() ? finish() : join_queue();
}

void Session::finish() {
  body_.reset();
  if (!reader_.style().keeps_alive) {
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
  const auto own = shared_.by_source.find(source_);
  if (own != shared_.by_source.end() && own->second.erase(this) != 0 && own->second.empty())
    shared_.by_source.erase(own);
}

void Session::close() {
  release();
  shared_.open.erase(descriptor());
}

}  // namespace driftway
