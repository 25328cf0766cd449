#include "http/server/request_reader.h"

namespace driftway {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;

HttpError refusal_of(error_code failure, const HttpLimits& limits) {
  if (failure == http::error::body_limit) {
    return {HttpStatus::kTooLarge, "body", "it is longer than {} bytes", limits.body_bytes};
  }
  if (failure == http::error::header_limit || failure == http::error::buffer_overflow) {
    return {HttpStatus::kHeadersTooLarge, "headers", "they are longer than {} bytes", limits.header_bytes};
  }
  return {HttpStatus::kBadRequest, "request", "it is not HTTP/1.1: {}", failure.message()};
}

}  // namespace

std::optional<HttpRequest> RequestReader::next(bool stream_has_ended) {
  if (!parser_) {
    if (unread_.empty()) return std::nullopt;
    parser_.emplace();
    request_bytes_ = 0;
    has_sent_continue_ = false;
    parser_->header_limit(limits_.header_bytes);
    parser_->body_limit(limits_.body_bytes);
  }
  error_code failure;
  while (!failure && !parser_->is_done() && !unread_.empty()) {
    const std::size_t taken = parser_->put(boost::asio::buffer(unread_), failure);
    unread_.erase(0, taken);
    request_bytes_ += taken;
    // Trailers and the lines between chunks count as headers.
    const std::size_t framing = request_bytes_ - parser_->get().body().size();
    if (framing > limits_.header_bytes) failure = http::error::header_limit;
  }
  if (!parser_->is_done() && (!failure || failure == http::error::need_more)) {
    const bool is_full = unread_.size() >= limits_.header_bytes + limits_.body_bytes;
    if (!is_full && !stream_has_ended) return std::nullopt;
    failure = is_full ? http::error::buffer_overflow : http::error::partial_message;
  }

  auto& parsed = parser_->get();
  style_ = {parsed.method() == http::verb::head, parsed.version() == 10, !failure && parser_->keep_alive(),
            parsed.count(http::field::origin) != 0};
  if (failure) throw refusal_of(failure, limits_);
  HttpRequest request{std::string(parsed.method_string()), std::string(parsed.target()),
                      std::string(parsed[http::field::if_none_match]), std::move(parsed.body()),
                      std::string(parsed[http::field::host])};
  parser_.reset();
  return request;
}

bool RequestReader::take_continue() {
  if (!parser_ || !parser_->is_header_done() || parser_->get().version() == 10) return false;
  return boost::beast::iequals(parser_->get()[http::field::expect], "100-continue") &&
         !std::exchange(has_sent_continue_, true);
}

}  // namespace driftway
