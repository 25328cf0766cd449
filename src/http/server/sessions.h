#pragma once

#include <atomic>
#include <set>

#include "http/server/session.h"

namespace driftway {

// Hands out the line's turns as they come due.
class Pacer final : public EventLoop::Waiter {
 public:
  explicit Pacer(Sessions& sessions);

  void schedule();  // After a session has queued.
  void resume() override;

 private:
  Sessions& sessions_;
};

// Lets other threads have the waiting requests asked again.
class Bell final : public EventLoop::Waiter {
 public:
  explicit Bell(Sessions& sessions);

  std::function<void()> ringer() const;  // It may outlive the server.
  void resume() override;

 private:
  Sessions& sessions_;
  std::shared_ptr<const Descriptor> rope_;
};

// What the connections of one server share.
struct Sessions {
  HttpServer::Handler handler;
  HttpLimits limits;
  EventLoop loop;
  SharedLine line{limits.bytes_per_second};  // Its senders are descriptors.
  Pacer pacer{*this};
  Bell bell{*this};
  std::map<IpAddress, std::set<Session*>> by_client;  // Those that the limits apply to.
  std::map<int, std::unique_ptr<Session>> open;       // By descriptor.
  std::atomic<std::uint64_t> deferred = 0;
  std::atomic<std::uint64_t> capped = 0;
  std::atomic<std::uint64_t> requests = 0;
  std::atomic<std::uint64_t> malformed = 0;
  std::atomic<std::uint64_t> bytes_sent = 0;

  // Ends a connection of a client that has most: the one that has been still for longest. It does so for a client's
  // first connection, and for a later one if that leaves the other no fewer. Otherwise it ends an idle one of the
  // client's own, which may be a site with many users.
  void make_room_for(const IpAddress& client);
};

}  // namespace driftway
