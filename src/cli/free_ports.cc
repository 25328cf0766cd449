#include "cli/free_ports.h"

#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "net/acceptor.h"

namespace driftway {
namespace {

struct Transport {
  std::string_view name;
  std::string_view table;  // In /proc/net. That for IPv6 has a 6 after it.
  bool only_listeners_count;
};

constexpr Transport kTcp{"TCP", "tcp", true};
constexpr Transport kUdp{"UDP", "udp", false};
constexpr std::string_view kListening = "0A";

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
void add_bound(std::vector<Endpoint>& bound, const Transport& transport, std::string_view suffix) {
  std::ifstream table(fmt::format("/proc/net/{}{}", transport.table, suffix));
  std::string line;
  for (std::getline(table, line); std::getline(table, line);) {
    std::array<std::string, 4> fields;
    auto& [number, local, remote, state] = fields;
    std::istringstream(line) >> number >> local >> remote >> state;
    if (!transport.only_listeners_count || state == kListening) bound.push_back(endpoint_of<Ip>(local));
  }
}

bool collide(const Endpoint& a, const Endpoint& b) {
  return a.port == b.port && a.ip.index() == b.ip.index() &&
         (a.ip == b.ip || to_asio(a).address().is_unspecified() || to_asio(b).address().is_unspecified());
}

// A reusable TCP socket that never listens keeps no node out, and needs the same address and privilege as any other.
ErrorCode failure_to_bind(const Endpoint& endpoint) {
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  ErrorCode failure;
  socket.open(to_asio(endpoint).protocol(), failure);
  if (failure) return failure;
  socket.set_option(asio::socket_base::reuse_address(true));
  socket.bind(to_asio(endpoint), failure);
  return failure == asio::error::address_in_use ? ErrorCode() : failure;
}

void require_free(const Transport& transport, const std::vector<Endpoint>& wanted) {
  std::vector<Endpoint> bound;
  add_bound<Ipv4>(bound, transport, "");
  add_bound<Ipv6>(bound, transport, "6");
  for (const Endpoint& endpoint : wanted) {
    const bool is_taken = std::ranges::any_of(bound, std::bind_front(collide, endpoint));
    if (const ErrorCode failure = is_taken ? asio::error::address_in_use : failure_to_bind(endpoint)) {
      throw Error("cannot listen on {} {}: {}", transport.name, to_string(endpoint), failure.message());
    }
    bound.push_back(endpoint);
  }
}

}  // namespace

void require_free_ports(const NodeConfig& config) {
  std::vector<Endpoint> tcp;
  for (const auto* each : {&config.peer_listen, &config.public_http, &config.local_http}) {
    tcp.insert(tcp.end(), each->begin(), each->end());
  }
  require_free(kTcp, tcp);
  std::set<Endpoint> udp;  // Relays may share a socket.
  for (const RelayConfig& relay : config.relays) {
    std::ranges::copy(config.probe_sockets(relay), std::inserter(udp, udp.end()));
  }
  require_free(kUdp, {udp.begin(), udp.end()});
}

}  // namespace driftway
