#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "http/server/server.h"

namespace driftway {

// Finds the requests in what a connection receives, one after another.
class RequestReader {
 public:
  // What the form of the response depends on.
  struct Style {
    bool is_head = false;
    bool is_http_1_0 = false;
    bool keeps_alive = false;
    bool has_origin = false;  // As a browser sends for another site's page.
  };

  explicit RequestReader(const HttpLimits& limits) : limits_(limits) {}

  void add(std::string_view received) { unread_ += received; }
  bool has_unread() const { return !unread_.empty(); }

  // Empty if more must be added first. Throws HttpError if it is malformed or too long, or is cut short by the end of
  // the stream. Nothing can be read after that.
  std::optional<HttpRequest> next(bool stream_has_ended);

  bool take_continue();  // True once if the client waits for "100 Continue" before it sends its body.

  Style style() const { return style_; }  // Of the last request, also if it was refused.

 private:
  const HttpLimits& limits_;
  std::string unread_;
  std::optional<boost::beast::http::request_parser<boost::beast::http::string_body>> parser_;
  std::size_t request_bytes_ = 0;  // That it has taken. Its own limit is on each piece that it is given.
  bool has_sent_continue_ = false;
  Style style_;
};

}  // namespace driftway
