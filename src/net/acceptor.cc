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

bool has_an_address_of(const std::vector<Endpoint>& endpoints) {
  asio::io_context context;
  return std::ranges::any_of(endpoints, [&](const Endpoint& endpoint) {
    const asio::ip::tcp::endpoint any_port = to_asio({endpoint.ip, 0});
    asio::ip::tcp::socket socket(context);
    ErrorCode failure;
    socket.open(any_port.protocol(), failure);
    if (!failure) socket.bind(any_port, failure);
    return !failure;
  });
}

asio::ip::tcp::acceptor listen_on(asio::io_context& context, const Endpoint& endpoint, bool may_be_absent) try {
  const asio::ip::tcp::endpoint local = to_asio(endpoint);
  asio::ip::tcp::acceptor socket(context, local.protocol());
  socket.set_option(asio::socket_base::reuse_address(true));
  socket.set_option(asio::ip::tcp::no_delay(true));  // Its connections inherit this.
  if (local.address().is_v6()) socket.set_option(asio::ip::v6_only(true));
  const int on = 1;  // The option serves both families. If it is refused, `bind` says what is missing.
  if (may_be_absent) setsockopt(socket.native_handle(), IPPROTO_IP, IP_FREEBIND, &on, sizeof(on));
  socket.bind(local);
  socket.listen();
  return socket;
} catch (const boost::system::system_error& failure) {
  throw Error("cannot listen on TCP {}: {}", to_string(endpoint), failure.code().message());
}

Acceptor::Acceptor(asio::io_context& context, const std::vector<Endpoint>& listen, ConnectionLimits limits,
                   Handler handler)
    : context_(context), census_(limits), handler_(std::move(handler)), has_an_address_(has_an_address_of(listen)) {
  for (const Endpoint& endpoint : listen) ports_.push_back(open(endpoint));
  for (const auto& port : ports_) accept_next(port);
}

std::shared_ptr<Acceptor::Port> Acceptor::open(const Endpoint& endpoint) {
  return std::make_shared<Port>(Port{listen_on(context_, endpoint, has_an_address_), asio::steady_timer(context_)});
}

void Acceptor::also_listen(const std::vector<Endpoint>& endpoints) {
  std::erase_if(further_ports_, [&](const auto& port) { return std::ranges::count(endpoints, port.first) == 0; });
  for (const Endpoint& endpoint : endpoints) {
    try {
      if (!further_ports_.contains(endpoint))
        accept_next(further_ports_.emplace(endpoint, open(endpoint)).first->second);
    } catch (const Error&) {
      continue;  // Another program has it.
    }
  }
}

// A port closes once its owner lets go of it.
void Acceptor::accept_next(const std::shared_ptr<Port>& port) {
  if (!port) return;
  port->socket.async_accept(context_.get_executor(),
                            [this, weak = std::weak_ptr(port)](ErrorCode failure, TcpSocket socket) {
                              const std::shared_ptr<Port> still_open = weak.lock();
                              if (!still_open) return;
                              if (!failure) {
                                admit(std::move(socket));
                                return accept_next(still_open);
                              }
                              still_open->pause.expires_after(kPauseAfterFailedAccept);
                              still_open->pause.async_wait([this, weak](ErrorCode) { accept_next(weak.lock()); });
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
