// Puts one machine's real sockets behind a wide-area network. Packets and messages are really sent, and held until
// they are due, so the node measures what it would measure anywhere.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "lab/wire/line.h"
#include "net/datagram.h"

namespace driftway {

class Links;

struct Path {
  Microseconds round_trip{};  // The least, with what a colluder adds.
  Microseconds jitter{};      // The mean of an exponential extra on each round trip.
  double loss = 0;            // The chance that a question or its answer is lost.
};

// The functions are called for each answer or each link, on the node's threads.
struct WireSettings {
  LineSettings line;
  Digest seed;

  // Between the source of an answer, which may be anyone, and the relay hosted here that it came to.
  std::function<Path(const Endpoint& answerer, const Endpoint& asker)> path;

  // To the machine at the other end of a link. If that one dialled, the port means nothing.
  std::function<Microseconds(const Endpoint& remote)> link_round_trip;

  // Optional. The round trip that the real network adds (`driftway-lab real-paths`), which is taken off the injected
  // one.
  std::function<Microseconds(const IpAddress& remote)> real_path;
};

// What a machine's probes and links share.
struct WiredMachine {
  explicit WiredMachine(WireSettings given);

  Microseconds still_to_inject(Microseconds round_trip, const IpAddress& remote) const;

  const WireSettings settings;
  Line up;
  Line down;
};

// One for each machine. What it returns may outlive it.
class Wire {
 public:
  explicit Wire(WireSettings settings) : machine_(std::make_shared<WiredMachine>(std::move(settings))) {}

  const std::shared_ptr<WiredMachine>& machine() const { return machine_; }
  DatagramFactory wrap(DatagramFactory real) const;
  std::unique_ptr<Links> wrap(std::unique_ptr<Links> real) const;

 private:
  std::shared_ptr<WiredMachine> machine_;
};

}  // namespace driftway
