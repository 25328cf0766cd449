#include "lab/sim/recipes.h"

namespace driftway::sim {
namespace {

constexpr Seconds kBetweenLooks{5};

std::vector<HostedRelay>::iterator find_hosted(Machine& machine, const PublicKey& key) {
  return std::ranges::find_if(machine.installation.settings.relays,
                              [&](const HostedRelay& relay) { return relay.key.public_key() == key; });
}

}  // namespace

void Recipes::when(std::function<bool()> holds, std::function<void()> then) {
  faults_.later(kBetweenLooks,
                [this, holds = std::move(holds), then = std::move(then)] { holds() ? then() : when(holds, then); });
}

void Recipes::restart(Machine& machine) { faults_.kill(machine, simulation_.timeline.draw({}, Seconds{2})); }

PublicKey Recipes::add(Machine& machine, HostedRelay relay) {
  for (Machine& each : simulation_.machines) each.set_directory(with_listing(*each.installation.directory, relay));
  restart(machine);
  return machine.installation.settings.relays.emplace_back(std::move(relay)).key.public_key();
}

void Recipes::leave(Machine& machine, const PublicKey& key) {
  if (!machine.hosts(key)) return;
  find_hosted(machine, key)->leaving = true;
  simulation_.timeline.note("node {} marks {} as leaving", machine.host, find_hosted(machine, key)->description.id);
  restart(machine);
  const auto is_removable = [&machine, key] {
    if (!machine.is_running() || !machine.hosts(key)) return false;
    const NodeView view = machine.view();
    if (view.epoch != machine.head().epoch) return false;  // The driver shows a view only once its head is synced.
    return view.leaving.contains(key) && view.leaving.at(key).empty();
  };
  when(is_removable, [this, &machine, key] {
    const Context& context = *simulation_.reference.open().context;
    demand(!context.relay_with(key) && std::ranges::count(context.keys, key) == 0,
           "Leave: node {} calls a relay safe to remove that epoch {} still counts on", machine.host,
           context.epoch().value);
    simulation_.timeline.note("node {} removes {}", machine.host, find_hosted(machine, key)->description.id);
    ++simulation_.timeline.counts["check: relays removed"];
    restart(machine);
    machine.installation.settings.relays.erase(find_hosted(machine, key));
  });
}

// A founder stays, or colluders could come to hold more than f seats.
void Recipes::join_and_leave(Machine& machine) {
  ++simulation_.timeline.counts["fault: join and leave"];
  const PublicKey key = add(machine, simulation_.population.new_relay(machine.installation.addresses));
  faults_.later(simulation_.timeline.draw({}, 3 * simulation_.shape.epoch_length),
                [this, &machine, key] { leave(machine, key); });
}

void Recipes::change_key(Machine& machine) {
  const std::vector<HostedRelay>& relays = machine.installation.settings.relays;
  if (relays.empty() || std::ranges::any_of(relays, &HostedRelay::leaving)) return;
  ++simulation_.timeline.counts["fault: new key"];
  const HostedRelay old = relays.front();
  add(machine, {simulation_.population.new_key(old.description.id), old.description});
  leave(machine, old.key.public_key());
}

void Recipes::move_to_a_spare(Machine& old_node, Machine& spare) {
  faults_.kill(spare, (simulation_.shape.term_epochs + 3) * simulation_.shape.epoch_length);
  const PublicKey key = add(old_node, simulation_.population.new_relay(old_node.installation.addresses));
  const auto has_seat = [this, key] {
    return std::ranges::count(simulation_.reference.open().context->keys, key) != 0;
  };
  when(has_seat, [this, &old_node, &spare, key] {
    if (!old_node.hosts(key) || find_hosted(old_node, key)->leaving) return;
    const auto index = find_hosted(old_node, key) - old_node.installation.settings.relays.begin();
    faults_.take_in(old_node, index, spare, simulation_.timeline.draw({}, Seconds{10}));
  });
}

}  // namespace driftway::sim
