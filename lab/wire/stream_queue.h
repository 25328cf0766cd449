#pragma once

#include <deque>
#include <functional>
#include <map>

#include "lab/wire/line.h"
#include "protocol/protocol.h"

namespace driftway {

// Feeds many links' messages to one direction of a line as TCP would: each link in order, the links by turns, and with
// a standing queue that the machine's probes must wait behind too.
class StreamQueue {
 public:
  using Passed = std::function<void(FineTime)>;  // Told in advance when the last byte will have passed.

  explicit StreamQueue(Line& line) : line_(line) {}

  void push(LinkId link, std::size_t bytes, Passed passed);
  void drop(LinkId link);
  std::size_t queued_bytes(LinkId link) const;

  FineTime feed(FineTime now);  // Returns when to call it again, unless something is pushed before.

 private:
  struct Message {
    std::size_t bytes_left = 0;
    Passed passed;
  };
  struct Stream {
    std::deque<Message> messages;  // Never empty.
    std::size_t bytes = 0;
  };

  Line& line_;
  std::map<LinkId, Stream> streams_;
  LinkId last_served_;
};

}  // namespace driftway
