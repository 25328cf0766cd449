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
    header_bytes_ = 0;
    parser_->header_limit(limits_.header_bytes);
    parser_->body_limit(limits_.body_bytes);
  }
  error_code failure;
  while (!failure && !parser_->is_done() && !unread_.empty()) {
    const bool is_in_header = !parser_->is_header_done();
    const std::size_t taken = parser_->put(boost::asio::buffer(unread_), failure);
    unread_.erase(0, taken);
    if (is_in_header) header_bytes_ += taken;
    if (header_bytes_ > limits_.header_bytes) failure = http::error::header_limit;
  }
  if (!parser_->is_done() && (!failure || failure == http::error::need_more)) {
    const bool is_full = unread_.size() >= limits_.header_bytes + limits_.body_bytes;
    if (!is_full && !stream_has_ended) return std::nullopt;
    failure = is_full ? http::error::buffer_overflow : http::error::partial_message;
  }

  auto& parsed = parser_->get();
  style_ = {parsed.method() == http::verb::head, parsed.version() == 10, !failure && parser_->keep_alive()};
  if (failure) throw refusal_of(failure, limits_);
  HttpRequest request{std::string(parsed.method_string()), std::string(parsed.target()),
                      std::string(parsed[http::field::if_none_match]), std::move(parsed.body()),
                      std::string(parsed[http::field::host])};
  parser_.reset();
  return request;
}

}  // namespace driftway
