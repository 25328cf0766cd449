#include "cli/clients/tor_gate.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <unistd.h>

#include <bit>
#include <cerrno>

#include "client/tor.h"
#include "http/client/egress.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

constexpr Seconds kOldestWaitingStream{20};  // Tor gives an older one no circuit.
constexpr Seconds kShutBeforeOpening = kOldestWaitingStream + Seconds{5};
constexpr Seconds kBetweenLooksAtProxy{5};
constexpr int kMostLooksAtBarredProxy = 5;  // A forwarder also hangs up while Tor restarts.
constexpr std::uint16_t kDefaultSocksPort = 1080;

enum class Greeted : std::uint8_t { kAnswers, kHangsUp, kUnknown };

sockaddr_in socket_address(const IpAddress& ip, std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = std::bit_cast<in_addr>(std::get<Ipv4>(ip))};
}

// SOCKS5's first message names no destination, so nothing leaves this machine.
Greeted greet(const Endpoint& proxy, const char* from) {
  constexpr std::array<char, 4> kGreeting{5, 2, 0, 2};
  constexpr timeval kPatience{.tv_sec = 1};
  const sockaddr_in own = socket_address(parse_ip(from), 0);
  const sockaddr_in far = socket_address(proxy.ip, proxy.port);
  const int link = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  for (const int way : {SO_SNDTIMEO, SO_RCVTIMEO}) setsockopt(link, SOL_SOCKET, way, &kPatience, sizeof kPatience);
  Greeted outcome = Greeted::kUnknown;
  if (bind(link, reinterpret_cast<const sockaddr*>(&own), sizeof own) == 0 &&
      connect(link, reinterpret_cast<const sockaddr*>(&far), sizeof far) == 0) {
    send(link, kGreeting.data(), kGreeting.size(), MSG_NOSIGNAL);
    std::array<char, 2> answer{};
    const ssize_t got = recv(link, answer.data(), answer.size(), 0);
    if (got > 0) outcome = Greeted::kAnswers;
    if (got == 0 || (got < 0 && errno == ECONNRESET)) outcome = Greeted::kHangsUp;
  }
  close(link);
  return outcome;
}

}  // namespace

std::optional<Endpoint> TorGate::endpoint_of(const std::string& proxy) {
  if (proxy.empty()) return std::nullopt;
  const std::string url = Egress({.proxy = proxy}, {}).way_to({}).proxy.url;
  const std::string rest = url.substr(url.find("://"));  // libcurl parses only the schemes that it can download from.
  const std::string host = host_of("http" + rest);
  if (!url.starts_with("socks") || !names_loopback("http" + rest) || host.starts_with('[')) return std::nullopt;
  if (has_path("http" + rest)) return std::nullopt;  // That of a Unix socket, which has no source address.
  const std::string port = port_of("http" + rest);
  return Endpoint{parse_ip(host == "localhost" ? "127.0.0.1" : host),
                  port == port_of("https" + rest) ? static_cast<std::uint16_t>(std::stoi(port)) : kDefaultSocksPort};
}

// Tor holds all its ports for clients to this policy, its Unix sockets too.
std::string TorGate::shutting_lines() {
  return fmt::format("/SocksPolicy\nSocksPolicy accept {},reject *\n", kOwnAddress);
}

std::string TorGate::opening_lines() {
  return fmt::format("{}{}SocksTimeout {}\n/ExitNodes\n", client::kWithoutConflux, shutting_lines(),
                     kOldestWaitingStream.count());
}

void TorGate::shut() {
  is_open_ = false;
  looks_at_barred_proxy_ = 0;
  shut_since_.reset();
}

bool TorGate::opens(SteadyTime now) {
  if (is_open_ || now < next_look_) return false;
  next_look_ = now + kBetweenLooksAtProxy;
  const Greeted own = greet(proxy_, "127.0.0.1") == Greeted::kHangsUp ? greet(proxy_, kOwnAddress) : Greeted::kUnknown;
  looks_at_barred_proxy_ = own == Greeted::kHangsUp ? looks_at_barred_proxy_ + 1 : 0;
  if (looks_at_barred_proxy_ > kMostLooksAtBarredProxy) {
    throw Error(
        "the proxy turns fetch away too, so this refusal could never end. If Tor's port is forwarded here, as from a "
        "container, Tor cannot see who connects. Run fetch beside Tor, or use a second Tor with --separate-proxy");
  }
  if (own != Greeted::kAnswers) {
    shut_since_.reset();
    return false;
  }
  if (!shut_since_) shut_since_ = now;
  return is_open_ = now >= *shut_since_ + kShutBeforeOpening;
}

}  // namespace driftway
