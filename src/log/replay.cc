#include "log/replay.h"

#include <map>

#include "log/restarting.h"

namespace driftway {
namespace {

// A running node may drop even the epoch that is asked for, while the earlier ones are checked. So that is read first.
class WithEpochInHand final : public Archive {
 public:
  WithEpochInHand(const Archive& archive, Epoch epoch) : archive_(archive) {
    for (const Table table : {Table::kState, Table::kBlock, Table::kOpenings})
      in_hand_[{table, epoch}] = archive.get({table, epoch});
  }

  std::optional<Bytes> get(const Key& key) const override {
    const auto found = in_hand_.find(key);
    return found != in_hand_.end() ? found->second : archive_.get(key);
  }

 private:
  const Archive& archive_;
  std::map<Key, std::optional<Bytes>> in_hand_;
};

Epoch start_of_unbroken_run(const Archive& archive, const Gaps& gaps, Epoch last) {
  Epoch start = last;
  while (start != Epoch{0} && archive.get({Table::kOpenings, gaps.before(start)})) start = gaps.before(start);
  return start;
}

// Each is asked for, since a node's cache may go on serving some of what the node has dropped.
bool is_still_kept(const Archive& archive, Epoch epoch) {
  return archive.get({Table::kOpenings, epoch}) && archive.get({Table::kBlock, epoch}) &&
         (epoch == Epoch{0} || archive.get({Table::kState, epoch}));
}

State oldest_usable_state(const Network& network, const Archive& archive, const Gaps& gaps, Epoch start, Epoch epoch) {
  if (start == Epoch{0}) return first_state(network.genesis);

  while (start < epoch && !archive.get({Table::kState, start})) start = std::min(gaps.after(start), epoch);
  auto state = archive.load_required<State>(Table::kState, start, "state");
  const std::optional<CommitteeKeys> committee = proven_committee(network, archive, start);
  require(committee.has_value(), "a handover to the committee of the stored state is missing");
  const auto decision = archive.load_required<Decision>(Table::kDecision, start, "decision");
  decision.check(network.id, *committee);
  require(decision.header.epoch == start && decision.header.state == state.hash(),
          "the stored state is not one that a committee descended from genesis finalized");
  return state;
}

Outcome replay_up_to(Epoch epoch, const std::shared_ptr<const Network>& network, const Archive& archive,
                     const Gaps& gaps, State state, const std::function<void(const Outcome&)>& progress) {
  for (;;) {
    const Context context(network, std::move(state));
    Outcome outcome;
    try {
      outcome = replay(context, load_record(archive, context.epoch()));
    } catch (const Invalid& cause) {
      throw Invalid("epoch {}: {}", context.epoch().value, cause.what());
    }
    progress(outcome);
    if (context.epoch() == epoch) return outcome;
    state = std::move(outcome.next);
    const auto crossing =
        checked_crossing(*network, archive, gaps, {context.epoch(), state.epoch}, context.keys, epoch);
    if (!crossing) continue;
    require(crossing->record.base_hash == outcome.statement.hash(), "the restart follows another seal");
    state = state_after(crossing->record, std::move(state));
  }
}

}  // namespace

Record load_record(const Archive& archive, Epoch epoch) {
  auto seal = archive.load_required<Seal>(Table::kSeal, epoch, "seal");
  return {archive.load_required<Decision>(Table::kDecision, epoch, "decision"),
          archive.load_required<Block>(Table::kBlock, epoch, "block").body,
          archive.load_required<Openings>(Table::kOpenings, epoch, "openings"), std::move(seal)};
}

Outcome replay(const Context& context, Record record) {
  if (context.rules == nullptr) {
    throw Error("epoch {} needs version {} of the rules: {}", context.epoch().value, context.state.rules.value,
                context.is_retired() ? "use driftway-audit-past" : "upgrade this program");
  }
  record.decision.check(context.network->id, context.keys);
  record.seal.check(context.network->id, context.keys);
  const Block block{record.decision.header, std::move(record.body)};
  check_block(context, block);
  const Digest beacon = checked_beacon(block, record.openings);
  Outcome outcome = conclude(context, block.header, rule_on(context, block), beacon);
  require(outcome.statement == record.seal.statement, "the recomputed result is not the sealed one");
  return outcome;
}

Outcome recompute(const std::shared_ptr<const Network>& network, const Archive& source, Epoch epoch,
                  const std::function<void(const Outcome&)>& progress) {
  source.load_required<Seal>(Table::kSeal, epoch, "seal");
  const WithEpochInHand archive(source, epoch);
  const Gaps gaps = Gaps::of(archive);
  // A running node drops its oldest epochs meanwhile, perhaps faster than they are checked here.
  for (Epoch reached = start_of_unbroken_run(archive, gaps, epoch);;) {
    try {
      return replay_up_to(epoch, network, archive, gaps, oldest_usable_state(*network, archive, gaps, reached, epoch),
                          [&](const Outcome& outcome) {
                            if (progress) progress(outcome);
                            reached = std::min(gaps.after(outcome.statement.epoch), epoch);
                          });
    } catch (const Invalid&) {
      throw;
    } catch (const Error&) {
      if (reached >= epoch || is_still_kept(archive, reached)) throw;
      reached = std::clamp(gaps.after(reached), start_of_unbroken_run(archive, gaps, epoch), epoch);
    }
  }
}

}  // namespace driftway
