// Why a client has no relays to offer, in a form that a program can act on.
#pragma once

#include <functional>

#include "base/error.h"

namespace driftway::client {

// The C library returns these numbers, so they never change.
enum class Cause : std::uint8_t {
  kOther = 1,
  kTooFewRelays = 2,
  kBadArgument = 3,
  kBadFile = 4,
  kCheckpointTooOld = 5,
  kNoVerdict = 6,
  kExpired = 7,
  kWrongClock = 8,
  kCancelled = 9,
  kOutOfMemory = 10,
  kTimedOut = 11,
};

class Failure : public Error {
 public:
  template <typename... Arguments>
  Failure(Cause its_cause, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : Error(format, std::forward<Arguments>(arguments)...), cause(its_cause) {}

  Cause cause;
};

using Notice = std::function<void(const std::string&)>;  // Takes what a user should know, though it is no failure.

// Not an Error, so that no source or file is blamed for it on its way out.
struct Cancelled : std::exception {
  const char* what() const noexcept override { return "it was stopped"; }
};

inline Cause cause_of(const std::exception& error) {
  if (const auto* failure = dynamic_cast<const Failure*>(&error)) return failure->cause;
  if (dynamic_cast<const Cancelled*>(&error) != nullptr) return Cause::kCancelled;
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr ? Cause::kOutOfMemory : Cause::kOther;
}

// Gives `cause` to any error of `work` that has none yet.
template <typename Work>
auto failing_as(Cause cause, Work work) {
  try {
    return work();
  } catch (const Failure&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw Failure(cause, "{}", error.what());
  }
}

}  // namespace driftway::client
