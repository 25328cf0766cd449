// The simulator's colluders, who see the whole network.
#pragma once

#include "lab/sim/simulation.h"
#include "lab/tricks/conspiracy.h"
#include "log/restart_proof.h"

namespace driftway::sim {

class Adversary final : public Conspiracy {
 public:
  Adversary(Simulation& its_simulation, TrickMix its_mix);  // Before the simulation first runs.

  void count(Trick trick) override;
  void note(std::string_view deed) override { simulation.timeline.note("{}", deed); }
  const Context* context(Epoch epoch) const override;  // Null if no honest node has got there.
  bool colludes(const PublicKey& key) const override { return simulation.population.colludes(key); }
  bool leads_to_an_honest_node(LinkId link) const override {
    return simulation.machines[simulation.fabric.far_host(link).value()].is_honest();
  }
  // By side during a cut, and otherwise differently in each epoch.
  bool in_first_half(LinkId link, Epoch epoch) const override;

  std::map<std::uint32_t, Signature> endorsements_of(const RestartRecord& record) const;  // The colluders'.
  void show_restart(const PromiseWatch::Endorsed& endorsed);  // Made of those and the honest ones, however few.

  Simulation& simulation;
  bool pledges_for_all = false;
  bool endorses_all = false;
  std::map<Epoch, RestartProof> shown_restarts;  // They are offered to every peer that is behind.
};

class SimulatedAttacker : public ByzantineNode {
 public:
  SimulatedAttacker(Adversary& adversary, Machine& machine, std::unique_ptr<Protocol> inner)
      : ByzantineNode(adversary, std::move(inner)), adversary_(adversary), machine_(machine) {}

 protected:
  Adversary& adversary_;
  Machine& machine_;
};

std::unique_ptr<Protocol> make_piece_attacker(Adversary& adversary, Machine& machine, std::unique_ptr<Protocol> inner);
std::unique_ptr<Protocol> make_restart_attacker(Adversary& adversary, Machine& machine,
                                                std::unique_ptr<Protocol> inner);
std::unique_ptr<Protocol> make_peer_attacker(Adversary& adversary, Machine& machine, std::unique_ptr<Protocol> inner);

}  // namespace driftway::sim
