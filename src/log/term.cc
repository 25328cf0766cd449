#include "log/term.h"

#include "log/restarting.h"

namespace driftway {

Term Term::first_of(const Network& network) {
  const Genesis& genesis = network.genesis;
  return {network.id,
          genesis.term_epochs,
          {},
          keys_of(first_committee(genesis.founders, genesis.seats, genesis.committee_seed))};
}

std::vector<Handover> load_handovers(const Genesis& genesis, const Archive& archive, Epoch from, Epoch to) {
  return load_handovers<Handover>(genesis.term_epochs, archive, from, to, Gaps::of(archive));
}

std::optional<CommitteeKeys> proven_committee(const Network& network, const Archive& archive, Epoch epoch) {
  return proven_committee(network, archive, Term::first_of(network), epoch);
}

std::optional<CommitteeKeys> proven_committee(const Network& network, const Archive& archive, Term term, Epoch epoch) {
  const Gaps gaps = Gaps::of(archive);
  const auto cross_to = [&](Epoch later) {
    while (later >= term.end()) {
      auto crossing = checked_crossing(network, archive, gaps, {term.start, term.end()}, term.committee, later);
      if (!crossing) return false;
      term.start = crossing->record.first_epoch();
      term.committee = std::move(crossing->committee);
    }
    return true;
  };
  for (const Handover& handover : load_handovers<Handover>(term.epochs, archive, term.start, epoch, gaps)) {
    if (!cross_to(handover.seal.statement.epoch)) return std::nullopt;
    const bool is_base = gaps.that_skips(term.end()) != nullptr;  // Then its successor sealed an orphan at most.
    if (!is_base || epoch < term.end() + term.epochs) term.hand_over(handover);
  }
  return cross_to(epoch) ? std::optional(std::move(term.committee)) : std::nullopt;
}

}  // namespace driftway
