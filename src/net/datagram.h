// UDP sockets that say when the kernel received each packet.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/address.h"
#include "base/fine_time.h"

namespace driftway {

inline constexpr std::size_t kLongestDatagramBytes = 64;  // The rest of a longer one is cut off.

struct Datagram {
  std::size_t socket = 0;  // A place in the list of endpoints that were opened.
  IpAddress local;         // Where it was sent to, or is to leave from. It matters on a wildcard socket.
  Endpoint remote;
  std::size_t size = 0;  // As it was sent.
  std::array<std::uint8_t, kLongestDatagramBytes> bytes{};

  static Datagram of(std::size_t socket, const IpAddress& local, const Endpoint& remote, ByteView payload);
  ByteView payload() const { return ByteView(bytes).first(std::min(size, bytes.size())); }
};

struct Arrival {
  Datagram datagram;
  FineTime at;                       // Never before the packet came, unless the clock has stepped since.
  std::uint32_t dropped_before = 0;  // Since its last arrival, for lack of room or for a bad checksum.
  bool is_unstamped = false;         // Then `at` is when it was read.
};

struct Arrivals {
  std::vector<Arrival> list;
  bool clock_stepped = false;  // No time of a packet that is here or already waiting can be trusted.
};

// For one thread, except `wake`.
class DatagramSockets {
 public:
  virtual ~DatagramSockets() = default;

  // Never blocks. False if the system refused the packet. One that it took may still be lost in its queues.
  // Packets that wait there for one destination hold up no other, which may then see another source port.
  virtual bool send(const Datagram& datagram) = 0;

  // Waits for packets, `wake` or the time `until`, and replaces `arrivals`. It may return early with none. It takes a
  // few packets from each socket, so that a flood on one cannot starve the others.
  virtual void receive(FineTime until, Arrivals& arrivals) = 0;

  virtual void wake() = 0;
};

// Binds one socket to each of the distinct endpoints. Throws Error naming one that cannot be bound.
// The machine need have only one of the addresses. The others work once it has them.
using DatagramFactory = std::function<std::unique_ptr<DatagramSockets>(const std::vector<Endpoint>&)>;
std::unique_ptr<DatagramSockets> open_datagram_sockets(const std::vector<Endpoint>& endpoints);

}  // namespace driftway
