#include "protocol/resumption.h"

#include "log/gaps.h"
#include "protocol/epoch/journal.h"

namespace driftway {

void check_resumption(const Network& network, const Archive& archive) {
  const std::optional<Head> head = archive.load<Head>(Table::kHead);
  require(head.has_value(), "it has no head");
  const Epoch open = head->epoch;
  const Gaps gaps = Gaps::of(archive);
  const std::optional<Bytes> state = archive.get({Table::kState, open});
  require(state && Reader(*state).get<Epoch>() == open, "it lacks the state of its open epoch");
  if (open == Epoch{0}) {
    require(*state == encode(first_state(network.genesis)), "its first state is not that of the genesis");
  } else if (const auto seal =
                 gaps.opened_by(open).and_then([&](Epoch last) { return archive.load<Seal>(Table::kSeal, last); })) {
    const Digest hash =
        State::has_old_form(*state) ? hash_bytes(State::kDomain, *state) : StateIndex::of(*state).hash();
    require(hash == seal->statement.next_state, "its state is not the sealed one");
  } else {  // A node that has just skipped has no seal.
    decode<State>(*state);
  }
  for (const Gap& gap : gaps.all) {
    require(archive.get({Table::kRestart, gap.proven_under}).has_value(), "it lacks the proof of a restart");
  }
  require(!head->last_complete || *head->last_complete < open, "its head names a verdict that is yet to come");
  if (const std::optional<EpochRange>& skipped = head->skipped) {
    require(skipped->first < skipped->end && skipped->end <= open, "its head has skipped epochs that are yet to come");
    require(archive.get({Table::kCommittee, network.genesis.term_start(gaps.before(skipped->end))}).has_value(),
            "it lacks the committee of the epochs that it skipped");
  }
  require(!archive.get({Table::kDecision, open}) || archive.get({Table::kBlock, open}),
          "it lacks the block that it has decided");
  require(!archive.get({Table::kJournal, open, read_journal(archive, open).records + 1}), "its journal has a gap");
}

void refuse_retired_store(const Archive& archive) {
  const std::optional<Head> head = archive.load<Head>(Table::kHead);
  const std::optional<Bytes> state = head ? archive.get({Table::kState, head->epoch}) : std::nullopt;
  if (!state || State::rules_of(*state) >= kOldestRules) return;
  if (head->epoch == Epoch{0} && !archive.get({Table::kJournal}) && !archive.get({Table::kDecision})) return;
  throw Error("the store is in epoch {}, on version {} of the rules, and {}", head->epoch.value,
              State::rules_of(*state).value, kHowToReachOldestRules);
}

void refuse_retired_genesis(const Genesis& genesis, WallTime now) {
  const WallTime notice_ends = genesis.first_close + genesis.upgrade_notice_epochs * genesis.epoch_length;
  if (genesis.first_rules() >= kOldestRules || now >= notice_ends) return;
  throw Error("the network is still on version {} of the rules, and {}", genesis.first_rules().value,
              kHowToReachOldestRules);
}

}  // namespace driftway
