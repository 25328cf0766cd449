// What the parts of probing cost by themselves: keys, the prober's own logic, packets and wake-ups.
#include <benchmark/benchmark.h>

#include <thread>

#include "probe/shared_secret.h"
#include "tests/net/loopback.h"
#include "tests/probe/exchange.h"

namespace driftway {
namespace {

void key_of_a_pair(benchmark::State& state) {
  const SecretKey mine = key_of(1);
  const PublicKey theirs = key_of(2).public_key();
  for ([[maybe_unused]] auto each : state) benchmark::DoNotOptimize(probe_key(*shared_secret(mine, theirs), {}, {}));
}
BENCHMARK(key_of_a_pair);

// Sent and read by one thread that never sleeps, in batches over 250 sockets.
void packet(benchmark::State& state) {
  constexpr std::uint32_t kSockets = 250;
  std::vector<Endpoint> endpoints;
  for (std::uint32_t host = 1; host <= kSockets; ++host) endpoints.push_back(loopback(host));
  const auto sockets = open_datagram_sockets(endpoints);
  Random random({}, "sockets");
  Arrivals arrivals;
  while (state.KeepRunningBatch(kLargestBatch)) {
    for (std::size_t each = 0; each < kLargestBatch; ++each) {
      const std::size_t from = random.below(kSockets);
      sockets->send(Datagram::of(from, endpoints[from].ip, endpoints[random.below(kSockets)], ProbeBytes{}));
    }
    sockets->receive({}, arrivals);
  }
}
BENCHMARK(packet);

// Two threads that sleep until the other's packet comes.
void two_packets_and_wake_ups(benchmark::State& state) {
  const auto near = open_datagram_sockets({loopback(1)});
  const auto far = open_datagram_sockets({loopback(2)});
  const std::jthread echo([&](const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [&] { far->wake(); });
    for (Arrivals came; !stop.stop_requested(); far->receive(FineTime::max(), came)) {
      if (!came.list.empty()) far->send(Datagram::of(0, loopback(2).ip, loopback(1), ProbeBytes{}));
    }
  });
  Arrivals arrivals;
  for ([[maybe_unused]] auto each : state) {
    near->send(Datagram::of(0, loopback(1).ip, loopback(2), ProbeBytes{}));
    near->receive(FineTime::max(), arrivals);
  }
}
BENCHMARK(two_packets_and_wake_ups)->MeasureProcessCPUTime();

// A good question with one byte changed by `mask`.
void drop(benchmark::State& state, std::size_t byte, std::uint8_t mask) {
  Exchange exchange(1, 80);
  ProbeBytes packet = exchange.near.first_question(exchange.now).bytes;
  packet[byte] ^= mask;
  for ([[maybe_unused]] auto each : state) benchmark::DoNotOptimize(exchange.far.prober.receive(packet, kIpv4, kStart));
}
BENCHMARK_CAPTURE(drop, malformed, 0, 0x80);
BENCHMARK_CAPTURE(drop, forged, kProbeBytes - 1, 1);
BENCHMARK_CAPTURE(drop, replayed, 0, 0);

}  // namespace
}  // namespace driftway
