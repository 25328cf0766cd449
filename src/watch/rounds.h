// Decides which message one channel is offered next, and in what form. It does no I/O.
//
// A channel that is down cannot be told from one that refuses a message. So it works in rounds, in which each message
// that is owed has its turn, oldest first: no message holds up the rest, and those that an outage held stay in order.
// A message is given up only when the channel has taken its short form, and has then refused the whole once more.
#pragma once

#include "watch/watcher.h"

namespace driftway::watch {

class Rounds {
 public:
  explicit Rounds(std::string channel) : channel_(std::move(channel)) {}

  // Empty if nothing is due. Otherwise call `ended` before the next call.
  std::optional<Message> next(const Watcher& watcher, SteadyTime now);
  bool ended(Watcher& watcher, bool is_taken, SteadyTime now);  // Returns whether the watcher has changed.

  bool is_over() const { return !turn_; }  // After `next` gave nothing: every message has had its turn.

 private:
  enum class Form : std::uint8_t { kWhole, kShort, kWholeAfterShort };
  struct Turn {
    Message message;
    int tries_left = 1;
    Form form = Form::kWhole;
  };

  void begin_turn(const Watcher& watcher, SteadyTime now);

  std::string channel_;
  std::optional<Turn> turn_;
  std::set<std::string> failed_;    // The ids of messages that are owed though they have had a turn.
  std::set<std::string> had_turn_;  // In this round.
  SteadyTime due_;
  Seconds pause_{1};
};

}  // namespace driftway::watch
