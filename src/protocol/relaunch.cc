#include "protocol/relaunch.h"

#include "log/replay.h"
#include "protocol/common/items.h"
#include "protocol/epoch/journal.h"

namespace driftway {
namespace {

using Stores = std::span<const Archive* const>;

Head head_of(const Archive* store) { return store->load<Head>(Table::kHead).value(); }

State newest_state(const std::shared_ptr<const Network>& network, Stores stores) {
  const Archive* furthest =
      *std::ranges::max_element(stores, {}, [](const Archive* store) { return head_of(store).epoch; });
  const Epoch open = head_of(furthest).epoch;
  return open == Epoch{0} ? first_state(network->genesis) : recompute(network, *furthest, open - 1).next;
}

std::optional<Block> decided_block(const Context& context, Stores stores) {
  for (const Archive* store : stores) {
    const auto decision = store->load<Decision>(Table::kDecision, context.epoch());
    if (!decision) continue;
    decision->check(context.network->id, context.keys);
    return Block{decision->header, store->load<Block>(Table::kBlock, context.epoch()).value().body};
  }
  return std::nullopt;
}

// A notarized block that no store holds cannot have been finalized, since its finalizers would include one of them.
std::optional<Block> highest_notarized_block(const Context& context, Stores stores) {
  std::map<View, Digest> notarized;
  std::map<Digest, Block> blocks;
  for (const Archive* store : stores) {
    JournalContents journal = read_journal(*store, context.epoch());
    for (Block& block : journal.blocks) {
      const Digest hash = block.header.hash();
      if (block.body_matches_header()) blocks.try_emplace(hash, std::move(block));
    }
    const Topic topic{Kind::kNotarization};
    for (const Part& item : journal.items.copy(topic, journal.items.held(topic))) {
      check_item(context, topic, item);
      notarized.emplace(View{item.slot}, decode<CertifiedVote>(item.bytes).vote.block);
    }
  }
  if (notarized.empty() || !blocks.contains(notarized.rbegin()->second)) return std::nullopt;
  return blocks.at(notarized.rbegin()->second);
}

}  // namespace

std::size_t require_heard(const CommitteeKeys& committee, Epoch epoch, const std::set<PublicKey>& heard) {
  const auto seats = static_cast<std::size_t>(
      std::ranges::count_if(committee, [&](const PublicKey& key) { return heard.contains(key); }));
  const std::size_t needed = committee.size() - Thresholds{committee.size()}.quorum() + 1;
  if (seats < needed) {
    throw Error(
        "these stores hold {} seats of the committee of epoch {}, and it takes {} to rule out a block that they have "
        "not seen",
        seats, epoch.value, needed);
  }
  return seats;
}

Salvage salvage(const std::shared_ptr<const Network>& network, Stores stores) {
  const Context context(network, newest_state(network, stores));
  if (context.rules == nullptr) throw Error("epoch {} needs newer rules: upgrade this program", context.epoch().value);
  const std::set<PublicKey> heard = keys_heard<Head>(stores);
  Salvage found{context.epoch(),
                require_heard(context.keys, context.epoch(), heard),
                {},
                context.state.previous_block,
                context.state.roster,
                context.state.former};
  std::optional<Block> kept = decided_block(context, stores);
  // Others may have sealed a decided block, and a new committee may have gone on from it without these nodes.
  if (kept) require_heard(keys_of(next_committee_of(network->genesis, context.state)), found.epoch + 1, heard);
  if (!kept) kept = highest_notarized_block(context, stores);
  if (kept) {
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
  for (const Relay& relay : salvaged.roster) {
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
    founder.unlisted_epochs = founder.arrears = 0;
    founder.standing.verified_since.reset();
  }
  old.check();
  return old;
}

}  // namespace driftway
