// The ways in which `watch` delivers a message. None holds up the caller, or another.
#pragma once

#include <memory>

#include "base/numbers.h"
#include "cli/operators/watch_folder.h"
#include "http/client/egress.h"
#include "watch/message.h"

namespace driftway {

class Courier {
 public:
  enum class Progress : std::uint8_t { kOnItsWay, kFailed, kDelivered };

  virtual ~Courier() = default;

  virtual void send(const watch::Message& message) = 0;  // One try, once the last has ended.
  virtual Progress progress() = 0;                       // Of that try. It tells of a failure.
};

std::unique_ptr<Courier> output_courier(std::string format);  // To standard output, as "text", "csv" or "json".
std::unique_ptr<Courier> hook_courier(std::string command, WatchFolder& folder, std::string message_file);
std::unique_ptr<Courier> webhook_courier(Egress egress, Url url, Seconds patience);

}  // namespace driftway
