#include "lab/sim/fault_scheduler.h"

namespace driftway::sim {
namespace {

constexpr std::chrono::minutes kLargestClockStep{5};

}  // namespace

FaultScheduler::FaultScheduler(Simulation& simulation, Faults& faults, Senders& senders)
    : simulation_(simulation),
      timeline_(simulation.timeline),
      dice_(timeline_.dice),
      faults_(faults),
      senders_(senders),
      spare_faults_(Thresholds{simulation.shape.seats}.most_faulty() - simulation.shape.colluding_relays) {
  kinds_ = {
      [this](Machine& machine) { faults_.kill(machine, draw_duration()); },
      [this](Machine& machine) { faults_.pause(machine, draw_duration()); },
      [this](Machine& machine) { faults_.fill_disk(machine, draw_duration()); },
      [this](Machine& machine) { faults_.slow_line(machine, draw_duration()); },
      [this](Machine& machine) { faults_.reset_links(machine); },
      [this](Machine& machine) { faults_.slow_jobs(machine, timeline_.draw({}, Seconds{20}), draw_duration()); },
      [this](Machine& machine) { faults_.slow_disk(machine, timeline_.draw({}, Seconds{20}), draw_duration()); },
      [this](Machine& /*machine*/) {
        for (Machine* each : simulation_.honest_machines()) {
          faults_.slow_disk(*each, timeline_.draw({}, Seconds{2}), 2 * simulation_.shape.epoch_length);
        }
      },
      [this](Machine& machine) {
        faults_.step_clock(machine, timeline_.draw(-kLargestClockStep, kLargestClockStep), draw_duration());
      },
      [this](Machine& machine) { lose_disk(machine); },
      [this](Machine& /*machine*/) { lose_disk(simulation_.machines[simulation_.shape.honest_nodes - 1]); },
      [this](Machine& /*machine*/) { lose_many_disks(); },
      [this](Machine& /*machine*/) { step_many_clocks(); },
      [this](Machine& machine) { change_roster(machine); },
      [this](Machine& machine) { take_in(machine, false); },
      [this](Machine& machine) { take_in(machine, true); },
      [this](Machine& machine) {
        if (!is_recovering(machine))
          dice_.chance(0.5) ? recipes_.join_and_leave(machine) : recipes_.change_key(machine);
      },
      [this](Machine& /*machine*/) { crash_many(); },
      [this](Machine& /*machine*/) { partition(); },
      [this](Machine& /*machine*/) { turbulence(); },
      [this](Machine& /*machine*/) { faults_.cut_all_power(draw_duration()); },
      [this](Machine& /*machine*/) { senders_.at_next_saved = [this] { faults_.cut_all_power(draw_duration()); }; },
  };
  kinds_.emplace_back([this](Machine& /*machine*/) { remount_many(); });
  const double breadth = dice_.between(0.15, 0.8);
  std::erase_if(kinds_, [&](const auto& /*kind*/) { return !dice_.chance(breadth); });
  if (simulation.shape.address_for_each_relay && simulation.shape.closed_nodes == 0) {
    kinds_.emplace_back([this](Machine& /*machine*/) { move_first_node(); });
  }
}

void FaultScheduler::rage(Time duration) {
  const Time end = timeline_.now() + duration;
  const Time length = simulation_.shape.epoch_length;
  const double calm_share = dice_.between(0, 0.7);
  while (timeline_.now() < end) {
    const Time close = timeline_.now() + std::max(simulation_.time_to_close(), length / 8);
    std::vector<Time> times(dice_.chance(calm_share) ? 0 : 1 + dice_.below(5));
    for (Time& time : times) {
      const Time spread = dice_.chance(0.6) ? Time{1500} : Seconds{15};
      time = dice_.chance(0.3) ? timeline_.draw(timeline_.now(), close) : close + timeline_.draw(-spread, 2 * spread);
    }
    std::ranges::sort(times);
    for (const Time time : times) {
      simulation_.run_for(std::max(time - timeline_.now(), Time{}));
      strike();
    }
    simulation_.run_for(std::max(close - timeline_.now(), Time{}) + timeline_.draw(Seconds{1}, Seconds{30}));
  }
  senders_.at_next_saved = {};
}

void FaultScheduler::strike() {
  const std::vector<Machine*> honest = simulation_.honest_machines();
  for (const Machine* machine : honest) {
    if (!backups_.contains(machine->host) || dice_.chance(0.3)) backups_[machine->host] = machine->disk;
  }
  if (!kinds_.empty()) kinds_[dice_.below(kinds_.size())](*honest[dice_.below(honest.size())]);
}

Time FaultScheduler::draw_duration() {
  const Time length = simulation_.shape.epoch_length;
  const std::array<Time, 6> longest{Time{500}, Seconds{3}, Seconds{10}, Seconds{40}, length, 5 * length};
  return timeline_.draw({}, longest.at(dice_.below(longest.size())));
}

void FaultScheduler::partition() {
  Cut cut = faults_.draw_cut(dice_.chance(0.5) ? 0.5 : 0.2, dice_.chance(0.15));
  cut.one_way = dice_.chance(0.25);
  if (dice_.chance(0.2))
    return faults_.flap(cut, timeline_.draw(Seconds{2}, Seconds{40}), timeline_.draw({}, Seconds{200}));
  faults_.partition(std::move(cut), draw_duration());
}

// Delays as long as a view, and a new cut every few seconds, so that members see different certificates.
void FaultScheduler::turbulence() {
  const Time duration = timeline_.draw(Seconds{10}, Seconds{90});
  const bool with_cuts = dice_.chance(0.5);
  for (Machine* machine : simulation_.honest_machines()) {
    if (dice_.chance(0.6)) faults_.slow_line(*machine, duration);
  }
  for (Time start{}; with_cuts && start < duration; start += timeline_.draw(Time{300}, Seconds{8})) {
    faults_.later(start, [this] { faults_.partition(faults_.draw_cut(0.4), Seconds{6}); });
  }
}

void FaultScheduler::crash_many() {
  for (Machine* machine : simulation_.honest_machines()) {
    if (dice_.chance(0.5)) continue;
    faults_.crash_in_commit(*machine, static_cast<CrashPoint>(dice_.below(3)), dice_.below(10),
                            dice_.chance(0.7) ? timeline_.draw({}, Seconds{2}) : draw_duration());
  }
}

// Machines that share a time server share its mistake.
void FaultScheduler::step_many_clocks() {
  const std::array<Time, 3> largest{simulation_.shape.epoch_length, std::chrono::days{1}, std::chrono::days{800}};
  const Time bound = largest.at(dice_.below(largest.size()));
  const Time step = timeline_.draw(-bound, bound);
  const Time duration = draw_duration();
  const double share = dice_.between(0.2, 1);
  for (Machine* machine : simulation_.honest_machines()) {
    if (dice_.chance(share)) faults_.step_clock(*machine, step, duration);
  }
}

bool FaultScheduler::is_recovering(const Machine& machine) const {
  return forgetful_.contains(machine.host) || machine.holds_any_back() || machine.head().skipped;
}

// Whatever committee is drawn, no quorum of it has forgotten, or else the log itself could be gone.
bool FaultScheduler::can_afford_loss_of(const Machine& machine) const {
  std::size_t relays = 0;
  for (const Machine* other : simulation_.honest_machines()) {
    if (other == &machine || is_recovering(*other)) relays += other->installation.settings.relays.size();
  }
  return relays < Thresholds{simulation_.shape.seats}.quorum();
}

// Beyond f seats the network needs every other seat's vote, which colluders would withhold.
void FaultScheduler::lose_many_disks() {
  if (simulation_.shape.colluding_relays != 0) return;
  for (Machine* machine : simulation_.honest_machines()) {
    if (dice_.chance(0.4) || !can_afford_loss_of(*machine)) continue;
    faults_.lose_disk(*machine, dice_.chance(0.5) ? Loss::kEmptied : Loss::kRestored, backups_.at(machine->host));
  }
}

void FaultScheduler::lose_disk(Machine& machine) {
  if (!can_afford_loss_of(machine)) return;
  if (!forgetful_.contains(machine.host)) {
    const std::size_t relays = machine.installation.settings.relays.size();
    if (relays > spare_faults_) return;
    spare_faults_ -= relays;
    forgetful_.insert(machine.host);
  }
  const std::uint32_t losses = 4;
  faults_.lose_disk(machine, static_cast<Loss>(dice_.below(losses)), backups_.at(machine.host));
}

// Sound folders fall into doubt. Their operators vouch for them in the end, unless they have since restored a backup.
void FaultScheduler::remount_many() {
  for (Machine* machine : simulation_.honest_machines()) {
    if (dice_.chance(0.4) || is_recovering(*machine) || !machine->disk.has(Table::kTickets, {})) continue;
    faults_.lose_disk(*machine, Loss::kDoubted, machine->disk);
    faults_.lag(draw_duration(), [this, machine] {
      if (!forgetful_.contains(machine->host)) faults_.vouch_for(*machine);
    });
  }
}

// It is the only one, so that a node which has lost its disk can still find the others.
void FaultScheduler::move_first_node() {
  Machine& machine = simulation_.machines.front();
  if (is_recovering(machine)) return;
  ++timeline_.counts["fault: new addresses"];
  faults_.kill(machine, draw_duration());
  if (dice_.chance(0.5)) faults_.cut_all_power(draw_duration());
  Installation& own = machine.installation;
  for (HostedRelay& relay : own.settings.relays) {
    own.addresses = relay.description.addresses = simulation_.population.new_addresses(own.settings.families);
    for (Machine& other : simulation_.machines) other.set_directory(with_listing(*other.installation.directory, relay));
  }
}

// The seat that moves abstains, so beside colluders it counts against f.
void FaultScheduler::take_in(Machine& taker, bool is_a_spare) {
  const std::vector<Machine*> honest = simulation_.honest_machines();
  Machine& old_node = *honest[dice_.below(honest.size())];
  const std::vector<HostedRelay>& relays = old_node.installation.settings.relays;
  if (&old_node == &taker || is_recovering(old_node) || is_recovering(taker) || relays.empty() ||
      std::ranges::any_of(relays, &HostedRelay::leaving)) {
    return;
  }
  if (simulation_.shape.colluding_relays != 0) {
    if (spare_faults_ == 0) return;
    --spare_faults_;
  }
  if (is_a_spare) return recipes_.move_to_a_spare(old_node, taker);
  faults_.take_in(old_node, dice_.below(relays.size()), taker, draw_duration());
}

// The operator moves a claim, or adds a relay that the directories list one after another.
void FaultScheduler::change_roster(Machine& machine) {
  std::vector<HostedRelay>& relays = machine.installation.settings.relays;
  if (is_recovering(machine) || relays.empty()) return;
  ++timeline_.counts["fault: roster change"];
  faults_.kill(machine, timeline_.draw({}, Seconds{2}));
  if (dice_.chance(0.5)) {
    ++relays.back().description.claim.position.longitude_tenths;
    return;
  }
  const HostedRelay& relay = relays.emplace_back(simulation_.population.new_relay(machine.installation.addresses));
  for (Machine& other : simulation_.machines) {
    faults_.lag(draw_duration(),
                [&other, relay] { other.set_directory(with_listing(*other.installation.directory, relay)); });
  }
}

}  // namespace driftway::sim
