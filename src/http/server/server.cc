#include "http/server/server.h"

#include <netinet/tcp.h>

#include <csignal>
#include <list>
#include <thread>

#include "base/thread_name.h"
#include "http/server/client_address.h"
#include "http/server/sessions.h"
#include "net/acceptor.h"

namespace driftway {
namespace {

Descriptor listening_socket(const Endpoint& endpoint, bool may_be_absent) {
  asio::io_context context;
  asio::ip::tcp::acceptor socket = listen_on(context, endpoint, may_be_absent);
  socket.non_blocking(true);
  // The kernel keeps a connection until its first bytes come, or for about this long. That saves a wake-up.
  constexpr int kSeconds = 1;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kSeconds, sizeof kSeconds);
  // The answer acknowledges the request. A packet of its own for that would be a quarter of a refusal.
  constexpr int kOff = 0;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &kOff, sizeof kOff);
  return Descriptor(socket.release());
}

class Listener final : public EventLoop::Waiter {
 public:
  Listener(Descriptor socket, Sessions& sessions, ConnectionCensus& census, std::atomic<std::uint64_t>& refused)
      : Waiter(sessions.loop, std::move(socket)), sessions_(sessions), census_(census), refused_(refused) {
    wait(EventLoop::Readiness::kReadable, EventLoop::kNever);
  }

  // Takes one connection. To find that there is no other would cost the kernel a socket.
  void resume() override {
    asio::ip::tcp::endpoint remote;
    auto size = static_cast<socklen_t>(remote.capacity());
    const int accepted = accept4(descriptor(), remote.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (accepted < 0 && errno != EAGAIN && errno != ECONNABORTED) {
      return wait(EventLoop::Readiness::kNone, EventLoop::now() + kPauseAfterFailedAccept);
    }
    wait(EventLoop::Readiness::kReadable, EventLoop::kNever);
    if (accepted >= 0) admit(Descriptor(accepted), client_of(from_asio(remote).ip));
  }

 private:
  void admit(Descriptor socket, const IpAddress& client) {
    std::optional<ConnectionCensus::Ticket> ticket = census_.admit(client);
    if (!ticket) {
      sessions_.make_room_for(client);
      ticket = census_.admit(client);
    }
    if (!ticket) {
      ++refused_;
      return;
    }
    std::unique_ptr<Session>& session = sessions_.open[socket];
    session = std::make_unique<Session>(sessions_, std::move(socket), client, std::move(*ticket));
    session->resume();
  }

  Sessions& sessions_;
  ConnectionCensus& census_;
  std::atomic<std::uint64_t>& refused_;
};

}  // namespace

struct HttpServer::Loop {
  Loop(const std::vector<Endpoint>& listen, Handler handler, HttpLimits limits)
      : sessions{std::move(handler), std::move(limits)}, census(sessions.limits.connections) {
    const bool may_be_absent = has_an_address_of(listen);
    for (const Endpoint& endpoint : listen) {
      listeners.emplace_back(listening_socket(endpoint, may_be_absent), sessions, census, refused);
    }
    thread = std::jthread([this] { run(); });
  }

  void run() {
    name_this_thread("http");
    // sendfile has no MSG_NOSIGNAL.
    sigset_t broken_pipe;
    sigemptyset(&broken_pipe);
    sigaddset(&broken_pipe, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
    sessions.loop.run();
  }

  Sessions sessions;
  ConnectionCensus census;
  std::atomic<std::uint64_t> refused = 0;
  std::list<Listener> listeners;
  std::jthread thread;
};

HttpServer::HttpServer(const std::vector<Endpoint>& listen, Handler handler, HttpLimits limits)
    : loop_(std::make_unique<Loop>(listen, std::move(handler), std::move(limits))) {}

HttpServer::~HttpServer() { loop_->sessions.loop.stop(); }

std::map<std::string, std::uint64_t> HttpServer::counters() const {
  return {{"http_requests", loop_->sessions.requests},          {"http_requests_malformed", loop_->sessions.malformed},
          {"http_requests_deferred", loop_->sessions.deferred}, {"http_requests_capped", loop_->sessions.capped},
          {"http_bytes_sent", loop_->sessions.bytes_sent},      {"http_connections_refused", loop_->refused}};
}

}  // namespace driftway
