#include "cli/free_ports.h"

#include <boost/asio/ip/v6_only.hpp>
#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "net/acceptor.h"

namespace driftway {
namespace {

// The kernel prints an address as words of 32 bits, each in the machine's own order.
template <typename Ip>
Endpoint endpoint_of(const std::string& text) {
  Ip ip;
  for (std::size_t byte = 0; byte < ip.bytes.size(); byte += sizeof(std::uint32_t)) {
    const auto word = static_cast<std::uint32_t>(std::stoul(text.substr(2 * byte, 8), nullptr, 16));
    std::memcpy(&ip.bytes[byte], &word, sizeof word);
  }
  return {ip, static_cast<std::uint16_t>(std::stoul(text.substr(text.find(':') + 1), nullptr, 16))};
}

template <typename Ip>
void add_bound(std::vector<Endpoint>& bound, const char* kernel_table) {
  std::ifstream table(kernel_table);
  std::string line;
  for (std::getline(table, line); std::getline(table, line);) {
    std::string number;
    std::string local;
    std::istringstream(line) >> number >> local;
    const Endpoint endpoint = bound.emplace_back(endpoint_of<Ip>(local));
    // The table does not say whether a wildcard of IPv6 takes IPv4 too, as it does by default.
    if (endpoint.ip == IpAddress{Ipv6{}}) bound.push_back({Ipv4{}, endpoint.port});
  }
}

bool collide(const Endpoint& a, const Endpoint& b) {
  return a.port == b.port && a.ip.index() == b.ip.index() &&
         (a.ip == b.ip || to_asio(a).address().is_unspecified() || to_asio(b).address().is_unspecified());
}

// A reusable TCP socket that never listens keeps no node out.
ErrorCode failure_to_bind_tcp(const Endpoint& endpoint) {
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  ErrorCode failure;
  socket.open(to_asio(endpoint).protocol(), failure);
  if (failure) return failure;
  socket.set_option(asio::socket_base::reuse_address(true));
  if (family_of(endpoint.ip) == kIpv6) socket.set_option(asio::ip::v6_only(true));
  socket.bind(to_asio(endpoint), failure);
  return failure;
}

// UDP has no such socket. TCP's tells whether the address and the privilege are there.
ErrorCode failure_to_bind_udp(const Endpoint& endpoint) {
  const ErrorCode failure = failure_to_bind_tcp(endpoint);
  return failure == asio::error::address_in_use ? ErrorCode() : failure;
}

void require_free(std::string_view transport, const std::vector<Endpoint>& wanted, std::vector<Endpoint> bound,
                  ErrorCode (*failure_to_bind)(const Endpoint&)) {
  for (const Endpoint& endpoint : wanted) {
    const bool is_taken = std::ranges::any_of(bound, std::bind_front(collide, endpoint));
    if (const ErrorCode failure = is_taken ? asio::error::address_in_use : failure_to_bind(endpoint)) {
      throw Error("cannot listen on {} {}: {}", transport, to_string(endpoint), failure.message());
    }
    bound.push_back(endpoint);
  }
}

}  // namespace

void require_free_ports(const NodeConfig& config) {
  std::vector<Endpoint> tcp;
  for (const auto* each : {&config.peer_listen, &config.public_http, &config.local_http, &config.monitor_http}) {
    tcp.insert(tcp.end(), each->begin(), each->end());
  }
  require_free("TCP", tcp, {}, failure_to_bind_tcp);
  std::set<Endpoint> udp;  // Relays may share a socket.
  for (const RelayConfig& relay : config.relays) {
    std::ranges::copy(config.probe_sockets(relay), std::inserter(udp, udp.end()));
  }
  std::vector<Endpoint> bound;
  add_bound<Ipv4>(bound, "/proc/net/udp");
  add_bound<Ipv6>(bound, "/proc/net/udp6");
  require_free("UDP", {udp.begin(), udp.end()}, std::move(bound), failure_to_bind_udp);
}

}  // namespace driftway
