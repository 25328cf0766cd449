// Asio has no way to read a packet's timestamp or to choose its source address, so this calls Linux directly.
//
// IP_RECVERR stays off. With it, one partner's ICMP error would fail the socket's next send, whoever that is for.
#include "net/datagram.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <deque>
#include <system_error>
#include <utility>

#include "base/descriptor.h"
#include "base/loopback.h"
#include "net/datagram_stamps.h"

namespace driftway {
namespace {

constexpr std::size_t kPacketsPerTurn = 8;  // From one socket.
constexpr std::size_t kSocketsPerTurn = 32;
constexpr int kReceiveBufferBytes = 1 << 20;  // The kernel may grant less.
constexpr std::uint64_t kTimerToken = ~std::uint64_t{0};
constexpr std::uint64_t kWakeToken = kTimerToken - 1;

int checked(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr any;
};

SocketAddress address_of(const Endpoint& endpoint) {
  SocketAddress address{};
  if (const auto* ip = std::get_if<Ipv4>(&endpoint.ip)) {
    address.ipv4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = std::bit_cast<in_addr>(*ip)};
  } else {
    address.ipv6 = {.sin6_family = AF_INET6,
                    .sin6_port = htons(endpoint.port),
                    .sin6_addr = std::bit_cast<in6_addr>(std::get<Ipv6>(endpoint.ip))};
  }
  return address;
}

Endpoint endpoint_of(const SocketAddress& address) {
  if (address.any.sa_family == AF_INET)
    return {std::bit_cast<Ipv4>(address.ipv4.sin_addr), ntohs(address.ipv4.sin_port)};
  return {std::bit_cast<Ipv6>(address.ipv6.sin6_addr), ntohs(address.ipv6.sin6_port)};
}

// What the kernel reads or writes beside a packet's bytes.
struct Envelope {
  static constexpr std::size_t kControlBytes =
      CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(std::uint32_t));

  SocketAddress address{};
  iovec payload{};
  alignas(cmsghdr) std::array<std::uint8_t, kControlBytes> control{};

  msghdr header() { return {&address, sizeof(address), &payload, 1, control.data(), control.size(), 0}; }
};

template <typename T>
void attach(msghdr& header, int level, int type, const T& value) {
  header.msg_controllen = CMSG_SPACE(sizeof(T));
  auto* control = static_cast<cmsghdr*>(header.msg_control);
  *control = {CMSG_LEN(sizeof(T)), level, type};
  std::memcpy(CMSG_DATA(control), &value, sizeof(T));
}

template <typename T>
std::optional<T> attached(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    T value;
    std::memcpy(&value, CMSG_DATA(control), sizeof(T));
    return value;
  }
  return std::nullopt;
}

struct Socket {
  explicit Socket(const Endpoint& endpoint)
      : descriptor(socket(address_of(endpoint).any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
        ip(endpoint.ip),
        is_wildcard(ip == IpAddress{Ipv4{}} || ip == IpAddress{Ipv6{}}) {
    const auto set = [this](int level, int option, int value) {
      checked(setsockopt(descriptor, level, option, &value, sizeof(value)));
    };
    // An emulator may refuse these. Datagrams then come unstamped, which the node tells its operator.
    constexpr int kOn = 1;
    for (const int option : {SO_TIMESTAMPNS, SO_RXQ_OVFL})
      setsockopt(descriptor, SOL_SOCKET, option, &kOn, sizeof(kOn));
    set(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
    if (std::holds_alternative<Ipv4>(endpoint.ip)) {
      set(IPPROTO_IP, IP_PKTINFO, is_wildcard);
      // A packet that may not be fragmented needs no identifier, which costs a hash and a counter shared by all cores.
      set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
    } else {
      set(IPPROTO_IPV6, IPV6_V6ONLY, 1);
      set(IPPROTO_IPV6, IPV6_RECVPKTINFO, is_wildcard);
    }
    const SocketAddress address = address_of(endpoint);
    if (bind(descriptor, &address.any, sizeof(address)) == 0) return;
    // Either the machine lacks the address for now, or this fails in the same way. The option serves both families.
    set(IPPROTO_IP, IP_FREEBIND, 1);
    checked(bind(descriptor, &address.any, sizeof(address)));
    awaits_address = true;
  }

  bool send(const Datagram& datagram) const {  // If not, `errno` says why.
    const ByteView payload = datagram.payload();
    if (!is_wildcard) {
      const SocketAddress to = address_of(datagram.remote);
      return sendto(descriptor, payload.data(), payload.size(), 0, &to.any, sizeof(to)) >= 0;
    }
    Envelope envelope{address_of(datagram.remote), {const_cast<std::uint8_t*>(payload.data()), payload.size()}};
    msghdr header = envelope.header();
    if (const auto* local = std::get_if<Ipv4>(&datagram.local)) {
      attach(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = std::bit_cast<in_addr>(*local)});
    } else {
      attach(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{std::bit_cast<in6_addr>(std::get<Ipv6>(datagram.local))});
    }
    return sendmsg(descriptor, &header, 0) >= 0;
  }

  Descriptor descriptor;
  IpAddress ip;
  bool is_wildcard;  // Only then does each packet need its own local address.
  bool awaits_address = false;
  std::uint32_t dropped = 0;  // The kernel's count, as last seen.
};

class SystemSockets final : public DatagramSockets {
 public:
  SystemSockets() {
    watch(EPOLL_CTL_ADD, timer_, kTimerToken);
    watch(EPOLL_CTL_ADD, waker_, kWakeToken);
    read_clocks();
  }

  void open(const Endpoint& endpoint) {
    sockets_.emplace_back(endpoint);
    watch(EPOLL_CTL_ADD, sockets_.back().descriptor, sockets_.size() - 1);
  }

  bool awaits_every_address() const { return std::ranges::all_of(sockets_, &Socket::awaits_address); }

  // A packet counts against its socket's buffer until it has left the machine. One for a dead neighbour waits seconds
  // for ARP or ND, and one neighbour may hold as much as a socket has room for. So a full socket hands over to a spare,
  // and a full spare is replaced. The kernel bounds each neighbour's queue, and each device's.
  bool send(const Datagram& datagram) override {
    const Socket& own = sockets_[datagram.socket];
    if (own.send(datagram)) return true;
    if (errno != EAGAIN) return false;
    std::optional<Socket>& spare = spares_[own.ip.index()];
    if (spare && spare->send(datagram)) return true;
    if (spare && errno != EAGAIN) return false;
    try {
      return spare.emplace(Endpoint{wildcard_of(own.ip), 0}).send(datagram);
    } catch (const std::system_error&) {
      return false;
    }
  }

  void receive(FineTime until, Arrivals& arrivals) override {
    const bool waits = until > std::chrono::steady_clock::now();
    if (waits) set_timer(until);
    std::array<epoll_event, kSocketsPerTurn> events;
    const int ready = epoll_wait(poller_, events.data(), events.size(), waits ? -1 : 0);
    arrivals.list.clear();
    stamps_.clear();
    for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
      if (event.data.u64 < sockets_.size()) read_socket(event.data.u64, arrivals.list);
    }
    arrivals.clock_stepped = read_clocks();
    for (std::size_t each = 0; each < stamps_.size(); ++each) arrivals.list[each].at = converter_.steady(stamps_[each]);
  }

  void wake() override { eventfd_write(waker_, 1); }

 private:
  // All report edges, so the timer and the waker need never be read, and an emptied socket is not polled again.
  // EPOLL_CTL_MOD puts a socket that still has packets at the back of the queue.
  void watch(int operation, int descriptor, std::uint64_t token) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = token}};
    checked(epoll_ctl(poller_, operation, descriptor, &event));
  }

  void set_timer(FineTime until) {
    if (std::exchange(timer_due_, until) == until) return;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(until);
    const itimerspec due{.it_value = {seconds.time_since_epoch().count(), (until - seconds).count()}};
    timerfd_settime(timer_, TFD_TIMER_ABSTIME, &due, nullptr);
  }

  bool read_clocks() {
    const FineTime before = std::chrono::steady_clock::now();
    const Nanoseconds wall = std::chrono::system_clock::now().time_since_epoch();
    return converter_.observe(before, wall, std::chrono::steady_clock::now());
  }

  void read_socket(std::size_t place, std::vector<Arrival>& list) {
    Socket& socket = sockets_[place];
    std::array<mmsghdr, kPacketsPerTurn> headers{};
    for (std::size_t slot = 0; slot < kPacketsPerTurn; ++slot) {
      envelopes_[slot].payload = {payloads_[slot].data(), payloads_[slot].size()};
      headers[slot].msg_hdr = envelopes_[slot].header();
    }
    const int count = recvmmsg(socket.descriptor, headers.data(), headers.size(), MSG_TRUNC, nullptr);
    if (std::cmp_equal(count, kPacketsPerTurn)) watch(EPOLL_CTL_MOD, socket.descriptor, place);
    for (int slot = 0; slot < count; ++slot) {
      msghdr& header = headers[slot].msg_hdr;
      Datagram datagram{place, socket.ip, endpoint_of(envelopes_[slot].address), headers[slot].msg_len,
                        payloads_[slot]};
      if (const auto ipv4 = attached<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
        datagram.local = std::bit_cast<Ipv4>(ipv4->ipi_spec_dst);
      } else if (const auto ipv6 = attached<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO)) {
        datagram.local = std::bit_cast<Ipv6>(ipv6->ipi6_addr);
      }
      const auto dropped = attached<std::uint32_t>(header, SOL_SOCKET, SO_RXQ_OVFL).value_or(socket.dropped);
      list.push_back({datagram, {}, dropped - std::exchange(socket.dropped, dropped)});
      // Some sandboxes, such as gVisor, take the option and stamp nothing.
      stamps_.push_back(attached<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS).transform([](const timespec& stamp) {
        return std::chrono::seconds{stamp.tv_sec} + Nanoseconds{stamp.tv_nsec};
      }));
      list.back().is_unstamped = !stamps_.back();
    }
  }

  Descriptor poller_{epoll_create1(EPOLL_CLOEXEC)};
  Descriptor timer_{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
  Descriptor waker_{eventfd(0, EFD_CLOEXEC)};
  FineTime timer_due_;
  std::deque<Socket> sockets_;
  std::array<std::optional<Socket>, kFamilies> spares_;  // They only send, from any port.
  StampConverter converter_;
  std::array<Envelope, kPacketsPerTurn> envelopes_;
  std::array<decltype(Datagram::bytes), kPacketsPerTurn> payloads_{};
  std::vector<std::optional<Nanoseconds>> stamps_;  // Of the arrivals, by the wall clock.
};

}  // namespace

Datagram Datagram::of(std::size_t socket, const IpAddress& local, const Endpoint& remote, ByteView payload) {
  Datagram datagram{socket, local, remote, std::min(payload.size(), kLongestDatagramBytes)};
  std::copy_n(payload.begin(), datagram.size, datagram.bytes.begin());
  return datagram;
}

std::unique_ptr<DatagramSockets> open_datagram_sockets(const std::vector<Endpoint>& endpoints) {
  auto sockets = std::make_unique<SystemSockets>();
  for (const Endpoint& endpoint : endpoints) {
    try {
      sockets->open(endpoint);
    } catch (const std::system_error& error) {
      throw Error("cannot listen for probes on {}: {}", to_string(endpoint), error.what());
    }
  }
  if (!endpoints.empty() && sockets->awaits_every_address()) {
    throw Error("cannot listen for probes on {}: {}", to_string(endpoints.front()),
                std::generic_category().message(EADDRNOTAVAIL));
  }
  return sockets;
}

}  // namespace driftway
