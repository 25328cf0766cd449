#include "node/anchored_log.h"

namespace driftway {

void check_against_checkpoint(const Network& network, const Archive& archive, const TrustedCommittee& trusted,
                              const Statement& statement) {
  const Genesis& genesis = network.genesis;
  Term term = Term::first_of(network);
  if (const Epoch start = genesis.term_start(trusted.epoch); start != term.start) {
    term.start = start;
    term.committee = archive.load_required<CommitteeKeys>(Table::kCommittee, start, "committee");
  }
  require(committee_hash(term.committee) == trusted.hash, "this log has another committee than the checkpoint names");
  for (const Handover& handover : load_handovers(genesis, archive, term.start, statement.epoch))
    term.hand_over(handover);

  const auto decision_of = [&](Epoch epoch) {
    return archive.load_required<Decision>(Table::kDecision, epoch, "decision");
  };
  Epoch epoch = std::max(term.start, statement.epoch);
  const Decision vouched = decision_of(epoch);
  require(vouched.header.epoch == epoch && epoch < term.end(), "a handover after the checkpoint is missing");
  vouched.check(network.id, term.committee);
  Header header = vouched.header;
  for (; epoch > statement.epoch; epoch = epoch - 1) {
    const Digest named = std::exchange(header, decision_of(epoch - 1).header).previous_block;
    if (header.hash() != named) throw Invalid("epoch {} of this log does not lead to the checkpoint", epoch.value - 1);
  }
  if (header.hash() != statement.block)
    throw Invalid("the checkpoint's log has another block in epoch {}", epoch.value);
}

}  // namespace driftway
