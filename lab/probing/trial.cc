#include "lab/probing/trial.h"

#include <boost/endian/conversion.hpp>
#include <future>

#include "base/clock.h"
#include "lab/probing/flood.h"
#include "lab/probing/real_path.h"
#include "lab/probing/salvo_prober.h"
#include "lab/wire/wire.h"
#include "node/probe_service.h"

namespace driftway {
namespace {

constexpr std::uint32_t kFirstAddress = 0x7f4d0000;  // 127.77.0.0.
constexpr Microseconds kTimeForAKey{400};            // Generous, so that no salvo waits for its keys.

Microseconds from_ms(double ms) { return Microseconds{std::llround(ms * 1000)}; }

Endpoint loopback_endpoint(std::uint32_t host, std::uint16_t port) {
  Ipv4 ip;
  boost::endian::store_big_u32(ip.bytes.data(), kFirstAddress + host);
  return {ip, port};
}

class Run {
 public:
  explicit Run(const Trial& trial, std::span<const IpAddress> separate = {})
      : trial_(trial),
        scenario_(first_scenario({.family = "calm",
                                  .seed = trial.seed,
                                  .relays = trial.relays,
                                  .settings = {{"mistaken", "0"}},
                                  .fixed_roster = true})),
        subjects_(scenario_.founders()),
        draw_(rule4::draw(subjects_, hash_of("trial-beacon", trial.seed))),
        measurements_(draw_.schedule.partners.size()) {
    const std::uint32_t last_port = trial.port + ((trial.relays - 1) / trial.machines);
    if ((trial.one_address || !separate.empty()) && last_port > std::numeric_limits<std::uint16_t>::max()) {
      throw Error("there are too few ports from {} up for a machine's relays", trial.port);
    }
    for (std::uint32_t relay = 0; relay < trial.relays; ++relay) {
      keys_.emplace_back(KeySeed{hash_of("trial-key", relay).bytes});
      const auto port = static_cast<std::uint16_t>(trial.port + (relay / trial.machines));
      const std::uint32_t machine = relay % trial.machines;
      if (!separate.empty()) {
        endpoints_.push_back({separate[machine], port});
      } else {
        endpoints_.push_back(trial.one_address ? loopback_endpoint(machine, port)
                                               : loopback_endpoint(relay, trial.port));
      }
      require(relay_at_.emplace(endpoints_.back(), relay).second, "an address is given twice");
    }
  }

  TrialOutcome run() {
    const std::size_t workers = std::min(trial_.machines, std::thread::hardware_concurrency());
    const Microseconds lead = trial_.storm ? time_for_keys(workers) : Seconds{};
    starts_ = std::chrono::ceil<Milliseconds>(std::chrono::steady_clock::now() + lead);
    const std::clock_t cpu_before = std::clock();
    std::vector<std::future<void>> machines;
    machines.reserve(trial_.machines);
    for (std::uint32_t machine = 0; machine < trial_.machines; ++machine) {
      machines.push_back(std::async(std::launch::async, [this, machine] { run_machine(machine); }));
    }
    if (floods()) {
      outcome_.flood_packets = flood_.run(loopback_endpoint(trial_.relays, trial_.port),
                                          trial_.flood_packets_per_second, time_at(trial_.flood_share));
    }
    for (std::future<void>& machine : machines) machine.get();
    outcome_.cpu_seconds = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
    score();
    return outcome_;
  }

  TrialShare run_share(const TrialPlace& place) {
    const Now now = SystemClock().now();
    const SteadyTime calibrates = now.steady + (place.starts - now.wall);
    starts_ = calibrates + place.calibration + std::chrono::ceil<Milliseconds>(time_for_keys(trial_.machines));
    std::this_thread::sleep_until(calibrates);
    const auto paths =
        measure_real_paths(std::span(endpoints_).first(trial_.machines), place.machine, place.calibration);
    for (std::uint32_t other = 0; other < trial_.machines; ++other) {
      const std::optional<Microseconds> path = paths[other];
      if (!path) throw Error("{} did not answer", to_string(endpoints_[other]));
      real_paths_[endpoints_[other].ip] = *path;
    }
    run_machine(place.machine);
    return {trial_.seed, measurements_};
  }

  TrialOutcome merge(std::span<const TrialShare> shares) {
    for (const TrialShare& share : shares) {
      require(share.seed == trial_.seed && share.measurements.size() == measurements_.size(),
              "a share is of another seed or number of relays");
      std::ranges::transform(share.measurements, measurements_, measurements_.begin(),
                             [](RoundTrip theirs, RoundTrip known) { return theirs.asked() ? theirs : known; });
    }
    score();
    return outcome_;
  }

 private:
  Microseconds time_for_keys(std::size_t workers) const {
    return Seconds{1} + kTimeForAKey * (measurements_.size() / workers);
  }
  bool floods() const { return trial_.flood_packets_per_second > 0; }
  bool is_watched(std::uint32_t relay) const { return !floods() || relay % trial_.machines == 0; }
  SteadyTime time_at(double share) const { return starts_ + std::chrono::round<Milliseconds>(trial_.window * share); }

  Microseconds path_between(std::uint32_t one, std::uint32_t other) const {
    return trial_.wired ? from_ms(scenario_.path_ms(one, other)) : Microseconds{};
  }

  DatagramFactory sockets_of(std::uint32_t machine) {
    const auto path = [this](const Endpoint& answerer, const Endpoint& asker) {
      const auto target = relay_at_.find(answerer);
      if (target == relay_at_.end()) return Path{};  // The flood.
      return Path{path_between(target->second, relay_at_.at(asker)), from_ms(trial_.noise.jitter_mean_ms),
                  trial_.noise.loss};
    };
    const auto real_path = [this](const IpAddress& ip) {
      return real_paths_.empty() ? Microseconds{} : real_paths_.at(ip);
    };
    const Wire wire({.line = trial_.line,
                     .seed = hash_of("trial-wire", trial_.seed, machine),
                     .path = path,
                     .real_path = real_path});
    const DatagramFactory open = trial_.wired ? wire.wrap(open_datagram_sockets) : open_datagram_sockets;
    // Above the wire, so that the flood cannot replay an answer that is still on its way.
    return floods() && machine == 0 ? flood_.tap(open) : open;
  }

  void run_machine(std::uint32_t machine) {
    ProbePlan plan{.starts = starts_, .ends = time_at(1)};
    std::vector<SecretKey> keys;
    std::vector<Endpoint> endpoints;
    std::vector<ProbeHost> hosts;
    for (std::uint32_t relay = machine; relay < trial_.relays; relay += trial_.machines) {
      hosts.push_back({keys.emplace_back(keys_[relay]), {endpoints.emplace_back(endpoints_[relay])}});
      ProbeTask& task = plan.tasks.emplace_back(RelayIndex{relay}, keys_[relay].public_key());
      for (const RelayIndex partner : draw_.schedule.partners_of({relay})) {
        task.partners.push_back({partner, keys_[partner.value].public_key(), {endpoints_[partner.value]}});
      }
    }
    const DatagramFactory open = sockets_of(machine);
    const ProbeResults results =
        trial_.storm ? probe_in_salvos(plan, keys, endpoints, *open(endpoints)) : probe_in_earnest(plan, hosts, open);
    for (const RelayResults& relay : results.relays) {
      std::ranges::copy(relay.round_trips, measurements_.begin() + draw_.schedule.first[relay.relay.value]);
    }
  }

  ProbeResults probe_in_earnest(const ProbePlan& plan, const std::vector<ProbeHost>& hosts,
                                const DatagramFactory& open) {
    if (trial_.restart_share > 0) {
      ProbeService doomed(hosts, open, [](const ProbeResults&) {}, trial_.pacing);
      doomed.start(plan);
      std::this_thread::sleep_until(time_at(trial_.restart_share));
    }
    std::promise<ProbeResults> promise;
    ProbeService service(hosts, open, [&](ProbeResults made) { promise.set_value(std::move(made)); }, trial_.pacing);
    service.start(plan);
    ProbeResults results = promise.get_future().get();
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, count] : service.counters()) outcome_.counters[name] += count;
    return results;
  }

  Proportion verified_by(const rule4::Judgement& judgement) const {
    Proportion verified;
    for (std::uint32_t relay = 0; relay < trial_.relays; ++relay) {
      if (is_watched(relay))
        verified.count(judgement.complete && judgement.findings[relay].status == Status::kVerified);
    }
    return verified;
  }

  void score() {
    Measurements injected;
    std::vector<double> excess_ms;
    for (std::uint32_t relay = 0; relay < trial_.relays; ++relay) {
      for (const RelayIndex partner : draw_.schedule.partners_of({relay})) {
        const RoundTrip measured = measurements_[injected.size()];
        const Microseconds path = path_between(relay, partner.value);
        injected.push_back(RoundTrip::of(path));
        if (!is_watched(relay) && !is_watched(partner.value)) continue;
        outcome_.asked.count(measured.asked());
        if (measured.asked()) outcome_.answered.count(measured.answered());
        if (measured.answered()) excess_ms.push_back(static_cast<double>((measured.time() - path).count()) / 1000);
      }
    }
    outcome_.least_excess_ms = excess_ms.empty() ? 0 : std::ranges::min(excess_ms);
    outcome_.excess_ms = Spread::of(std::move(excess_ms));
    const rule4::Judgement judgement =
        rule4::judge(LatencyModel::built_in(), subjects_, draw_, measurements_, Epoch{1});
    outcome_.complete = judgement.complete;
    outcome_.honest_verified = verified_by(judgement);
    outcome_.honest_verified_at_best =
        verified_by(rule4::judge(LatencyModel::built_in(), subjects_, draw_, injected, Epoch{1}));
  }

  const Trial& trial_;
  Scenario scenario_;
  std::vector<rule4::Subject> subjects_;
  rule4::Draw draw_;
  std::vector<SecretKey> keys_;
  std::vector<Endpoint> endpoints_;  // By relay.
  std::map<Endpoint, std::uint32_t> relay_at_;
  std::map<IpAddress, Microseconds> real_paths_;  // Empty over loopback.
  SteadyTime starts_;
  Flood flood_;
  Measurements measurements_;
  std::mutex mutex_;  // For the outcome's counters.
  TrialOutcome outcome_;
};

}  // namespace

TrialOutcome run_trial(const Trial& trial) { return Run(trial).run(); }

TrialShare run_trial_share(const Trial& trial, const TrialPlace& place) {
  if (place.addresses.size() != trial.machines || place.machine >= trial.machines || trial.machines > trial.relays) {
    throw Error("each of the {} machines needs an address and a relay, and this must be one of them", trial.machines);
  }
  return Run(trial, place.addresses).run_share(place);
}

TrialOutcome merge_trial_shares(const Trial& trial, std::span<const TrialShare> shares) {
  return Run(trial).merge(shares);
}

}  // namespace driftway
