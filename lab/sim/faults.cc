#include "lab/sim/faults.h"

#include "lab/sim/completeness.h"

namespace driftway::sim {
namespace {

// A change waits behind the colluders' in the queue, and a colluding leader can leave it out.
constexpr std::uint32_t kMostEpochsToSettle = 30;

bool is_settled(const Machine& machine, const ReferenceLog& reference) {
  const Head head = machine.head();
  const Context& context = *reference.open().context;
  return !head.skipped && machine.view().abstains_because.empty() &&
         std::ranges::all_of(machine.installation.settings.relays, [&](const HostedRelay& relay) {
           const std::optional<RelayIndex> index = context.relay_with(relay.key.public_key());
           return relay.leaving ? !index
                                : index && context.state.roster[index->value].entry.description == relay.description &&
                                      !machine.holds_back(relay.key.public_key());
         });
}

// On every epoch that is due by now. Returns how long it took.
Time demand_agreement(Simulation& simulation) {
  const ReferenceLog& reference = simulation.reference;
  const Time began = simulation.timeline.now();
  const std::vector<Machine*> honest = simulation.honest_machines();
  const auto agrees = [&](const Machine* machine) {
    return machine->is_running() && machine->head().epoch == reference.open_epoch() && machine->view().caught_up;
  };
  const auto all_agree = [&] { return simulation.close_is_due_at() > began && std::ranges::all_of(honest, agrees); };
  demand(simulation.progresses_until(all_agree, kTimeToHeal),
         "Recovery: the nodes do not agree two minutes after healing");
  simulation.timeline.note("all agree");
  return simulation.timeline.now() - began;
}

// Lists that were signed before the healing can state any time, and so set a close that is past or out of reach. That
// excuses the epoch only if it ended soon: one that ran on was measured for.
bool old_lists_cut_the_last_epoch_short(const Simulation& simulation, Time healed_at) {
  const auto cutoff_of = [&](Epoch epoch) { return simulation.reference[epoch].block->header.cutoff - kBeginning; };
  const Epoch epoch = simulation.reference.open_epoch() - 1;
  const EpochRecord& last = simulation.reference[epoch];
  const Time listed_at = cutoff_of(epoch - 1);
  const bool lists_are_old = listed_at < healed_at - kMoreThanSkew || listed_at > last.opened_at + kMoreThanSkew;
  const Time length = simulation.shape.epoch_length;
  return lists_are_old && std::chrono::abs(last.closes_at() - last.opened_at - length) > length / 2 &&
         cutoff_of(epoch) < last.opened_at + length / 2;
}

}  // namespace

void Faults::undo_after(std::string_view fault, Time duration, std::function<void()> undo) {
  ++timeline_.counts[fmt::format("fault: {}", fault)];
  undo_[++faults_] = std::move(undo);
  timeline_.after(duration, [this, number = faults_] {
    if (const auto due = undo_.extract(number)) due.mapped()();
  });
}

// A node that stays down is no excuse for the others: only its going and its return disturb them.
void Faults::down_for(std::string_view fault, Machine& machine, Time duration) {
  simulation_.disturb({});
  undo_after(fault, duration, [this, &machine] {
    simulation_.disturb({});
    machine.start();
  });
}

void Faults::kill(Machine& machine, Time duration) {
  timeline_.dice.chance(0.5) ? machine.kill() : machine.lose_power();
  down_for("kill", machine, duration);
}

void Faults::crash_in_commit(Machine& machine, CrashPoint point, std::uint32_t commits_to_pass, Time duration) {
  machine.trap = {point, commits_to_pass,
                  [this, &machine, duration] { down_for("crash in a commit", machine, duration); }};
}

void Faults::pause(Machine& machine, Time duration) {
  machine.pause();
  simulation_.disturb(duration);
  undo_after("pause", duration, [&machine] { machine.resume(); });
}

void Faults::fill_disk(Machine& machine, Time duration) {
  machine.disk_is_full = true;
  simulation_.disturb(duration);
  undo_after("full disk", duration, [&machine] {
    machine.disk_is_full = false;
    machine.start();
  });
}

void Faults::cut_all_power(Time duration) {
  ++timeline_.counts["fault: power cut everywhere"];
  for (Machine* machine : simulation_.honest_machines()) {
    machine->lose_power();
    down_for("power cut", *machine, timeline_.draw(duration / 2, duration));
  }
}

void Faults::lose_disk(Machine& machine, Loss loss, const Disk& backup) {
  constexpr std::array kNames{"emptied store", "restored store", "rolled-back store", "doubted store"};
  const char* name = kNames.at(static_cast<std::size_t>(loss));
  machine.lose_power();
  timeline_.note("node {}: {}", machine.host, name);
  machine.disk = loss == Loss::kEmptied ? Disk{} : backup;
  if (loss == Loss::kRolledBack) {
    simulation_.checker.on_rollback(machine);
  } else if (loss == Loss::kDoubted) {
    simulation_.checker.on_doubt(machine);
    machine.prepare(Origin::kDoubted);
  } else {
    machine.prepare(Origin::kRecovered);
    simulation_.checker.on_recovery(machine);
  }
  down_for(name, machine, timeline_.draw({}, Seconds{3}));
}

void Faults::vouch_for(Machine& machine) {
  simulation_.disturb({});
  machine.kill();
  timeline_.note("node {} is vouched for", machine.host);
  machine.prepare(Origin::kVouched);
  simulation_.checker.on_revival(machine);
  machine.start();
}

void Faults::vouch_for_the_loss(Machine& machine) {
  simulation_.disturb({});
  machine.kill();
  timeline_.note("node {} inherits its tickets", machine.host);
  machine.disk.commit(inherit_tickets(*machine.installation.network, machine.disk, machine.keys(), machine.head().epoch,
                                      kBeginning + timeline_.now()));
  simulation_.checker.on_inheritance(machine);
  machine.start();
}

void Faults::take_in(Machine& old_node, std::size_t index, Machine& taker, Time old_node_is_down_for) {
  std::vector<HostedRelay>& old_relays = old_node.installation.settings.relays;
  kill(old_node, old_node_is_down_for);
  taker.kill();
  HostedRelay& relay = taker.installation.settings.relays.emplace_back(old_relays.at(index));
  old_relays.erase(old_relays.begin() + static_cast<std::ptrdiff_t>(index));
  timeline_.note("node {} takes in {} from node {}", taker.host, relay.description.id, old_node.host);
  relay.description.addresses = taker.installation.addresses;
  for (Machine& machine : simulation_.machines) {
    machine.set_directory(with_listing(*machine.installation.directory, relay));
  }
  simulation_.checker.on_move(relay.key.public_key(), old_node, taker);
  down_for("relay taken in", taker, timeline_.draw({}, Seconds{3}));
}

Cut Faults::draw_cut(double share, bool three_sides) {
  Cut cut;
  for (const Machine* machine : simulation_.honest_machines()) {
    cut.sides[machine->host] = !timeline_.dice.chance(share) ? 0 : three_sides && timeline_.dice.chance(0.5) ? 2 : 1;
  }
  return cut;
}

void Faults::partition(Cut cut, Time duration) {
  end_partition();
  std::map<int, std::vector<Host>> sides;
  for (const auto& [host, side] : cut.sides) sides[side].push_back(host);
  const Shape& shape = simulation_.shape;
  std::vector<Machine*> twins;
  for (const auto& [side, hosts] : sides) {
    if (side == 0) continue;
    timeline_.note("nodes {} are cut off{}", fmt::join(hosts, ", "), cut.one_way ? ", but still hear the others" : "");
    for (Host host = shape.honest_nodes; host < shape.honest_nodes + shape.colluding_nodes; ++host) {
      Machine*& twin = twins_[{host, side}];
      if (twin == nullptr) twin = &simulation_.add_machine(simulation_.machines[host].installation);
      twin->disk = simulation_.machines[host].disk;
      cut.sides[twin->host] = side;
      twins.push_back(twin);
    }
  }
  const bool one_way = cut.one_way;
  simulation_.fabric.set_cut(std::move(cut));
  for (Machine* twin : twins) twin->start();
  simulation_.disturb(duration);
  undo_after(one_way ? "one-way partition" : "partition", duration, [this, number = ++cuts_] {
    if (number == cuts_) end_partition();
  });
}

void Faults::end_partition() {
  if (simulation_.fabric.cut().sides.empty()) return;
  timeline_.note("the partition heals");
  for (const auto& [place, twin] : twins_) twin->kill();
  simulation_.fabric.set_cut({});
}

void Faults::flap(const Cut& cut, Time period, Time duration) {
  ++timeline_.counts["fault: flapping"];
  for (Time start{}; start < duration; start += period) {
    later(start, [this, cut, period] { partition(cut, timeline_.draw(period / 4, 3 * period / 4)); });
  }
}

void Faults::later(Time delay, std::function<void()> fault) {
  timeline_.after(delay, [this, healings = healings_, fault = std::move(fault)] {
    if (healings == healings_) fault();
  });
}

void Faults::slow_line(Machine& machine, Time duration) {
  const Line line{timeline_.draw(Time{100}, Seconds{2}), timeline_.draw({}, Seconds{2}), 5 + timeline_.dice.below(100),
                  timeline_.dice.between(0, 0.2)};
  timeline_.note("node {}'s line slows to {} ms", machine.host, line.delay.count());
  simulation_.fabric.set_line(machine.host, line);
  simulation_.disturb(duration);
  undo_after("slow line", duration,
             [this, &machine] { simulation_.fabric.set_line(machine.host, machine.installation.line); });
}

void Faults::reset_links(Machine& machine) {
  ++timeline_.counts["fault: links reset"];
  timeline_.note("node {}'s links are reset", machine.host);
  simulation_.disturb({});
  simulation_.fabric.reset_links_of(machine.host);
}

void Faults::step_clock(Machine& machine, Milliseconds step, Time duration) {
  timeline_.note("node {}'s clock steps by {} ms", machine.host, step.count());
  machine.clock_error += step;
  simulation_.reference.on_clock_error(machine.clock_error);
  // The epoch in which it is put right, and the next one's close, may still go by it.
  simulation_.disturb(duration + std::min<Time>(std::chrono::abs(step), 2 * simulation_.shape.epoch_length));
  undo_after("wrong clock", duration, [this, &machine, step] {
    timeline_.note("node {}'s clock steps back", machine.host);
    machine.clock_error -= step;
    simulation_.reference.on_clock_error(machine.clock_error);
  });
}

void Faults::slow_disk(Machine& machine, Time sync_time, Time duration) {
  timeline_.note("node {}'s syncs take {} ms more", machine.host, sync_time.count());
  machine.extra_sync_time += sync_time;
  simulation_.disturb(duration + sync_time);
  undo_after("slow disk", duration, [&machine, sync_time] { machine.extra_sync_time -= sync_time; });
}

void Faults::slow_jobs(Machine& machine, Time slowest, Time duration) {
  timeline_.note("node {}'s jobs take up to {} ms", machine.host, slowest.count());
  machine.extra_job_time += slowest;
  simulation_.disturb(duration + slowest);
  undo_after("slow jobs", duration, [&machine, slowest] { machine.extra_job_time -= slowest; });
}

void Faults::heal() {
  for (Machine& machine : simulation_.machines) machine.trap.reset();
  simulation_.run_for({});  // For a trap that has just sprung.
  timeline_.note("everything heals");
  ++healings_;
  for (Machine& machine : simulation_.machines) machine.disk_is_full = false;
  for (const auto& [number, undo] : std::exchange(undo_, {})) undo();
}

void demand_recovery(Simulation& simulation) {
  const ReferenceLog& reference = simulation.reference;
  const std::vector<Machine*> honest = simulation.honest_machines();
  const Time healed_at = simulation.timeline.now();
  const Time waited_to_agree = demand_agreement(simulation);
  constexpr Seconds kStep{15};
  ++simulation.timeline.counts[fmt::format("seen: agreement within {:3} s of healing",
                                           (kStep * (1 + waited_to_agree / kStep)).count())];

  // An epoch that opened before the nodes were back is not whole.
  simulation.run_epochs(2);
  if (old_lists_cut_the_last_epoch_short(simulation, healed_at)) {
    ++simulation.timeline.counts["seen: lists from before the healing cut an epoch short"];
    simulation.run_epochs(1);
  }
  for (std::uint32_t waited = 1; !demand_completeness(simulation, reference.open_epoch() - 1); ++waited) {
    demand(waited < kMostEpochsToSettle, "Recovery: {} epochs on, the roster lacks a new address", waited);
    ++simulation.timeline.counts["seen: epochs after healing that sought a relay at its old address"];
    simulation.run_epochs(1);
  }
  for (std::uint32_t waited = 0;
       !std::ranges::all_of(honest, [&](const Machine* node) { return is_settled(*node, reference); }); ++waited) {
    demand(waited < kMostEpochsToSettle,
           "Recovery: {} epochs on, a node still abstains, lacks an epoch or waits for the roster", waited);
    simulation.run_epochs(1);
  }
  ++simulation.timeline.counts["check: recoveries"];
}

}  // namespace driftway::sim
