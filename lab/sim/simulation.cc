#include "lab/sim/simulation.h"

#include "log/gaps.h"
#include "protocol/common/roles.h"

namespace driftway::sim {
namespace {

constexpr int kShortestWindowDivisor = 16;  // In less of an epoch than this, no partner is asked often enough.
constexpr Time kBetweenQuestions{250};
constexpr Seconds kTimeToSettle{90};
constexpr double kProbeJitterMs = 0.1;

}  // namespace

Simulation::Simulation(const Shape& its_shape, std::uint64_t seed)
    : shape(its_shape),
      timeline(seed),
      population(shape, seed),
      fabric(timeline,
             [this](Host host, Event event) {
               promises.on_delivery(host, event);
               machines[host].deliver(std::move(event));
             }),
      reference(timeline, population.network()),
      checker(timeline, fabric, population, reference) {
  timeline.note("{}", shape.describe());
  for (const Installation& founder : population.founders()) {
    timeline.after(timeline.draw({}, Seconds{1}), [&machine = add_machine(founder)] { machine.start(); });
  }
}

Machine& Simulation::add_machine(Installation installation) {
  Machine& machine = machines.emplace_back(static_cast<Host>(machines.size()), std::move(installation), timeline,
                                           fabric, static_cast<Surroundings&>(*this));
  machine.prepare(Origin::kNew);
  return machine;
}

std::vector<Machine*> Simulation::honest_machines() {
  std::vector<Machine*> honest;
  for (Machine& machine : machines) {
    if (machine.is_honest()) honest.push_back(&machine);
  }
  return honest;
}

void Simulation::run_for(Time duration) {
  for (const Time end = timeline.now() + duration; timeline.run_next(end);) {
  }
}

bool Simulation::run_until(const std::function<bool()>& holds, Time at_most) {
  for (const Time end = timeline.now() + at_most; !holds(); run_for(kBetweenQuestions)) {
    if (timeline.now() >= end) return false;
  }
  return true;
}

bool Simulation::progresses_until(const std::function<bool()>& holds, Time at_most) {
  if (run_until(holds, at_most)) return true;
  const Context& context = *reference.open().context;
  const std::vector<Machine*> honest = honest_machines();
  const std::size_t seats = std::ranges::count_if(context.keys, [&](const PublicKey& key) {
    return checker.has_lost_vote(key, machines) &&
           std::ranges::any_of(honest, [&](const Machine* machine) { return machine->holds_back(key); });
  });
  if (!are_too_many_without_tickets(seats, context)) {
    if (!checker.has_lost_the_pledges(promises.pledges_for(context.epoch()), machines)) return false;
    ++timeline.counts["seeds: stopped by the open bug lost-disks-without-seats-stop-the-log"];
  }
  for (const Machine* machine : honest) {
    if (!machine->is_running() || machine->view().seats.empty()) continue;
    const NodeView view = machine->view();
    const bool can_restart = view.rules >= RuleVersion{5} && view.epoch != Epoch{0};
    demand(view.is_paused || (view.restart.lacks_pledges && view.waits_because.contains("pledged")),
           "Pause: node {} does not say why it waits", machine->host);
    demand(!view.is_paused || view.waits_because.contains("until a restart") == can_restart,
           "Pause: node {} is wrong about whether a restart can end it", machine->host);
  }
  throw Paused();
}

bool Simulation::all_sealed(Epoch epoch) {
  return reference.open_epoch() > epoch && std::ranges::all_of(machines, [&](const Machine& machine) {
           return !machine.is_honest() || !machine.is_running() || machine.head().epoch > epoch;
         });
}

Time Simulation::close_is_due_at() const {
  const EpochRecord& open = reference.open();
  std::vector<Time> lags;  // Of the honest seats' clocks, as their nodes opened the epoch.
  for (const Machine& machine : machines) {
    if (!machine.is_honest()) continue;
    const auto sealed_at = machine.disk.load<WallTime>(Table::kSealedAt, reference.open_epoch() - 1);
    const auto votes = [&](const PublicKey& key) { return machine.hosts(key) && !machine.holds_back(key); };
    lags.insert(lags.end(), std::ranges::count_if(open.context->keys, votes),
                sealed_at ? kBeginning + open.opened_at - *sealed_at : Time{});
  }
  std::ranges::sort(lags);
  const Time lag = lags.empty() ? Time{} : lags[std::min(lags.size(), open.context->thresholds.quorum()) - 1];
  if (lag <= kMoreThanSkew) return open.closes_at();
  const WallTime cutoff = reference[reference.open_epoch() - 1].block->header.cutoff;
  return open.closes_at() + std::clamp(kBeginning + open.opened_at - cutoff, Time{}, lag);
}

Time Simulation::time_to_close() const {
  return std::clamp<Time>(close_is_due_at() - timeline.now(), {}, 2 * shape.epoch_length);
}

void Simulation::run_epochs(std::uint32_t count) {
  for (; count > 0; --count) {
    const Epoch epoch = reference.open_epoch();
    demand(progresses_until([&] { return all_sealed(epoch); }, time_to_close() + shape.deadline),
           "Timely: not every node has sealed epoch {} by the deadline", epoch.value);
  }
}

void Simulation::disturb(Time duration) {
  calm_from_ = std::max(calm_from_, timeline.now() + duration + kTimeToSettle);
}

bool Simulation::has_working_quorum() {
  const Context& context = *reference.open().context;
  std::size_t seats = 0;
  Bitmap running;
  for (const Machine* machine : honest_machines()) {
    if (!machine->is_running()) continue;
    for (const auto& [relay, key] : Roles(context, machine->installation.settings).relays) running.add(relay.value);
    const NodeView view = machine->view();
    if (!view.caught_up || view.rules > machine->installation.network->rules.newest() ||
        view.epoch != reference.open_epoch())
      continue;
    seats += std::ranges::count_if(
        view.seats, [&](Seat seat) { return !machine->holds_back(reference.open().context->keys[seat.value]); });
  }
  return seats >= context.thresholds.quorum() && (!context.takes_attendance() || context.electorate.is_quorum(running));
}

std::unique_ptr<Protocol> Simulation::corrupt(Machine& machine, std::unique_ptr<Protocol> honest) {
  return corruption ? corruption(machine, std::move(honest)) : std::move(honest);
}

// A partner answers if it can be reached when the window ends.
ProbeResults Simulation::probe(Machine& machine, const ProbePlan& plan) {
  const Scenario& truth = population.truth();
  const bool has_time = kShortestWindowDivisor * (plan.ends - plan.starts) >= shape.epoch_length;
  ProbeResults results{plan.epoch};
  for (const ProbeTask& task : plan.tasks) {
    const std::uint32_t prober = population.actor_of(task.key);
    RelayResults& own = results.relays.emplace_back(task.relay);
    for (const ProbePartner& partner : task.partners) {
      const std::uint32_t target = population.actor_of(partner.key);
      const std::optional<Host> host = fabric.reach(machine.host, partner.endpoints.front().ip);
      const std::optional<double> least_ms = truth.probe_ms(prober, target, plan.epoch);
      RoundTrip measured{has_time ? RoundTrip::kNoAnswer : RoundTrip::kNotAsked};
      if (has_time && host && machines[*host].answers_probes(plan.epoch) && least_ms) {
        measured =
            RoundTrip::of(Microseconds(std::llround(1000 * (*least_ms + timeline.dice.exponential(kProbeJitterMs)))));
      }
      own.round_trips.push_back(truth.reported(prober, target, measured, plan.epoch));
    }
  }
  if (on_results) on_results(machine, results);
  return results;
}

void Simulation::on_outcome(Machine& machine, std::span<const Write> writes) {
  if (!machine.is_honest()) return;
  const Epoch open = reference.open_epoch();
  reference.on_outcome(machine, writes);
  checker.on_outcome(machine, writes, machines);
  promises.on_outcome(writes);
  if (on_new_epoch && reference.open_epoch() != open) on_new_epoch();
}

void Simulation::on_commit(Machine& machine, std::span<const Write> writes) {
  if (!machine.is_honest()) return;
  checker.on_commit(machine, writes);
  promises.on_commit(writes);
  if (std::ranges::count(writes, Key{Table::kHead}, &Write::key) != 0) {
    const std::optional<Epoch> latest = machine.head().last_complete;
    demand(!latest || Gaps::of(machine.disk).that_skips(*latest) == nullptr,
           "Latest: node {} takes an orphan for its last verdict", machine.host);
  }
  for (const Write& write : writes) {
    if (write.key.table != Table::kVerdict || !write.value || !on_sealed) continue;
    timeline.after({}, [this, &machine, epoch = write.key.epoch] { on_sealed(machine, epoch); });
  }
}

void Simulation::on_send(Machine& machine, const Bytes& message) {
  if (machine.is_honest()) checker.on_send(machine, message);
  if (machine.is_honest()) promises.on_send(machine, message);
  if (on_sent) on_sent(machine, message);
}

void Simulation::on_invalid_message(Machine& machine, LinkId link) {
  const Machine& sender = machines[fabric.far_host(link).value()];
  if (!machine.is_honest()) return;
  demand(!sender.is_honest(), "Peers: node {} dropped honest node {} for an invalid message", machine.host,
         sender.host);
  ++timeline.counts["seen: colluders dropped for invalid messages"];
}

}  // namespace driftway::sim
