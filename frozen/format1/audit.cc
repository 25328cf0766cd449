#include "frozen/format1/audit.h"

namespace driftway::format1 {
namespace {

struct ReleasedExport {
  std::uint8_t format = kFormat;
  NetworkId network;
  Epoch epoch;
  std::vector<Handover> handovers;
  State state;
  Decision decision;
  Contents contents;
  Seal seal;
};

std::vector<Handover> handovers_up_to(const Genesis& genesis, const Archive& archive, Epoch epoch) {
  std::vector<Handover> handovers = driftway::load_handovers<Handover>(genesis.term_epochs, archive, {}, epoch);
  if (handovers.size() != epoch.value / genesis.term_epochs) {
    throw Error("this copy of the log does not hold the seal of epoch {}, or the committee after it",
                (handovers.size() + 1) * genesis.term_epochs - 1);
  }
  return handovers;
}

// Takes epochs in order, with none left out after the first.
class Follower {
 public:
  Follower(const Network& network, std::vector<Handover> handovers)
      : network_(network),
        handovers_(std::move(handovers)),
        term_{network.id, network.genesis.term_epochs, {}, network.first_committee()} {}
  Follower(const Network& network, CommitteeKeys committee, Epoch its_epoch)
      : network_(network),
        term_{network.id, network.genesis.term_epochs, its_epoch - its_epoch.value % network.genesis.term_epochs,
              std::move(committee)} {}

  CheckedEpoch check(Epoch epoch, StoredEpoch stored) {
    const Header& header = stored.decision.header;
    const Statement& statement = stored.seal.statement;
    while (term_.end() <= epoch) term_.hand_over(handovers_.at(term_.start.value / term_.epochs));
    network_.check(term_.committee, stored.decision);
    stored.seal.check(network_.id, term_.committee);
    require(statement.epoch == epoch && statement.block == header.hash(), "the seal is of another block");
    require(!previous_ || (header.previous_block == previous_->block && header.state == previous_->next_state),
            "the block does not follow the one before");
    require(!stored.verdict || verdict_hash(*stored.verdict) == statement.verdict, "the verdict is not the sealed one");
    previous_ = statement;

    if (epoch == Epoch{0}) roster_ = network_.genesis.founders;
    if (stored.state) {
      require(stored.state->hash() == header.state, "the state is not the one that the block names");
      require(!roster_ || std::ranges::equal(*roster_, stored.state->roster, {}, &Relay::entry, &Relay::entry),
              "the roster does not follow from the blocks before");
      roster_ = stored.state->roster;
    }
    const bool had_roster = roster_.has_value();
    if (stored.contents) {
      const auto& [body, openings] = *stored.contents;
      network_.check(term_.committee, {header, body}, roster_);
      require(recipients_hash(openings.recipients) == header.recipients &&
                  checked_beacon(network_.id, epoch, body[kDealings], openings) == statement.beacon,
              "the beacon is not the sealed one");
      if (roster_) roster_ = network_.roster_after(std::move(*roster_), body, term_.committee.size());
    } else {
      roster_.reset();
    }
    return {std::move(stored), had_roster};
  }

 private:
  const Network& network_;
  std::vector<Handover> handovers_;
  Term term_;
  std::optional<Statement> previous_;
  std::optional<Roster> roster_;
};

}  // namespace

Export Export::from_file(ByteView bytes) {
  if (Reader(bytes).get<std::uint8_t>() != kFormat) return decode<Export>(bytes);
  auto old = decode<ReleasedExport>(bytes);
  return {.network = old.network,
          .epoch = old.epoch,
          .handovers = std::move(old.handovers),
          .stored = {std::move(old.decision), std::move(old.seal), std::move(old.state), std::move(old.contents)}};
}

CheckedEpoch check_log(const Network& network, const Archive& archive, Epoch epoch, const AfterEachEpoch& progress) {
  archive.load_required<Seal>(Table::kSeal, epoch, "seal");
  Follower follower(network, handovers_up_to(network.genesis, archive, epoch));
  Epoch next = epoch;
  while (next != Epoch{0} && archive.get({Table::kOpenings, next - 1})) next = next - 1;
  for (;; next = next + 1) {
    try {
      CheckedEpoch checked = follower.check(next, load_epoch(archive, next));
      if (progress) progress(next);
      if (next == epoch) return checked;
    } catch (const Invalid& cause) {
      throw Invalid("epoch {}: {}", next.value, cause.what());
    }
  }
}

CheckedEpoch check_export(const Network& network, Export exported) {
  require(exported.format == Export{}.format, "its format is not one that this program reads");
  require(exported.network == network.id, "it is of another network than the genesis file");
  require(exported.handovers.size() == exported.epoch.value / network.genesis.term_epochs,
          "it does not have one handover for each earlier term");
  return Follower(network, std::move(exported.handovers)).check(exported.epoch, std::move(exported.stored));
}

CheckedEpoch check_epoch(const Network& network, const CommitteeKeys& committee, Epoch epoch, StoredEpoch stored) {
  require(stored.contents.has_value(), "it lacks its block");
  return Follower(network, committee, epoch).check(epoch, std::move(stored));
}

StoredEpoch load_epoch(const Archive& archive, Epoch epoch) {
  StoredEpoch stored{.seal = archive.load_required<Seal>(Table::kSeal, epoch, "seal"),
                     .state = archive.load<State>(Table::kState, epoch),
                     .verdict = archive.get({Table::kVerdict, epoch})};
  stored.decision = archive.load_required<Decision>(Table::kDecision, epoch, "decision");
  if (std::optional<Block> block = archive.load<Block>(Table::kBlock, epoch)) {
    stored.contents = {std::move(block->body), archive.load_required<Openings>(Table::kOpenings, epoch, "openings")};
  }
  return stored;
}

Export export_of(const Network& network, const Archive& archive, Epoch epoch) {
  StoredEpoch stored = load_epoch(archive, epoch);
  return {.network = network.id,
          .epoch = epoch,
          .handovers = handovers_up_to(network.genesis, archive, epoch),
          .stored = std::move(stored)};
}

}  // namespace driftway::format1
