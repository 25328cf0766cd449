#include "cli/clients/tor_control.h"

#include <netdb.h>
#include <poll.h>
#include <sodium.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <charconv>
#include <memory>
#include <ranges>

#include "base/quoted_text.h"
#include "base/random.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

constexpr Seconds kPatienceWithTor{30};
constexpr std::size_t kLargestReplyBytes = 64 << 20;  // A consensus has about 3 MB.
constexpr std::size_t kStatusDigits = 3;
constexpr std::size_t kCookieBytes = 32;

std::optional<Descriptor> connected_to(const sockaddr* address, socklen_t size) {
  constexpr timeval kPatience{.tv_sec = kPatienceWithTor.count()};
  Descriptor link(socket(address->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  setsockopt(link, SOL_SOCKET, SO_SNDTIMEO, &kPatience, sizeof kPatience);
  if (connect(link, address, size) != 0) return std::nullopt;
  return link;
}

Descriptor dial_tor(const std::string& address) {
  if (address.contains('/')) {
    sockaddr_un path{.sun_family = AF_UNIX};
    require(address.size() < sizeof path.sun_path, "the path is too long for a socket");
    address.copy(path.sun_path, address.size());
    if (auto link = connected_to(reinterpret_cast<const sockaddr*>(&path), sizeof path)) return std::move(*link);
  } else {
    const std::size_t colon = address.rfind(':');
    const std::string host = address.starts_with('[') ? address.substr(1, colon - 2) : address.substr(0, colon);
    constexpr addrinfo kWanted{.ai_socktype = SOCK_STREAM};
    addrinfo* first = nullptr;
    const int failure = getaddrinfo(host.c_str(), address.substr(colon + 1).c_str(), &kWanted, &first);
    if (failure != 0) throw Error("cannot connect: {}", gai_strerror(failure));
    const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> found(first, freeaddrinfo);
    for (const addrinfo* each = first; each != nullptr; each = each->ai_next) {
      if (auto link = connected_to(each->ai_addr, each->ai_addrlen)) return std::move(*link);
    }
  }
  throw Error("cannot connect: {}", std::generic_category().message(errno));
}

// What follows NAME= in a reply. In quotes it has C's escapes, and octal ones for all that is not ASCII.
std::string field_of(const std::string& reply, const std::string& name) {
  const std::size_t at = reply.find(name + "=");
  if (at == std::string::npos) return "";
  std::string_view rest = std::string_view(reply).substr(at + name.size() + 1);
  if (!rest.starts_with('"')) return std::string(rest.substr(0, rest.find_first_of(" \r\n")));
  std::string value;
  for (rest.remove_prefix(1); rest.size() > 1 && rest.front() != '"'; rest.remove_prefix(1)) {
    if (rest.front() != '\\') {
      value += rest.front();
      continue;
    }
    rest.remove_prefix(1);
    const std::string_view digits = rest.substr(0, 3);
    auto byte = static_cast<std::uint8_t>(rest.front());
    if (const std::size_t letter = std::string_view("nrt").find(rest.front()); letter != std::string_view::npos) {
      byte = std::string_view("\n\r\t")[letter];
    } else if (const auto read = std::from_chars(digits.begin(), digits.end(), byte, 8); read.ec == std::errc()) {
      rest.remove_prefix(read.ptr - digits.begin() - 1);
    }
    value += static_cast<char>(byte);
  }
  return value;
}

Bytes cookie_proof(std::string_view direction, std::string_view message) {
  const std::string key = fmt::format("Tor safe cookie authentication {} hash", direction);
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, bytes_of(key).data(), key.size());
  crypto_auth_hmacsha256_update(&state, bytes_of(message).data(), message.size());
  Bytes proof(crypto_auth_hmacsha256_BYTES);
  crypto_auth_hmacsha256_final(&state, proof.data());
  return proof;
}

}  // namespace

TorControl::TorControl(const std::string& address) : socket_(dial_tor(address)) { log_in(); }

// The cookie itself is never sent, or whoever took the port could have any file of that size read to it.
void TorControl::log_in() {
  const std::string offer = order("PROTOCOLINFO 1");
  const std::string methods = field_of(offer, "METHODS");
  const char* password = secure_getenv("TOR_CONTROL_PASSWD");
  Bytes proof;
  if (password != nullptr && methods.contains("HASHEDPASSWORD")) {
    proof.assign(password, password + std::string_view(password).size());
  } else if (methods.contains("SAFECOOKIE")) {
    const char* named = secure_getenv("TOR_CONTROL_COOKIE_AUTH_FILE");
    const std::filesystem::path path = named != nullptr ? named : field_of(offer, "COOKIEFILE");
    if (std::error_code failure; std::filesystem::file_size(path, failure) != kCookieBytes) {
      throw Error("cannot read its cookie {:?}: {}", path.string(), failure ? failure.message() : "it is none");
    }
    std::string message = read_file(path);
    const Digest nonce = system_entropy();
    const std::string challenge = order("AUTHCHALLENGE SAFECOOKIE " + to_hex(nonce));
    message.append(text_of(nonce.bytes)).append(text_of(from_hex(field_of(challenge, "SERVERNONCE"))));
    if (from_hex(field_of(challenge, "SERVERHASH")) != cookie_proof("server-to-controller", message)) {
      throw Error("its cookie is not the one in {:?}", path.string());
    }
    proof = cookie_proof("controller-to-server", message);
  } else if (!methods.contains("NULL")) {
    throw Error("it wants a password: set TOR_CONTROL_PASSWD");
  }
  order("AUTHENTICATE " + to_hex(proof));
}

std::string TorControl::order(std::string_view command) {
  Reply reply = ask(command);
  if (reply.status.starts_with('2')) return std::move(reply.text);
  throw Error("it refuses {}: {:?}", command.substr(0, command.find(' ')), reply.text.substr(0, reply.text.find('\n')));
}

std::optional<std::string> TorControl::attempt(std::string_view command) {
  Reply reply = ask(command);
  return reply.status.starts_with('2') ? std::optional(std::move(reply.text)) : std::nullopt;
}

std::optional<std::string> TorControl::info(std::string_view key) {
  const std::optional<std::string> text = attempt(fmt::format("GETINFO {}", key));
  if (!text) return std::nullopt;
  const std::size_t start = text->find('=') + 1;
  return text->substr(start, text->rfind("\nOK") - start);
}

std::string TorControl::option(std::string_view name) {
  const std::string text = order(fmt::format("GETCONF {}", name));
  std::string values;
  for (const auto part : std::views::split(text, '\n')) {
    const std::string_view line(part.begin(), part.end());
    if (line.contains('=')) values.append(values.empty() ? "" : ",").append(line.substr(line.find('=') + 1));
  }
  return values;
}

std::optional<std::string> TorControl::next_event(Milliseconds patience) {
  if (events_.empty()) {
    if (taken_ == received_.size() && !receive(patience)) return std::nullopt;
    const Reply event = next_reply();
    return event.text.substr(0, event.text.find('\n'));
  }
  std::string event = std::move(events_.front());
  events_.pop_front();
  return event;
}

TorControl::Reply TorControl::ask(std::string_view command) {
  if (command.size() > kLongestCommandBytes) throw Error("its settings are too long for its control port");
  const std::string line = fmt::format("{}\r\n", command);
  for (std::string_view rest = line; !rest.empty();) {
    const ssize_t sent = send(socket_, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) fail(std::generic_category().message(errno));
    rest.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  for (;;) {
    Reply reply = next_reply();
    if (!reply.status.starts_with('6')) return reply;
    events_.push_back(reply.text.substr(0, reply.text.find('\n')));
  }
}

// After the status, a line has a space if it is the last, and a plus sign if lines of data follow it up to a dot.
TorControl::Reply TorControl::next_reply() {
  received_.erase(0, std::exchange(taken_, 0));
  for (std::string text;; text += '\n') {
    const std::string line = next_line();
    if (line.size() <= kStatusDigits || line.find_first_not_of("0123456789") != kStatusDigits) {
      fail(fmt::format("it is no control port, since it says {}", quoted_text(line)));
    }
    text += line.substr(kStatusDigits + 1);
    if (line[kStatusDigits] == ' ') return {line.substr(0, kStatusDigits), std::move(text)};
    if (line[kStatusDigits] != '+') continue;
    for (std::string data = next_line(); data != "."; data = next_line()) {
      text.append("\n").append(data, data.starts_with('.') ? 1 : 0);
    }
  }
}

std::string TorControl::next_line() {
  std::size_t end = 0;
  while ((end = received_.find("\r\n", taken_)) == std::string::npos) {
    if (!receive(kPatienceWithTor)) fail("it does not answer");
  }
  const std::size_t start = std::exchange(taken_, end + 2);
  return received_.substr(start, end - start);
}

bool TorControl::receive(Milliseconds patience) {
  pollfd wanted{.fd = socket_, .events = POLLIN};
  if (poll(&wanted, 1, static_cast<int>(patience.count())) <= 0) return false;
  std::array<char, 1 << 16> buffer;
  const ssize_t size = recv(socket_, buffer.data(), buffer.size(), 0);
  if (size <= 0) fail("it has hung up");
  if (received_.size() > kLargestReplyBytes) fail("its answer is too long");
  received_.append(buffer.data(), size);
  return true;
}

// A late answer must not be taken for that of the next command.
void TorControl::fail(std::string_view cause) {
  shutdown(socket_, SHUT_RDWR);
  throw Error("{}", cause);
}

}  // namespace driftway
