#include "protocol/relaunch.h"

#include "log/term.h"
#include "protocol/common/items.h"
#include "protocol/epoch/journal.h"
#include "protocol/moved_keys.h"
#include "roster/listed_part.h"

namespace driftway {
namespace {

// A node that has skipped to an epoch has no seal of the one before, and at first nothing to show for its state.
std::optional<State> proven_state(const Network& network, const Archive& store, Epoch epoch) {
  auto state = store.load<State>(Table::kState, epoch);
  const auto seal = store.load<Seal>(Table::kSeal, epoch - 1);
  const auto decision = seal ? std::nullopt : store.load<Decision>(Table::kDecision, epoch);
  if (!state || (!seal && !decision)) return std::nullopt;
  const std::optional<CommitteeKeys> committee = proven_committee(network, store, seal ? epoch - 1 : epoch);
  if (!committee) return std::nullopt;
  if (seal) seal->check(network.id, *committee);
  if (decision) decision->check(network.id, *committee);
  require(state->epoch == epoch && state->hash() == (seal ? seal->statement.next_state : decision->header.state),
          "the newest state is not the sealed one");
  return state;
}

State newest_state(const Network& network, Survivors& survivors) {
  std::optional<State> state;
  for (const Epoch epoch : survivors.epochs_to_try()) {
    const auto holds_it = [&](const Survivor& survivor) {
      return (state = proven_state(network, *survivor.store, epoch)).has_value();
    };
    if (epoch != Epoch{0} && survivors.any(holds_it)) return std::move(*state);
  }
  return first_state(network.genesis);
}

struct LastBlock {
  std::optional<Block> block;
  bool is_decided = false;
};

// A notarized block that no store holds cannot have been finalized, since its finalizers would include one of them.
LastBlock last_block_of(const Context& context, Survivors& survivors) {
  std::optional<Digest> decided;
  std::map<View, Digest> notarized;
  std::map<Digest, Block> blocks;
  const auto keep = [&](Block& block) {
    const Digest hash = block.header.hash();
    if (block.body_matches_header()) blocks.try_emplace(hash, std::move(block));
  };
  survivors.each([&](const Survivor& survivor) {
    if (const auto decision = survivor.store->load<Decision>(Table::kDecision, context.epoch())) {
      require(decision->header.epoch == context.epoch(), "its last decision is of another epoch");
      decision->check(context.network->id, context.keys);
      decided = decision->header.hash();
    }
    if (auto block = survivor.store->load<Block>(Table::kBlock, context.epoch())) keep(*block);
  });
  survivors.each([&](const Survivor& survivor) {
    JournalContents journal = read_journal(*survivor.store, context.epoch());
    for (Block& block : journal.blocks) keep(block);
    const Topic topic{Kind::kNotarization};
    for (const Part& item : journal.items.copy(topic, journal.items.held(topic))) {
      check_item(context, topic, item);
      notarized.emplace(View{item.slot}, decode<CertifiedVote>(item.bytes).vote.block);
    }
  });
  if (!decided && notarized.empty()) return {};
  const auto found = blocks.find(decided ? *decided : notarized.rbegin()->second);
  if (found != blocks.end()) return {std::move(found->second), decided.has_value()};
  if (decided)
    survivors.doubt(fmt::format("epoch {} was decided, but no folder holds its block", context.epoch().value));
  return {};
}

}  // namespace

std::vector<Entry> entries_of(const Roster& roster) {
  std::vector<Entry> entries;
  std::ranges::transform(roster, std::back_inserter(entries), &Relay::entry);
  return entries;
}

Salvage salvage(const std::shared_ptr<const Network>& network, std::span<const OldFolder> folders,
                const SalvageOptions& options) {
  Survivors survivors(folders, options);
  const Context context(network, newest_state(*network, survivors));
  const State& state = context.state;
  if (context.is_retired()) {
    throw Error("the log stopped on version {} of the rules: relaunch it with release 0.4.0", state.rules.value);
  }
  const auto [kept, is_decided] = last_block_of(context, survivors);
  note_keys_that_moved(survivors, state);
  survivors.check_none_is_past(state.epoch, network->genesis.term_epochs);
  const Genesis& genesis = network->genesis;
  std::vector<Entry> relays = entries_of(state.roster);
  std::ranges::copy(state.committee, std::back_inserter(relays));
  survivors.check_against_survey({network->id, genesis.term_epochs, genesis.term_start(state.epoch), context.keys},
                                 relays, state.epoch,
                                 kept.transform([](const Block& block) { return block.header.hash(); }));
  Salvage found{.epoch = state.epoch,
                .closes_at = state.closes_at,
                .seats_heard = survivors.check_heard(context.keys, state.epoch, state.roster.size()),
                .last_block = state.epoch == Epoch{0} ? network->genesis.predecessor : state.previous_block,
                .roster = state.roster,
                .former = state.former};
  // Others may have sealed the block, and a new committee may have gone on from it without these nodes.
  if (kept && network->genesis.ends_term(state.epoch)) {
    survivors.check_heard(keys_of(next_committee_of(*network, state)), state.epoch + 1, state.roster.size());
  }
  if (const Epoch first = state.epoch + (is_decided ? 1 : 0); survivors.settle(first)) found.lost_from = first;
  if (kept) {
    if (context.rules == nullptr) throw Error("epoch {} needs newer rules: upgrade this program", state.epoch.value);
    check_block(context, *kept);
    found.kept = encode(*kept);
    found.last_block = kept->header.hash();
    State next = rule_on(context, *kept).next;
    found.roster = std::move(next.roster);
    found.former = std::move(next.former);
  }
  return found;
}

std::map<std::string, std::string> remove_unfit(Salvage& salvaged, const Directory& directory) {
  std::map<std::string, std::string> causes;
  for (Relay& relay : salvaged.roster) {
    // If the directory lacks one of its addresses, its node would have enrolled the other, but for the stall.
    const Description listed = listed_part(relay.entry.description, relay.entry.key, directory);
    if (std::exchange(relay.entry.description, listed) != listed) relay.standing = relay.standing.at_new_address();
    try {
      require(directory.lists(relay.entry), "the directory does not list it with its key and address");
      relay.entry.check();
    } catch (const Invalid& cause) {
      causes[relay.id()] = cause.what();
      remember(salvaged.former, relay);
    }
  }
  std::erase_if(salvaged.roster, [&](const Relay& relay) { return causes.contains(relay.id()); });
  return causes;
}

Genesis relaunched(Genesis old, const Salvage& salvaged, const Digest& committee_seed, WallTime first_close) {
  old.format = genesis_format(kNewestRules);
  old.predecessor = salvaged.last_block;
  old.committee_seed = committee_seed;
  old.first_close = first_close;
  old.founders = salvaged.roster;
  old.former = salvaged.former;
  age(old.former);
  for (Relay& founder : old.founders) {  // Epochs count from 0 again.
    founder.last_report.reset();
    founder.unlisted = founder.unlisted_epochs = founder.arrears = 0;
    founder.closes = kClosesKept;
    founder.last_signal = {};
    founder.last_change = {};
    if (founder.standing.verified_since) founder.standing.verified_since = Epoch{0};
  }
  old.check();
  // One at a new address still vouches.
  if (std::ranges::none_of(old.founders, [](const Relay& founder) { return founder.standing.witness; })) {
    throw Error("no founder would be a witness, so no relay could ever be verified. Launch anew, with `genesis`");
  }
  return old;
}

}  // namespace driftway
