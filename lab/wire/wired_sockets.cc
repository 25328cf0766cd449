// A path's whole round trip is spent holding the answer, at the asker's end, once it has really arrived. Its stamp is
// the kernel's, moved by just what is injected. So every delay of the two nodes and their kernels shows in a round
// trip, and the wire needs no timer for each answer, whose lateness and CPU would pass for the node's.
#include <queue>

#include "base/random.h"
#include "lab/wire/wire.h"
#include "probe/packet.h"

namespace driftway {
namespace {

constexpr std::size_t kIpv4AndUdpBytes = 28;
constexpr std::size_t kIpv6AndUdpBytes = 48;
constexpr Milliseconds kLatestHandover{200};  // After its stamp, if nothing else has woken the node by then.

std::size_t bytes_on_line(const Datagram& datagram) {
  return datagram.size + (std::holds_alternative<Ipv4>(datagram.remote.ip) ? kIpv4AndUdpBytes : kIpv6AndUdpBytes);
}

bool is_answer(const Datagram& datagram) {
  const std::optional<Probe> probe = peek(datagram.payload());
  return probe && probe->kind == Probe::kAnswer;
}

// Packets that wait for their `at`.
class Held {
 public:
  void add(const Arrival& packet) { packets_.push(packet); }
  FineTime next_due() const { return packets_.empty() ? FineTime::max() : packets_.top().at; }

  template <typename Take>
  void release(FineTime now, const Take& take) {
    for (; next_due() <= now; packets_.pop()) take(packets_.top());
  }

 private:
  struct Later {
    bool operator()(const Arrival& one, const Arrival& other) const { return one.at > other.at; }
  };
  std::priority_queue<Arrival, std::vector<Arrival>, Later> packets_;
};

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
    if (!wait) return true;  // A machine is not told of a loss further on.
    if (*wait == Nanoseconds{}) return real_->send(datagram);
    leaving_.add({datagram, now + *wait});
    return true;
  }

  void receive(FineTime until, Arrivals& arrivals) override {
    send_due();
    until = std::min({until, leaving_.next_due(), arriving_.next_due()});
    if (flying_.next_due() < until - kLatestHandover) until = flying_.next_due() + kLatestHandover;
    real_->receive(until, arrivals);
    send_due();

    std::ranges::sort(arrivals.list, {}, &Arrival::at);
    for (const Arrival& arrival : arrivals.list) hold(arrival);
    arrivals.list.clear();
    const FineTime now = std::chrono::steady_clock::now();
    for (Held* held : {&arriving_, &flying_}) {
      held->release(now, [&](const Arrival& arrival) { arrivals.list.push_back(arrival); });
    }
  }

  void wake() override { real_->wake(); }

 private:
  void hold(Arrival arrival) {
    const std::optional<Nanoseconds> wait = machine_->down.offer(arrival.at, bytes_on_line(arrival.datagram));
    if (!wait) return;
    arrival.at += *wait;
    if (!is_answer(arrival.datagram)) {
      arriving_.add(arrival);
    } else if (const std::optional<Nanoseconds> flight = flight_time(arrival.datagram)) {
      arrival.at += *flight;
      flying_.add(arrival);
    }
  }

  // Empty if the answer or its question is lost on the way.
  std::optional<Nanoseconds> flight_time(const Datagram& answer) {
    const Path path = machine_->settings.path(answer.remote, {answer.local, endpoints_[answer.socket].port});
    if (std::bernoulli_distribution(path.loss)(dice_)) return std::nullopt;
    const auto jitter = std::chrono::round<Nanoseconds>(path.jitter * std::exponential_distribution()(dice_));
    return machine_->still_to_inject(path.round_trip, answer.remote.ip) + jitter;
  }

  void send_due() {
    leaving_.release(std::chrono::steady_clock::now(), [this](const Arrival& held) { real_->send(held.datagram); });
  }

  std::shared_ptr<WiredMachine> machine_;
  std::vector<Endpoint> endpoints_;
  std::unique_ptr<DatagramSockets> real_;
  std::mt19937_64 dice_;
  Held leaving_;   // In the line's queue, on the way out,
  Held arriving_;  // and on the way in.
  Held flying_;    // Answers.
};

}  // namespace

DatagramFactory Wire::wrap(DatagramFactory real) const {
  return [machine = machine_, open = std::move(real)](const std::vector<Endpoint>& endpoints) {
    return std::make_unique<WiredSockets>(machine, endpoints, open(endpoints));
  };
}

}  // namespace driftway
