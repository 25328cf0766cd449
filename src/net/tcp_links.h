#pragma once

#include "net/connection_limits.h"
#include "net/links.h"

namespace driftway {

struct TcpOptions {
  std::vector<Endpoint> listen;
  std::optional<IpAddress> dial_from;  // The source address, for peers of its family. Empty: the system chooses.

  Milliseconds dial_timeout{5'000};
  Milliseconds stall_timeout{60'000};  // For a message that has begun to arrive or to leave.
  ConnectionLimits accepted{.most = 1024, .most_per_source = 16, .keeps_room = true};
  // A closed link still counts this long, so that coming and going cannot outrun the receiver.
  Milliseconds accepted_counts_for{1'000};
  std::size_t most_dialled = 512;  // Counted apart, so that strangers cannot keep a node from dialling.

  // Past the first bound the link is closed, and past the second the link that has been longest over a write: a
  // crowd that reads nothing can keep each of its queues shorter than an honest link's.
  std::size_t link_queue_bytes = 16 << 20;
  std::size_t all_queues_bytes = 64 << 20;  // A message that many links share counts once.

  // Messages handed over and not yet consumed. At any of these bounds, reading waits.
  std::size_t read_ahead_messages = 8;
  std::size_t read_ahead_bytes = 64 << 10;
  std::size_t all_read_ahead_bytes = 8 << 20;

  // Bytes read and not yet handed over. Past this, the link that has been longest over its message is closed.
  std::size_t all_unfinished_bytes = 32 << 20;
};

// A message travels as its length, in four bytes with the lowest first, and then its bytes.
std::unique_ptr<Links> make_tcp_links(TcpOptions options);

}  // namespace driftway
