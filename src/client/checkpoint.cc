#include "client/checkpoint.h"

#include "client/failure.h"
#include "log/context.h"
#include "log/term.h"

namespace driftway::client {
namespace {

std::vector<Digest> follow_any(Checkpoint& checkpoint, const auto& handovers, Epoch epoch, const Statement* checked,
                               const Checkpoint::Leaving& leaving = {}) {
  std::vector<Digest> passed;
  Term term{checkpoint.network, checkpoint.term_epochs, checkpoint.term_start, checkpoint.committee};
  for (const auto& handover : handovers) {
    const Statement& statement = handover.seal.statement;
    if (statement.epoch >= epoch || !term.ends_with(handover)) continue;
    const bool known =
        checked != nullptr && statement == *checked && committee_hash(handover.successor) == statement.next_committee;
    known ? term.pass_to(handover.successor) : term.hand_over(handover);
    if (leaving) leaving(checkpoint, statement);
    checkpoint.trail.former = passed.emplace_back(checkpoint.committee_id());
    checkpoint.term_start = term.start;
    checkpoint.committee = term.committee;
  }
  return passed;
}

}  // namespace

Checkpoint Checkpoint::of(const Network& network) { return of(network.genesis); }

// A client judges nothing, so it checks only what it uses. Genesis::check would bring every rule and the whole map.
Checkpoint Checkpoint::of(const Genesis& genesis) {
  require(genesis.format >= kFormatVersion, "its format is not one that this program reads");
  return {.network = genesis.network(),
          .term_epochs = genesis.term_epochs,
          .epoch_length = genesis.epoch_length,
          .in_office_at = genesis.first_close,
          .committee = keys_of(first_committee(genesis.founders, genesis.seats, genesis.committee_seed)),
          .mirrors = mirrors_of(genesis.founders)};
}

Digest Checkpoint::committee_id() const {
  return hash_of("client state", network, term_epochs, epoch_length, term_start, committee);
}

void Checkpoint::check() const {
  require(format == kFormatVersion, "its format is not one that this program reads");
  require(term_epochs > 0 && term_start.value % term_epochs == 0 && !committee.empty(), "it names no committee");
  require(epoch_length > Seconds{} && epoch_length < kLongestTrust, "its epoch length is out of range");
  for (const MirrorAddress& mirror : mirrors) require(mirror.addresses.families() != 0, "a mirror has no address");
}

void Checkpoint::check_age(WallTime now) const {
  if (!is_too_old(now)) return;
  throw Failure(
      Cause::kCheckpointTooOld,
      "the checkpoint is over {} days old, and its committee's keys may have leaked. Get a new one from whoever "
      "supplied this program, or make one with `driftway-audit checkpoint`",
      kLongestTrust.count());
}

void Checkpoint::learn_mirrors(const Verdict& checked) {
  if (!mirrors_of(checked).empty()) mirrors = mirrors_to_hand_on(checked, mirrors);
}

std::vector<Digest> Checkpoint::follow(std::span<const Handover> handovers, Epoch epoch, const Statement* checked,
                                       const Leaving& leaving) {
  return follow_any(*this, handovers, epoch, checked, leaving);
}

std::vector<Digest> Checkpoint::follow(std::span<const AggregateHandover> handovers, Epoch epoch,
                                       const Statement* checked) {
  return follow_any(*this, handovers, epoch, checked);
}

// Older committees' keys may have leaked, and could seal a base with any electorate. So only these two count.
Digest Checkpoint::follow(const RestartProof& proof, Epoch first_epoch, const Leaving& leaving) {
  const RestartRecord& record = proof.restart.record;
  require(may_restart_from(record.base), "the restart is from another term");
  Checkpoint sealer{.network = network,
                    .term_epochs = term_epochs,
                    .epoch_length = epoch_length,
                    .term_start = record.base - record.base.value % term_epochs,
                    .committee = proof.base_committee};
  require(sealer.committee_id() == (serves(record.base) ? committee_id() : trail.former),
          "the restart follows a committee that is not trusted");
  const auto attempt = std::ranges::find(record.attempts, first_epoch, &Attempt::first_epoch);
  require(attempt != record.attempts.end() && first_epoch > term_start, "the restart begins at another epoch");
  std::vector<CommitteeKeys> seated = proof.check(network, term_epochs, std::array{committee_hash(sealer.committee)});

  if (leaving && serves(record.base)) leaving(*this, proof.base.statement);
  const Digest left = committee_id();
  term_start = first_epoch;
  committee = std::move(seated.at(attempt - record.attempts.begin()));
  trail.former.reset();
  trail.restarts.push_back({record.base, first_epoch, record.base_hash});
  return left;
}

void Checkpoint::renew(const AggregateSeal& seal, WallTime now) {
  seal.check(network, committee);
  in_office_at = std::min(seal.statement.closed_at, now);
}

}  // namespace driftway::client
