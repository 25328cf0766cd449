#include "node/anchored_log.h"

namespace driftway {

void check_against_checkpoint(const Network& network, const Archive& archive, const TrustedCommittee& trusted,
                              const Statement& statement) {
  const Gaps gaps = Gaps::of(archive);
  const auto committee_of = [&](const Term& from, Epoch epoch) {
    std::optional<CommitteeKeys> committee = proven_committee(network, archive, from, epoch);
    if (!committee) throw Error("this copy of the log does not hold the committee of epoch {}", epoch.value);
    return std::move(*committee);
  };
  const Epoch start = network.genesis.term_start(trusted.epoch);
  require(gaps.that_skips(start) == nullptr, "a restart in this log has passed over the checkpoint's committee");
  const Term anchor{network.id, network.genesis.term_epochs, start, committee_of(Term::first_of(network), start)};
  require(committee_hash(anchor.committee) == trusted.hash, "this log has another committee than the checkpoint names");

  const auto decision_of = [&](Epoch epoch) {
    return archive.load_required<Decision>(Table::kDecision, epoch, "decision");
  };
  Epoch epoch = std::max(start, statement.epoch);
  const Decision vouched = decision_of(epoch);
  require(vouched.header.epoch == epoch, "a decision is of another epoch");
  vouched.check(network.id, committee_of(anchor, epoch));
  Header header = vouched.header;
  while (epoch > statement.epoch) {
    Digest named = header.previous_block;
    if (const Gap* gap = gaps.that_skips(epoch - 1)) {
      const Statement base = archive.load_required<Seal>(Table::kSeal, gap->record.base, "seal").statement;
      require(gap->record.hash() == named && base.hash() == gap->record.base_hash,
              "a restart of this log does not lead to the checkpoint");
      named = base.block;
    }
    epoch = gaps.before(epoch);
    header = decision_of(epoch).header;
    if (header.hash() != named) throw Invalid("epoch {} of this log does not lead to the checkpoint", epoch.value);
  }
  require(epoch == statement.epoch, "a restart has left that epoch an orphan, so no later committee vouches for it");
  if (header.hash() != statement.block)
    throw Invalid("the checkpoint's log has another block in epoch {}", epoch.value);
}

}  // namespace driftway
