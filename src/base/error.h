#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace driftway {

// A failure whose message is meant for a person: it names the file, line or field, and the cause.
class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Error(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

// Bytes from a peer, a client or a disk that break the format or the rules of the log.
class Invalid : public Error {
 public:
  using Error::Error;
};

inline void require(bool holds, const char* otherwise) {
  if (!holds) throw Invalid("{}", otherwise);
}

}  // namespace driftway
