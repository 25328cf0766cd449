#pragma once

#include "io/links.h"

namespace driftway {

struct TcpOptions {
  std::vector<Endpoint> listen;
  std::optional<IpAddress> dial_from;  // The source address, for peers of its family. Empty: the system chooses.

  Milliseconds dial_timeout{5'000};
  Milliseconds stall_timeout{60'000};  // For a message that has begun to arrive or to leave.
  std::size_t most_accepted = 512;
  std::size_t most_dialled = 512;    // Counted apart, so that strangers cannot keep a node from dialling.
  std::size_t most_per_source = 16;  // Accepted from one IPv4 address or IPv6 /64. Loopback is exempt.
  std::size_t link_queue_bytes = 16 << 20;
  std::size_t all_queues_bytes = 64 << 20;  // A message that many links share counts once.
  std::size_t read_ahead_bytes = 64 << 10;
};

// A message travels as its length, in four bytes with the lowest first, and then its bytes.
std::unique_ptr<Links> make_tcp_links(TcpOptions options);

}  // namespace driftway
