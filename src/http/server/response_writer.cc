#include "http/server/response_writer.h"

#include <fmt/chrono.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include "base/calendar.h"

namespace driftway {
namespace {

constexpr std::size_t kUsualHeadBytes = 512;
constexpr std::size_t kMostCopiedBytes = 64 << 10;  // Up to this, one call costs less than two that copy nothing.
constexpr std::string_view kOtherOriginsLines =
    "Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: *\r\n";

const std::string& date_line() {
  thread_local std::pair<std::time_t, std::string> last;
  if (const std::time_t second = std::time(nullptr); second != last.first) {
    last = {second, fmt::format("\r\nDate: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", utc_fields(WallTime{Seconds{second}}))};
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
  if (response.allows_other_origins) head += kOtherOriginsLines;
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

ResponseWriter::ResponseWriter(HttpResponse response, RequestReader::Style style)
    : head_(head_of(response, style)),
      rest_(response.status == HttpStatus::kNotModified || style.is_head ? "" : *response.body),
      body_(std::move(response.body)),
      body_file_(response.body_file),
      keeps_alive_(style.keeps_alive) {}

ResponseWriter ResponseWriter::refusal(HttpRefusal kind, bool allows_other_origins, RequestReader::Style style) {
  ResponseWriter writer;
  std::string rest_of_head = "429 \r\n";
  if (kind == HttpRefusal::kBusy) {
    rest_of_head = fmt::format("503 Busy\r\nRetry-After: {}\r\nConnection: close\r\n", kBusyRetryAfter.count());
    writer.rest_ = R"({"error":{"field":"node","cause":"busy"}})";
  } else if (kind ==
             HttpRefusal::kCapped) {  // With no Retry-After, so that clients go on at once, and do not come back.
    rest_of_head = "503 Capped\r\nConnection: close\r\n";
    writer.rest_ = R"({"error":{"field":"node","cause":"it is at its monthly cap: ask another mirror"}})";
  }
  writer.head_ = fmt::format("HTTP/1.{} {}{}\r\n", style.is_http_1_0 ? 0 : 1, rest_of_head,
                             allows_other_origins && style.has_origin ? kOtherOriginsLines : "");
  if (style.is_head) writer.rest_ = {};
  return writer;
}

ssize_t ResponseWriter::send(int socket, std::size_t most_bytes) {
  const std::string_view head = std::string_view(head_).substr(0, most_bytes);
  const std::string_view piece = rest_.substr(0, most_bytes - head.size());
  ssize_t sent = 0;
  if (!body_file_ || piece.size() <= kMostCopiedBytes) {
    const bool is_last = !keeps_alive_ && most_bytes >= bytes_left();  // Its packet can end the connection too.
    sent = send_both(socket, head, piece, is_last ? MSG_MORE : 0);
  } else {
    if (!head.empty()) sent = send_both(socket, head, {}, MSG_MORE);
    off_t offset = piece.data() - body_->data();
    if (sent == std::ssize(head)) {
      const ssize_t of_file = sendfile(socket, *body_file_, &offset, piece.size());
      sent = sent == 0 ? of_file : sent + std::max<ssize_t>(of_file, 0);
    }
  }
  if (sent < 0) return sent;
  const std::size_t of_head = std::min<std::size_t>(sent, head_.size());
  head_.erase(0, of_head);
  rest_.remove_prefix(sent - of_head);
  return sent;
}

}  // namespace driftway
