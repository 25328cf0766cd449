#include "lab/probing/salvo_prober.h"

#include "node/precedence.h"
#include "probe/prober.h"

namespace driftway {

ProbeResults probe_in_salvos(const ProbePlan& plan, std::span<const SecretKey> keys,
                             std::span<const Endpoint> endpoints, DatagramSockets& sockets) {
  const auto now = [] { return std::chrono::steady_clock::now(); };
  const auto send = [&](const OutgoingProbe& probe) {
    sockets.send(Datagram::of(probe.host, endpoints[probe.host].ip, probe.to, probe.bytes));
  };
  const std::vector<ProbePair> pairs = pairs_of(plan, keys);
  ProbeCounts counts;
  Prober answerer({.epoch = plan.epoch}, pairs, {}, now(), {}, counts);
  Random random(system_entropy(), "salvos");

  ProbeResults results{plan.epoch, {}};
  for (const ProbeTask& task : plan.tasks) {
    results.relays.push_back({task.relay, std::vector(task.partners.size(), RoundTrip{RoundTrip::kNoAnswer})});
  }

  std::vector<std::pair<const ProbePair*, FineTime>> sent;  // By serial.
  Precedence precedence;
  Arrivals arrivals;
  for (int salvo = 0; now() < plan.ends;) {
    const FineTime due = salvo < kLeastSamples ? plan.starts + Seconds{salvo} : plan.ends;
    if (salvo < kLeastSamples && now() >= due) {
      ++salvo;
      for (const std::uint32_t each : random.permutation(pairs.size())) {
        const ProbePair& pair = pairs[each];
        Probe question{.epoch = plan.epoch,
                       .asker = pair.local,
                       .answerer = pair.remote,
                       .serial = static_cast<std::uint32_t>(sent.size())};
        random.fill(question.nonce.bytes);
        sent.emplace_back(&pair, now());
        send({pair.host, pair.endpoints.front(), seal(question, *pair.key)});
      }
    }
    sockets.receive(due, arrivals);
    precedence.keep_to_budget(now());
    for (const Arrival& arrival : arrivals.list) {
      const std::optional<Probe> probe = peek(arrival.datagram.payload());
      if (probe && probe->kind == Probe::kAnswer && probe->serial < sent.size()) {
        const auto [pair, sent_at] = sent[probe->serial];
        RoundTrip& least = results.relays[pair->task].round_trips[pair->partner];
        least.units = std::min(least.units, RoundTrip::of(std::chrono::ceil<Microseconds>(arrival.at - sent_at)).units);
      } else if (const auto answer =
                     answerer.receive(arrival.datagram.payload(), family_of(arrival.datagram.remote.ip), arrival.at)) {
        send(*answer);
      }
    }
  }
  return results;
}

}  // namespace driftway
