#include "node/probe_service.h"

#include <fmt/format.h>

#include <mutex>
#include <thread>

#include "base/thread_name.h"
#include "node/channel.h"
#include "node/precedence.h"
#include "probe/prober.h"

namespace driftway {
namespace {

constexpr int kQuestionsPerTurn = 8;  // Then the questions that have come get their answers.

FineTime fine_now() { return std::chrono::steady_clock::now(); }

std::vector<SecretKey> keys_of(const std::vector<ProbeHost>& hosts) {
  std::vector<SecretKey> keys;
  std::ranges::transform(hosts, std::back_inserter(keys), &ProbeHost::key);
  return keys;
}

}  // namespace

class ProbeService::Loop {
 public:
  Loop(const std::vector<ProbeHost>& hosts, const DatagramFactory& open, Deliver deliver, Pacing pacing)
      : deliver_(std::move(deliver)), pacing_(pacing), pairer_(keys_of(hosts)) {
    for (const ProbeHost& host : hosts) add_host(host);
    sockets_ = open(endpoints_);
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
    // One for good: under a limit on tasks, a thread for each plan might not start.
    preparer_ = std::jthread([this](const std::stop_token& stop) {
      name_this_thread("probe-plans");
      while (auto order = orders_.receive(stop)) {
        const std::stop_callback cancel(stop, [&] { order->cancelled.request_stop(); });
        prepare(order->plan, order->cancelled.get_token());
      }
    });
  }

  void start(ProbePlan plan) {
    const std::scoped_lock lock(prepared_mutex_);
    if (plan.shortens_last) {
      shortened_ = std::move(plan);
      return sockets_->wake();
    }
    shortened_.reset();
    std::exchange(last_order_, {}).request_stop();
    orders_.send({std::move(plan), last_order_});
  }

  const ProbeCounts& counts() const { return counts_; }

  std::string warning() const {
    const std::scoped_lock lock(warning_mutex_);
    return warning_;
  }

 private:
  using SocketByFamily = std::array<std::optional<std::size_t>, kFamilies>;

  struct Order {
    ProbePlan plan;
    std::stop_source cancelled;  // By the next order.
  };

  void add_host(const ProbeHost& host) {
    SocketByFamily& sockets = sockets_of_host_.emplace_back();
    for (const Endpoint& endpoint : host.endpoints) {
      const std::size_t socket = std::ranges::find(endpoints_, endpoint) - endpoints_.begin();
      if (socket == endpoints_.size()) endpoints_.push_back(endpoint);
      sockets[endpoint.ip.index()] = socket;
    }
  }

  // Some work on a large node, during which the last plan's partners are still answered.
  void prepare(const ProbePlan& plan, const std::stop_token& stop) {
    if (stop.stop_requested()) return;
    auto prober = std::make_unique<Prober>(plan, pairer_.keyless_pairs_of(plan), pacing_, fine_now(), system_entropy(),
                                           counts_, &pairer_);
    const std::scoped_lock lock(prepared_mutex_);
    if (stop.stop_requested()) return;
    prepared_ = std::move(prober);
    sockets_->wake();
  }

  void run(const std::stop_token& stop) {
    name_this_thread("probes");
    const std::stop_callback on_stop(stop, [this] { sockets_->wake(); });
    Precedence precedence;
    if (precedence.was_denied()) counts_.add(ProbeEvent::kPriorityDenied);
    Arrivals arrivals;
    while (!stop.stop_requested()) {
      sockets_->receive(prober_->asker().wake_at(), arrivals);
      precedence.keep_to_budget(fine_now());
      take_new_plan();
      if (arrivals.clock_stepped) {
        counts_.add(ProbeEvent::kClockStep);
        prober_->asker().void_open_questions();
      }
      for (const Arrival& arrival : arrivals.list) prober_->expect(arrival.datagram.payload());
      for (const Arrival& arrival : arrivals.list) take(arrival);
      ask();
      if (auto results = prober_->asker().take_results(fine_now())) finish(std::move(*results));
    }
  }

  void take_new_plan() {
    const std::scoped_lock lock(prepared_mutex_);
    if (prepared_) prober_ = std::move(prepared_);
    if (shortened_) prober_->asker().shorten(shortened_->ends, shortened_->ends + shortened_->overtime);
  }

  void finish(ProbeResults results) {
    std::string warning = prober_->asker().shortfall().warning();
    if (!warning.empty()) warning = fmt::format("in epoch {} {}", results.epoch.value, warning);
    {
      const std::scoped_lock lock(warning_mutex_);
      warning_ = std::move(warning);
    }
    deliver_(std::move(results));
  }

  void take(const Arrival& arrival) {
    const Datagram& datagram = arrival.datagram;
    const auto answer = prober_->receive(datagram.payload(), family_of(datagram.remote.ip), arrival.at);
    if (answer) send(*answer, &datagram);
    counts_.add(ProbeEvent::kOverflowed, arrival.dropped_before);
    if (arrival.is_unstamped) counts_.add(ProbeEvent::kUnstamped);
  }

  void ask() {
    for (int asked = 0; asked < kQuestionsPerTurn; ++asked) {
      const std::optional<OutgoingProbe> question = prober_->next_question(fine_now());
      if (!question) return;
      send(*question, nullptr);
    }
  }

  void send(const OutgoingProbe& probe, const Datagram* question) {
    if (const std::optional<std::size_t> socket = sockets_of_host_[probe.host][probe.to.ip.index()]) {
      const bool came_here = question != nullptr && question->socket == *socket;
      const IpAddress& from = came_here ? question->local : endpoints_[*socket].ip;
      if (sockets_->send(Datagram::of(*socket, from, probe.to, probe.bytes))) return;
    }
    counts_.add(ProbeEvent::kSendFailed);
  }

  Deliver deliver_;
  Pacing pacing_;
  Pairer pairer_;
  std::vector<SocketByFamily> sockets_of_host_;
  std::vector<Endpoint> endpoints_;  // By socket.
  std::unique_ptr<DatagramSockets> sockets_;
  ProbeCounts counts_;
  mutable std::mutex warning_mutex_;
  std::string warning_;

  // Until the first plan, one with no partners.
  std::unique_ptr<Prober> prober_ =
      std::make_unique<Prober>(ProbePlan{}, std::vector<ProbePair>{}, pacing_, fine_now(), Digest{}, counts_);
  std::mutex prepared_mutex_;
  std::optional<ProbePlan> shortened_;
  std::unique_ptr<Prober> prepared_;
  std::stop_source last_order_;
  Channel<Order> orders_;

  std::jthread thread_;
  std::jthread preparer_;
};

ProbeService::ProbeService(const std::vector<ProbeHost>& hosts, const DatagramFactory& open, Deliver deliver,
                           Pacing pacing)
    : loop_(std::make_unique<Loop>(hosts, open, std::move(deliver), pacing)) {}

ProbeService::~ProbeService() = default;

void ProbeService::start(ProbePlan plan) { loop_->start(std::move(plan)); }

std::map<std::string, std::uint64_t> ProbeService::counters() const { return loop_->counts().named(); }

std::string ProbeService::warning() const { return loop_->warning(); }

}  // namespace driftway
