#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/sim/adversary.h"
#include "lab/sim/faults.h"
#include "lab/sim/restarter.h"
#include "lab/sim/senders.h"

namespace driftway::sim {

inline void PrintTo(Trick trick, std::ostream* out) { *out << to_string(trick); }
inline void PrintTo(Loss loss, std::ostream* out) { *out << (loss == Loss::kEmptied ? "emptied" : "restored"); }

// Every relay has a node and a seat: f is 2, and a quorum is 5.
inline Shape seven_nodes() { return {.honest_nodes = 7, .honest_relays = 7, .seats = 7, .epoch_length = Seconds{240}}; }

// The same, with colluders in f seats. Theirs are nodes 5 and 6.
inline Shape five_and_two_colluders() {
  Shape shape = seven_nodes();
  shape.honest_nodes = shape.honest_relays = 5;
  shape.colluding_nodes = shape.colluding_relays = 2;
  return shape;
}

// For what only that version allows: its log goes on with under 60% of the relays, and it seats a newcomer at once.
inline Shape on_version_4(Shape shape) {
  shape.first_rules = shape.last_rules = RuleVersion{4};
  return shape;
}

// For tests that play both versions.
inline const auto kBothVersions = testing::Values(4, 5);
inline Shape on_version(int version, const Shape& shape) { return version == 4 ? on_version_4(shape) : shape; }

// Four founders, and a fifth seat that Scene::start_joiner can fill.
inline Shape with_room_for_a_joiner(int version, Shape shape) {
  shape.seats = 5;
  shape.honest_relays = version == 4 ? 4 : 5;
  return on_version(version, shape);
}

// A simulation for one test. Besides what the test asserts, every promise is checked throughout, and a failure prints
// the end of the trace.
struct Scene {
  explicit Scene(const Shape& shape, TrickMix mix = {}, std::uint64_t seed = 1)
      : simulation(shape, seed), adversary(simulation, std::move(mix)) {
    senders.share = 0;
  }
  ~Scene() {
    if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0) fmt::print("{}", simulation.timeline.trace(80));
  }

  Machine& node(Host host) { return simulation.machines.at(host); }
  const EpochRecord& record(Epoch epoch) const { return simulation.reference[epoch]; }
  const EpochRecord& last_sealed() const { return record(open_epoch() - 1); }
  Epoch open_epoch() const { return simulation.reference.open_epoch(); }
  const State& state() const { return simulation.reference.open().context->state; }
  std::uint64_t count(const std::string& name) { return simulation.timeline.counts[name]; }

  const Relay* enrolled(const std::string& id) const {
    const std::optional<RelayIndex> index = find_relay(state().roster, id);
    return index ? &state().roster[index->value] : nullptr;
  }
  Verdict verdict(Epoch epoch) { return node(0).disk.load<Verdict>(Table::kVerdict, epoch).value(); }

  // The views at the start of that epoch that colluders lead. No more may be lost.
  std::uint32_t views_led_by_colluders(Epoch epoch) const {
    const Context& context = *record(epoch).context;
    std::uint32_t views = 0;
    while (simulation.population.colludes(context.keys[context.leader({views}).value])) ++views;
    return views;
  }
  View decided_in(Epoch epoch) { return node(0).disk.load<Decision>(Table::kDecision, epoch).value().view; }

  void run_epochs(std::uint32_t count) { simulation.run_epochs(count); }
  void run_to_close(Time offset = {}) {
    simulation.run_for(simulation.reference.open().closes_at() + offset - simulation.timeline.now());
  }
  void heal_and_recover() {
    faults.heal();
    demand_recovery(simulation);
    senders.ask_again();
  }

  // A node that has yet to seal that epoch can then only skip it.
  void drop_block_everywhere(Epoch epoch) {
    for (Machine& machine : simulation.machines) machine.disk.commit(std::array{Write{{Table::kBlock, epoch}}});
  }

  // In the directories of the first `nodes` nodes.
  void list(const HostedRelay& relay, std::size_t nodes = SIZE_MAX) {
    for (Machine& machine : simulation.machines) {
      if (machine.host < nodes) machine.set_directory(with_listing(*machine.installation.directory, relay));
    }
  }

  // A new node with a new relay, which is in its own directory and no other.
  const HostedRelay& start_newcomer() {
    Machine& machine = simulation.add_machine(simulation.population.empty_node());
    Installation& own = machine.installation;
    const HostedRelay& relay = own.settings.relays.emplace_back(simulation.population.new_relay(own.addresses));
    machine.set_directory(with_listing(*own.directory, relay));
    machine.start();
    return relay;
  }

  // A key that can have a seat from the next term on, for a node at those addresses. Version 5 gives a new id no place
  // for days, so there it takes over the id of a founder on node 0, which must have some to spare.
  HostedRelay new_joiner(const Addresses& addresses) {
    if (!state().takes_attendance()) return simulation.population.new_relay(addresses);
    Description description = node(0).installation.settings.relays.at(++ids_taken_over).description;
    description.addresses = addresses;
    return {simulation.population.new_key(description.id), description};
  }

  void start_joiner() {
    Machine& machine = simulation.add_machine(simulation.population.empty_node());
    list(machine.installation.settings.relays.emplace_back(new_joiner(machine.installation.addresses)));
    machine.start();
  }

  // The node files none from now on. They go to `reports`, for the test to submit.
  void withhold_reports(Host host, std::vector<Bytes>& reports) {
    simulation.on_results = [this, host, &reports](Machine& node, ProbeResults& results) {
      if (node.host != host) return;
      const Context& context = *simulation.reference.open().context;
      for (const auto& [relay, round_trips] : std::exchange(results.relays, {})) {
        const SecretKey& key = simulation.population.secret_of(context.state.roster[relay.value].entry.key);
        const Report report{context.epoch(), relay, {1}, round_trips};
        reports.push_back(encode(Signed<Report>::by(key, context.scope(Purpose::kReport), report)));
      }
    };
  }

  Simulation simulation;
  Adversary adversary;
  Senders senders{simulation};
  Faults faults{simulation};
  Restarter restarter{simulation};
  std::size_t ids_taken_over = 0;
};

inline constexpr Time kUntilHealed = std::chrono::days{1};

}  // namespace driftway::sim
