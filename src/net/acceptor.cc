#include "net/acceptor.h"

#include <boost/asio/ip/v6_only.hpp>

namespace driftway {

asio::ip::tcp::endpoint to_asio(const Endpoint& endpoint) {
  if (const auto* ipv4 = std::get_if<Ipv4>(&endpoint.ip)) return {asio::ip::address_v4(ipv4->bytes), endpoint.port};
  return {asio::ip::address_v6(std::get<Ipv6>(endpoint.ip).bytes), endpoint.port};
}

Endpoint from_asio(const asio::ip::tcp::endpoint& endpoint) {
  if (endpoint.address().is_v4()) return {Ipv4{endpoint.address().to_v4().to_bytes()}, endpoint.port()};
  return {Ipv6{endpoint.address().to_v6().to_bytes()}, endpoint.port()};
}

asio::ip::tcp::acceptor listen_on(asio::io_context& context, const Endpoint& endpoint) try {
  const asio::ip::tcp::endpoint local = to_asio(endpoint);
  asio::ip::tcp::acceptor socket(context, local.protocol());
  socket.set_option(asio::socket_base::reuse_address(true));
  socket.set_option(asio::ip::tcp::no_delay(true));  // Its connections inherit this.
  if (local.address().is_v6()) socket.set_option(asio::ip::v6_only(true));
  socket.bind(local);
  socket.listen();
  return socket;
} catch (const boost::system::system_error& failure) {
  throw Error("cannot listen on TCP {}: {}", to_string(endpoint), failure.code().message());
}

Acceptor::Acceptor(asio::io_context& context, const std::vector<Endpoint>& listen, ConnectionLimits limits,
                   Handler handler)
    : context_(context), census_(limits), handler_(std::move(handler)) {
  for (const Endpoint& endpoint : listen) ports_.push_back({listen_on(context, endpoint), asio::steady_timer(context)});
  for (Port& port : ports_) accept_next(port);
}

void Acceptor::accept_next(Port& port) {
  port.socket.async_accept(context_.get_executor(), [this, &port](ErrorCode failure, TcpSocket socket) {
    if (!failure) {
      admit(std::move(socket));
      return accept_next(port);
    }
    port.pause.expires_after(kPauseAfterFailedAccept);
    port.pause.async_wait([this, &port](ErrorCode) { accept_next(port); });
  });
}

void Acceptor::admit(TcpSocket socket) {
  ErrorCode failure;
  const Endpoint remote = from_asio(socket.remote_endpoint(failure));
  if (failure) return;

  if (std::optional<Ticket> ticket = census_.admit(remote.ip)) {
    handler_(std::move(socket), remote, std::move(*ticket));
  } else {
    ++refused_;
  }
}

}  // namespace driftway
