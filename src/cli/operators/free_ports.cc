#include "cli/operators/free_ports.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>

#include <boost/asio/generic/raw_protocol.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <cstring>
#include <set>

#include "cli/operators/bindings.h"
#include "net/acceptor.h"

namespace driftway {
namespace {

template <typename Record>
Record kernel_record(ByteView bytes, std::size_t at = 0) {
  require(at + sizeof(Record) <= bytes.size(), "the kernel's list of sockets is cut short");
  Record record;
  std::memcpy(static_cast<void*>(&record), &bytes[at], sizeof record);
  return record;
}

// From one answer of sock_diag(7). A wildcard of IPv6 takes IPv4 too, unless its socket says otherwise.
void add_bound(std::vector<Endpoint>& bound, ByteView answer) {
  const auto socket = kernel_record<inet_diag_msg>(answer);
  const std::size_t address = offsetof(inet_diag_msg, id.idiag_src);
  const std::uint16_t port = ntohs(socket.id.idiag_sport);
  if (socket.idiag_family == AF_INET) return bound.push_back({kernel_record<Ipv4>(answer, address), port});
  bound.push_back({kernel_record<Ipv6>(answer, address), port});
  if (bound.back().ip != IpAddress{Ipv6{}}) return;
  for (std::size_t at = sizeof socket; at < answer.size(); at += RTA_ALIGN(kernel_record<rtattr>(answer, at).rta_len)) {
    const bool is_about_families = kernel_record<rtattr>(answer, at).rta_type == INET_DIAG_SKV6ONLY;
    if (is_about_families && kernel_record<std::uint8_t>(answer, at + sizeof(rtattr)) != 0) return;
  }
  bound.push_back({Ipv4{}, port});
}

// Trying to bind a port could take it from a node that is starting, so the kernel is asked.
void add_bound_udp(std::vector<Endpoint>& bound, std::uint8_t family) {
  constexpr std::size_t kLargestNetlinkBytes = 32 << 10;
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 filter;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = family, .sdiag_protocol = IPPROTO_UDP, .idiag_states = UINT32_MAX}};
  asio::io_context context;
  asio::generic::raw_protocol::socket kernel(context);
  ErrorCode forbidden;  // As in the node's own unit.
  kernel.open({AF_NETLINK, NETLINK_SOCK_DIAG}, forbidden);
  if (forbidden) return;
  kernel.send(asio::buffer(&request, sizeof request));
  for (Bytes room(kLargestNetlinkBytes);;) {
    const ByteView answers(room.data(), kernel.receive(asio::buffer(room)));
    for (std::size_t at = 0; at < answers.size();) {
      const auto header = kernel_record<nlmsghdr>(answers, at);
      if (header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return;
      add_bound(bound, answers.subspan(at, header.nlmsg_len).subspan(sizeof header));
      at += NLMSG_ALIGN(header.nlmsg_len);
    }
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

bool can_listen_at(const Endpoint& tcp) { return !failure_to_bind_tcp(tcp); }

void require_free_ports(const NodeConfig& config) {
  std::vector<Endpoint> tcp;
  for (const auto* each : {&config.peer_listen, &config.public_http, &config.local_http, &config.monitor_http}) {
    tcp.insert(tcp.end(), each->begin(), each->end());
  }
  require_free("TCP", tcp, {}, failure_to_bind_tcp);
  std::set<Endpoint> udp;  // Relays may share a socket.
  const bool has_one_that_stays = !std::ranges::all_of(config.relays, &RelayConfig::leaving);
  for (const RelayConfig& relay : config.relays) {
    for (const Endpoint& socket : config.probe_sockets(relay)) {
      // The node starts without an address that the machine has given up, as long as it has another.
      if (!relay.leaving || !has_one_that_stays || is_own_address(socket.ip)) udp.insert(socket);
    }
  }
  std::vector<Endpoint> bound;
  add_bound_udp(bound, AF_INET);
  add_bound_udp(bound, AF_INET6);
  require_free("UDP", {udp.begin(), udp.end()}, std::move(bound), failure_to_bind_udp);
}

}  // namespace driftway
