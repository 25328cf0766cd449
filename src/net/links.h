// The transport between nodes: streams of whole messages, in order, that may close at any time.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/address.h"
#include "base/bytes.h"
#include "base/link.h"

namespace driftway {

// Called on the transport's own thread, and must not block. A link's calls are `opened`, any number of `received`, and
// `closed`, which also follows Links::close.
class LinkHandler {
 public:
  virtual ~LinkHandler() = default;
  virtual void opened(LinkId link, const Endpoint& remote, bool dialled) = 0;
  virtual void dial_failed(const Endpoint& remote) = 0;
  virtual void received(LinkId link, Bytes message) = 0;
  virtual void closed(LinkId link) = 0;
};

// Any thread may call these, and only `start` and `stop` block. Sending to a closed link does nothing.
class Links {
 public:
  virtual ~Links() = default;

  virtual void start(LinkHandler& handler) = 0;  // Begins to listen. Throws Error if it cannot.
  virtual void stop() = 0;                       // The handler is not called once this returns.

  // Replaces those of the last call. One that is taken is passed over, and tried again at the next.
  virtual void also_listen(std::vector<Endpoint> endpoints) = 0;

  virtual void dial(const Endpoint& remote) = 0;  // Ends in `opened` or `dial_failed` within seconds.
  virtual void send(LinkId link, std::shared_ptr<const Bytes> message) = 0;
  // Those for one link may then share a packet.
  virtual void send_together(std::vector<std::pair<LinkId, std::shared_ptr<const Bytes>>> messages) {
    for (auto& [link, message] : messages) send(link, std::move(message));
  }
  virtual void close(LinkId link) = 0;  // Drops what is still queued.

  // The receiver is done with the link's oldest message. It says so for every message, even if the link has closed.
  // A link reads only a little ahead of these calls, so a peer that floods waits its turn and fills no memory.
  virtual void consumed(LinkId link) = 0;

  virtual std::map<std::string, std::uint64_t> counters() const = 0;  // Since the start, named as metrics are.
};

}  // namespace driftway
