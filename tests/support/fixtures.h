// Folders, addresses and sockets for tests that run side by side.
#pragma once

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/address.h"
#include "base/random.h"

namespace driftway::test {

class Scratch {
 public:
  Scratch() { std::filesystem::create_directories(path_); }
  Scratch(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(std::string_view name) const { return path_ / name; }
  std::filesystem::path write(std::string_view name, std::string_view content) const {
    std::ofstream(path_ / name, std::ios::binary) << content;
    return path_ / name;
  }

 private:
  std::filesystem::path path_ = ::testing::TempDir() + "driftway-" + to_hex(system_entropy()).substr(0, 16);
};

// One of millions of loopback addresses, so nobody else has its ports.
inline Endpoint unused_endpoint() {
  const Digest random = system_entropy();
  return {Ipv4{127, static_cast<std::uint8_t>(random.bytes[0] | 128), random.bytes[1],
               static_cast<std::uint8_t>(1 + random.bytes[2] % 254)},
          17'400};
}

template <typename Action>
std::string failure_of(Action action) {
  try {
    action();
  } catch (const Error& error) {
    return error.what();
  }
  return "(no error)";
}

// The wait is long only so that a busy machine does not fail a test.
template <typename Condition>
bool eventually(Condition condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{60};
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds{2});
  }
  return true;
}

// A blocking IPv4 client that sends exactly the bytes it is given.
class RawClient {
 public:
  explicit RawClient(const Endpoint& server, const Ipv4& from = {})
      : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = std::bit_cast<in_addr>(from.bytes)};
    EXPECT_EQ(bind(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    address.sin_port = htons(server.port);
    address.sin_addr = std::bit_cast<in_addr>(std::get<Ipv4>(server.ip).bytes);
    const timeval patience{.tv_sec = 60};
    setsockopt(socket_, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    EXPECT_EQ(connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  }
  RawClient(const RawClient&) = delete;
  ~RawClient() { close(socket_); }

  void send(std::string_view bytes) const { ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL); }
  std::size_t skip(std::size_t bytes) const {
    std::string unread(bytes, '\0');
    return std::max<ssize_t>(recv(socket_, unread.data(), bytes, MSG_WAITALL), 0);
  }
  void hang_up() const { shutdown(socket_, SHUT_RDWR); }

  std::string read_until_closed() const {
    std::string all;
    std::array<char, 1 << 16> buffer{};
    ssize_t size = 0;
    while ((size = read(socket_, buffer.data(), buffer.size())) > 0) all.append(buffer.data(), size);
    EXPECT_TRUE(size == 0 || errno == ECONNRESET) << "the server never closed the connection";
    return all;
  }

 private:
  int socket_;
};

}  // namespace driftway::test
