#include "log/term.h"

namespace driftway {

Term Term::first_of(const Network& network) {
  const Genesis& genesis = network.genesis;
  return {network.id,
          genesis.term_epochs,
          {},
          keys_of(first_committee(genesis.founders, genesis.seats, genesis.committee_seed))};
}

std::vector<Handover> load_handovers(const Genesis& genesis, const Archive& archive, Epoch from, Epoch to) {
  return load_handovers<Handover>(genesis.term_epochs, archive, from, to);
}

std::optional<CommitteeKeys> proven_committee(const Network& network, const Archive& archive, Epoch epoch) {
  Term term = Term::first_of(network);
  for (const Handover& handover : load_handovers(network.genesis, archive, {}, epoch)) term.hand_over(handover);
  return epoch < term.end() ? std::optional(std::move(term.committee)) : std::nullopt;
}

}  // namespace driftway
