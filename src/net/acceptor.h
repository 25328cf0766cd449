// What the peer transport and the HTTP server share. It includes Asio, so only their .cc files include it.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>

#include "base/address.h"
#include "base/numbers.h"
#include "net/connection_limits.h"

namespace driftway {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using TcpSocket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

asio::ip::tcp::endpoint to_asio(const Endpoint& endpoint);
Endpoint from_asio(const asio::ip::tcp::endpoint& endpoint);

bool has_an_address_of(const std::vector<Endpoint>& endpoints);  // Whether this machine has.

// Throws Error. An address that may be absent works once the machine has it.
asio::ip::tcp::acceptor listen_on(asio::io_context& context, const Endpoint& endpoint, bool may_be_absent);

inline constexpr Milliseconds kPauseAfterFailedAccept{100};  // Out of descriptors, it would fail in a busy loop.

// Accepts connections up to a bound in all and a bound for each source, and closes the rest at once.
class Acceptor {
 public:
  using Ticket = ConnectionCensus::Ticket;
  using Handler = std::function<void(TcpSocket socket, const Endpoint& remote, Ticket ticket)>;

  // Throws Error if it cannot listen. The machine need have only one of the addresses.
  Acceptor(asio::io_context& context, const std::vector<Endpoint>& listen, ConnectionLimits limits, Handler handler);

  void also_listen(const std::vector<Endpoint>& endpoints);  // As Links::also_listen.

  std::uint64_t refused() const { return refused_; }  // From any thread.

 private:
  struct Port {
    asio::ip::tcp::acceptor socket;
    asio::steady_timer pause;
  };

  std::shared_ptr<Port> open(const Endpoint& endpoint);
  void accept_next(const std::shared_ptr<Port>& port);
  void admit(TcpSocket socket);

  asio::io_context& context_;
  ConnectionCensus census_;
  Handler handler_;
  bool has_an_address_;
  std::vector<std::shared_ptr<Port>> ports_;
  std::map<Endpoint, std::shared_ptr<Port>> further_ports_;
  std::atomic<std::uint64_t> refused_ = 0;
};

}  // namespace driftway
