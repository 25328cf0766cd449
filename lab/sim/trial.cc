#include "lab/sim/trial.h"

#include "lab/sim/adversary.h"
#include "lab/sim/fault_scheduler.h"
#include "lab/sim/senders.h"

namespace driftway::sim {
namespace {

constexpr std::uint32_t kMostNodesTimesSeats = 1536;  // Every member's node checks every seat's work.
constexpr Seconds kMostSkew{2};

Shape with_epochs_of(Shape shape, Seconds length) {
  shape.epoch_length = length;
  shape.deadline = std::max(length / 6, kTimeToHeal);
  return shape;
}

// Colluders hold no more than f relays, so that no draw can give them more than f seats.
Shape draw_shape(Dice& dice, std::uint32_t seats) {
  Shape shape{.seats = seats != 0 ? seats : one_of(dice, {4U, 4U, 4U, 5U, 6U, 7U, 7U, 7U, 10U, 13U})};
  const auto most_faulty = static_cast<std::uint32_t>(Thresholds{shape.seats}.most_faulty());
  const bool sparse = dice.chance(0.04);  // With more nodes than each has neighbours.
  std::uint32_t relays = shape.seats + dice.below(shape.seats + 1) + (sparse ? 16 : 0);
  if (const std::uint32_t strength = dice.below(5); strength >= 3 && !sparse) {
    relays = shape.seats;
    shape.colluding_relays = most_faulty;
  } else if (strength >= 1) {
    shape.colluding_relays = std::min(most_faulty, (15 * relays + 50) / 100);
  }
  shape.honest_relays = relays - shape.colluding_relays;
  shape.honest_nodes = std::min(
      {shape.honest_relays, sparse ? relays : 3 + dice.below(shape.seats + 2), kMostNodesTimesSeats / shape.seats});
  shape.colluding_nodes = std::min(shape.colluding_relays, 1 + dice.below(3));
  shape.followers = dice.chance(0.25) ? 1 : 0;
  if (dice.chance(0.1)) shape.families = {kIpv6, kIpv4 | kIpv6};
  shape = with_epochs_of(shape, Seconds(dice.chance(0.02) ? 3600 : one_of(dice, {150, 240, 240})));
  shape.term_epochs = 2 + dice.below(4);
  shape.recent_epochs = dice.chance(0.4) ? 2 + dice.below(3) : shape.recent_epochs;
  shape.most_changes = 2 + dice.below(4);
  shape.real_audit = dice.chance(0.03);
  return shape;
}

// With one closed port, every two honest nodes can still link.
Shape with_addresses(Shape shape, Dice dice) {
  shape.address_for_each_relay = dice.chance(0.4);
  shape.closed_nodes = dice.chance(0.2) ? 1 : 0;
  return shape;
}

// Three seeds in four switch to new rules among the faults.
Shape with_versions(Shape shape, std::uint64_t seed) {
  if (seed % 4 == 1) return shape;
  shape.first_rules = kOldestRules;
  shape.last_rules = std::max(kNewestRules, kOldestRules + 1);
  return shape;
}

// From the switch to version 5 on, a committee may have only three quarters of the relays. Colluders in f seats of a
// full one, who are far over 15%, can then have more than f.
bool is_captured(const Simulation& simulation) {
  const Context& context = *simulation.reference.open().context;
  const auto colludes = [&](const PublicKey& key) { return simulation.population.colludes(key); };
  return context.takes_attendance() &&
         100 * simulation.shape.colluding_relays > 15 * context.electorate.current.count() &&
         std::cmp_greater(std::ranges::count_if(context.keys, colludes), context.thresholds.most_faulty());
}

struct Captured : std::exception {};

TrickMix draw_mix(Dice& dice) {
  TrickMix mix{.chance = one_of(dice, {0.4, 0.7, 1.0})};
  const double breadth = dice.between(0.15, 0.7);
  std::ranges::copy_if(all_tricks(), std::back_inserter(mix.tricks), [&](Trick) { return dice.chance(breadth); });
  return mix;
}

void count_shape(const Shape& shape, Counts& counts) {
  const bool everyone_has_a_seat = shape.honest_relays + shape.colluding_relays == shape.seats;
  if (shape.real_audit) ++counts["seeds: with the real audit"];
  if (shape.colluding_relays == 0) return;
  const bool in_f_seats = everyone_has_a_seat && shape.colluding_relays == Thresholds{shape.seats}.most_faulty();
  ++counts[in_f_seats ? "seeds: with colluders in f seats" : "seeds: with about 15% colluders"];
}

void note_every_node(Simulation& simulation) {
  for (const Machine* machine : simulation.honest_machines()) {
    if (!machine->is_up()) continue;
    const NodeView view = machine->view();
    simulation.timeline.note(
        "node {} ends in epoch {}, stage {}, view {}, with {} seats, {} reports and {} peers. {} {}", machine->host,
        view.epoch.value, static_cast<int>(view.stage), view.view.value, view.seats.size(), view.reports_held,
        view.peers, view.abstains_because, view.waits_because);
  }
}

// Each operator whose node asks for the word gives it, if it is true. That may take a second stall.
void demand_recovery_with_the_word(Simulation& simulation, Faults& faults) try {
  demand_recovery(simulation);
} catch (const Paused&) {
  std::vector<Machine*> heirs = simulation.honest_machines();
  std::erase_if(heirs, [&](const Machine* node) {
    return !node->is_running() || !node->view().waits_because.contains("`--lost-before-close") ||
           node->head().epoch != simulation.reference.open_epoch() ||
           !simulation.checker.lost_its_disk_before_the_close(*node);
  });
  if (heirs.empty()) throw;
  ++simulation.timeline.counts["seen: pauses in which operators vouched for lost disks"];
  for (Machine* node : heirs) faults.vouch_for_the_loss(*node);
  demand_recovery_with_the_word(simulation, faults);
}

// Throws Captured before such a committee can act.
TrialResult play(const Shape& shape, std::uint64_t seed, Dice dice, const TrialOptions& options) {
  Simulation simulation(shape, seed);
  simulation.on_new_epoch = [&] {
    if (is_captured(simulation)) throw Captured();
  };
  const Adversary adversary(simulation, draw_mix(dice));
  Senders senders(simulation);
  Faults faults(simulation);
  FaultScheduler scheduler(simulation, faults, senders);
  for (Machine& machine : simulation.machines) machine.clock_error = simulation.timeline.draw(-kMostSkew, kMostSkew);
  for (Machine& machine : simulation.machines) machine.extra_judging_time = Seconds{options.has_collectors ? 2 : 0};

  return result_of(simulation, adversary.mix, options, [&] {
    scheduler.rage(options.faulty_epochs * simulation.shape.epoch_length);
    senders.timings = {Timing::kInTime};
    faults.heal();
    demand_recovery_with_the_word(simulation, faults);
    senders.ask_again();
    const std::vector<Machine*> honest = simulation.honest_machines();
    simulation.reference.check_recompute(*honest[dice.below(honest.size())]);
  });
}

}  // namespace

Shape at_the_defaults(Shape shape) {
  const Genesis usual;
  shape.epoch_length = usual.epoch_length;
  shape.deadline = usual.deadline;
  shape.term_epochs = usual.term_epochs;
  shape.recent_epochs = NodeSettings{}.recent_epochs;
  return shape;
}

TrialResult result_of(Simulation& simulation, const TrickMix& mix, const TrialOptions& options,
                      const std::function<void()>& play) {
  TrialResult result{.setting = simulation.shape.describe() + "; tricks:"};
  for (const Trick trick : mix.tricks) result.setting += fmt::format(" {}", to_string(trick));
  try {
    play();
  } catch (const Paused&) {
    ++simulation.timeline.counts["seeds: paused, with too many keys that lack their tickets"];
    result.is_paused = true;
    note_every_node(simulation);
  } catch (const Violation& violation) {
    result.violation = violation.what();
    note_every_node(simulation);
  }
  result.trace = simulation.timeline.trace(options.trace_lines);
  result.counts = std::move(simulation.timeline.counts);
  count_shape(simulation.shape, result.counts);
  ++result.counts[fmt::format("seeds: from version {} to {}", simulation.reference[Epoch{0}].context->state.rules.value,
                              simulation.reference.open().context->state.rules.value)];
  return result;
}

TrialResult run_trial(std::uint64_t seed, const TrialOptions& options) {
  Dice dice{seed, 's'};
  Shape shape = with_versions(with_addresses(draw_shape(dice, options.seats), {seed, 'a'}), seed);
  if (options.has_collectors) shape.collectors = 1 + seed % 2;
  if (options.is_hourly) shape = with_epochs_of(shape, std::chrono::hours{1});
  if (options.has_defaults) shape = at_the_defaults(shape);
  try {
    return play(shape, seed, dice, options);
  } catch (const Captured&) {
    shape.last_rules = shape.first_rules = kOldestRules;
    TrialResult result = play(shape, seed, dice, options);
    ++result.counts["seeds: played again on version 4, since colluders of over 15% had over f seats"];
    return result;
  }
}

}  // namespace driftway::sim
