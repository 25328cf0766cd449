// A path's whole round trip is spent holding the answer. The asker cannot tell that from two halves, and it is one
// timer fewer that can fire late on a busy machine.
#include <deque>
#include <queue>

#include "base/random.h"
#include "lab/wire/wire.h"
#include "probe/packet.h"

namespace driftway {
namespace {

constexpr std::size_t kIpv4AndUdpBytes = 28;
constexpr std::size_t kIpv6AndUdpBytes = 48;

std::size_t bytes_on_line(const Datagram& datagram) {
  return datagram.size + (std::holds_alternative<Ipv4>(datagram.remote.ip) ? kIpv4AndUdpBytes : kIpv6AndUdpBytes);
}

class WiredSockets final : public DatagramSockets {
 public:
  WiredSockets(std::shared_ptr<WiredMachine> machine, std::vector<Endpoint> endpoints,
               std::unique_ptr<DatagramSockets> real)
      : machine_(std::move(machine)),
        endpoints_(std::move(endpoints)),
        real_(std::move(real)),
        dice_(Random(machine_->settings.seed, "wired-sockets").next()) {}

  bool send(const Datagram& datagram) override {
    const FineTime now = std::chrono::steady_clock::now();
    const std::optional<Nanoseconds> wait = machine_->up.offer(now, bytes_on_line(datagram));
    const std::optional<Nanoseconds> flight = flight_time(datagram);
    if (!wait || !flight) return true;  // A machine is not told of a loss further on.
    if (*wait + *flight == Nanoseconds{}) return real_->send(datagram);
    leaving_.push({now + *wait + *flight, datagram});
    return true;
  }

  void receive(FineTime until, Arrivals& arrivals) override {
    send_due();
    if (!leaving_.empty()) until = std::min(until, leaving_.top().due);
    if (!arriving_.empty()) until = std::min(until, arriving_.front().at);
    real_->receive(until, arrivals);
    send_due();

    std::ranges::sort(arrivals.list, {}, &Arrival::at);
    for (const Arrival& arrival : arrivals.list) {
      const std::optional<Nanoseconds> wait = machine_->down.offer(arrival.at, bytes_on_line(arrival.datagram));
      if (wait) arriving_.emplace_back(arrival).at += *wait;
    }
    arrivals.list.clear();
    const FineTime now = std::chrono::steady_clock::now();
    for (; !arriving_.empty() && arriving_.front().at <= now; arriving_.pop_front()) {
      arrivals.list.push_back(arriving_.front());
    }
  }

  void wake() override { real_->wake(); }

 private:
  struct Held {
    FineTime due;
    Datagram datagram;
    bool operator>(const Held& other) const { return due > other.due; }
  };

  // Empty if the packet is lost on the way.
  std::optional<Nanoseconds> flight_time(const Datagram& datagram) {
    const std::optional<Probe> probe = peek(datagram.payload());
    if (!probe || probe->kind != Probe::kAnswer) return Nanoseconds{};
    const WireSettings& settings = machine_->settings;
    const Endpoint local{datagram.local, endpoints_[datagram.socket].port};
    const Path path = settings.path(local, datagram.remote);
    const std::optional<Microseconds> padding =
        settings.padding ? settings.padding(local, datagram.remote) : Microseconds{};
    if (!padding || std::bernoulli_distribution(path.loss)(dice_)) return std::nullopt;
    const auto jitter = std::chrono::round<Nanoseconds>(path.jitter * std::exponential_distribution()(dice_));
    return machine_->still_to_inject(path.round_trip + std::max(*padding, Microseconds{}), datagram.remote.ip) + jitter;
  }

  void send_due() {
    const FineTime now = std::chrono::steady_clock::now();
    for (; !leaving_.empty() && leaving_.top().due <= now; leaving_.pop()) real_->send(leaving_.top().datagram);
  }

  std::shared_ptr<WiredMachine> machine_;
  std::vector<Endpoint> endpoints_;
  std::unique_ptr<DatagramSockets> real_;
  std::mt19937_64 dice_;
  std::priority_queue<Held, std::vector<Held>, std::greater<>> leaving_;
  std::deque<Arrival> arriving_;  // In the line's queue. Each is stamped with when it leaves that.
};

}  // namespace

DatagramFactory Wire::wrap(DatagramFactory real) const {
  return [machine = machine_, open = std::move(real)](const std::vector<Endpoint>& endpoints) {
    return std::make_unique<WiredSockets>(machine, endpoints, open(endpoints));
  };
}

}  // namespace driftway
