#pragma once

#include <fmt/format.h>

#include <string>

namespace driftway {

// A URL, or HOST:PORT, as a user gave it. It may hold a password or a token, so it formats without its user part.
class Url {
 public:
  Url() = default;
  Url(std::string text) : text_(std::move(text)) {}
  Url(const char* text) : text_(text) {}

  bool empty() const { return text_.empty(); }
  const std::string& with_secret() const { return text_; }  // For a request, and never for a message or a file.
  std::string shown() const;                                // "https://***@example.org"

  bool operator==(const Url&) const = default;

 private:
  std::string text_;
};

}  // namespace driftway

template <>
struct fmt::formatter<driftway::Url> : fmt::formatter<std::string> {
  auto format(const driftway::Url& url, format_context& context) const {
    return formatter<std::string>::format(url.shown(), context);
  }
};
