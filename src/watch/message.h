// What `watch` tells an operator, and the forms in which it does (docs/monitoring.md).
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace driftway::watch {

inline constexpr const char* kLost = "lost";
inline constexpr const char* kRegained = "regained";
inline constexpr const char* kNoVerdict = "no-verdict";
inline constexpr const char* kVerdictAgain = "verdict-again";
inline constexpr const char* kNotOffered = "not-offered";
inline constexpr const char* kForgot = "forgot";
inline constexpr const char* kTest = "test";
// The reason of a change that only a later verdict shows, whose time it has. A loss then has its last epoch.
inline constexpr const char* kMissed = "in-a-missed-verdict";

inline constexpr std::size_t kMostIdsInText = 200;

// One relay has lost or regained its verification.
struct Change {
  std::string id;
  std::string machine;  // May be empty.
  std::string event;    // kLost or kRegained.
  std::string status;
  std::string reason;
  std::uint32_t epoch = 0;  // The first in which it was seen.
  std::string time;         // When that closed.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Change, id, machine, event, status, reason, epoch, time)

struct Message {
  std::string id;           // The same at every try to deliver it.
  std::string event;        // Of a message with changes: kLost if any of them is.
  std::uint32_t epoch = 0;  // Of the newest verdict seen, or 0 before the first.
  std::string time;         // When the message was made.
  std::string note;         // All the text of a message without changes.
  std::vector<Change> relays;

  // Of one delivery, and not saved:
  std::size_t overtaken = 0;  // How many earlier messages the channel has not taken.
  bool is_late = false;       // It has taken a later one.
  bool is_short = false;

  Message shortened() const;    // For a channel that refuses the whole. It keeps the subject, and names no relay.
  std::string subject() const;  // One line.
  std::string text() const;     // The subject and the rest. It is cut to fit in a variable of the environment.
  std::string json() const;     // One line, with the two above and every change.
  std::string csv() const;      // A row for each change, or one for the message.
  static std::string csv_header();
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Message, id, event, epoch, time, note, relays)

}  // namespace driftway::watch
