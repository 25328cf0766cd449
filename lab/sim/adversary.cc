#include "lab/sim/adversary.h"

namespace driftway::sim {

Adversary::Adversary(Simulation& its_simulation, TrickMix its_mix)
    : Conspiracy(std::move(its_mix), its_simulation.timeline.dice), simulation(its_simulation) {
  simulation.corruption = [this](Machine& machine, std::unique_ptr<Protocol> honest) {
    auto with_keys = make_key_attacker(*this, machine.installation.settings, std::move(honest));
    auto with_pieces = make_piece_attacker(*this, machine, std::move(with_keys));
    return make_peer_attacker(*this, machine, make_restart_attacker(*this, machine, std::move(with_pieces)));
  };
}

void Adversary::count(Trick trick) { ++simulation.timeline.counts[fmt::format("trick: {}", to_string(trick))]; }

const Context* Adversary::context(Epoch epoch) const {
  return simulation.reference.has(epoch) ? simulation.reference[epoch].context.get() : nullptr;
}

bool Adversary::in_first_half(LinkId link, Epoch epoch) const {
  const Host host = simulation.fabric.far_host(link).value();
  const Cut& cut = simulation.fabric.cut();
  return cut.sides.empty() ? Dice{secret_, host, epoch.value}.chance(0.5) : cut.side_of(host) == 0;
}

}  // namespace driftway::sim
