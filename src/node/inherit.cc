#include "node/inherit.h"

#include <spdlog/spdlog.h>

#include "log/replay.h"
#include "protocol/epoch/journal.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

constexpr std::size_t kCommitBytes = 16 << 20;

// A folder that stopped earlier lacks it, and so may a follower's if it was never decided.
std::optional<Block> find_last_block(const Archive& old, const Digest& hash) {
  const Epoch open = old.load_required<Head>(Table::kHead, {}, "head").epoch;
  std::vector<Block> blocks = read_journal(old, open).blocks;
  for (const Epoch epoch : {open, open - std::min(open.value, 1U)}) {
    if (std::optional<Block> block = old.load<Block>(Table::kBlock, epoch)) blocks.push_back(std::move(*block));
  }
  const auto found = std::ranges::find(blocks, hash, [](const Block& block) { return block.header.hash(); });
  return found == blocks.end() ? std::nullopt : std::optional(std::move(*found));
}

// The relaunch may have kept a block that was only notarized, and that another then beat.
bool has_rival_of(const Header& last, const Archive& old) {
  const auto decision = old.load<Decision>(Table::kDecision, last.epoch);
  return decision && decision->header != last;
}

std::vector<Write> whole_epoch(const Archive& old, Generation generation, Epoch epoch) try {
  std::vector<Write> writes;
  for (const Table table : {Table::kOpenings, Table::kState, Table::kDecision, Table::kBlock, Table::kSeal}) {
    writes.push_back({key_of_filed(table, filed_under(generation, epoch)), old.get({table, epoch})});
    if (!writes.back().value) return {};
  }
  return writes;
} catch (const Damaged& cause) {
  spdlog::warn("leaving out epoch {}: {}", epoch.value, cause.what());
  return {};
}

// Each commit erases the node's account of that log, which it then takes afresh.
std::size_t copy_log(Store& store, Generation generation, const Predecessor& predecessor, const Archive& old) {
  const Epoch last = predecessor.last.header.epoch;
  std::vector<Write> writes = predecessor.writes(generation);
  for (const Handover& handover : load_handovers(predecessor.genesis, old, {}, last)) {
    std::ranges::move(writes_of(generation, handover), std::back_inserter(writes));
  }
  std::size_t epochs = 0;
  std::size_t bytes = 0;
  for (Epoch epoch; epoch <= last; epoch = epoch + 1) {
    std::vector<Write> whole = whole_epoch(old, generation, epoch);
    if (epoch == last && !whole.empty() && has_rival_of(predecessor.last.header, old)) whole.clear();
    epochs += whole.empty() ? 0 : 1;
    for (Write& write : whole) bytes += writes.emplace_back(std::move(write)).value->size();
    if (bytes < kCommitBytes && epoch != last) continue;
    writes.push_back({{Table::kCustody, filed_under(generation, {})}});
    store.commit(std::exchange(writes, {}));
    bytes = 0;
  }
  return epochs;
}

std::size_t copy_inherited(Store& store, const Archive& old, Generation older_by) {
  std::size_t epochs = 0;
  for (Generation generation = 1; generation + older_by <= kOldestGeneration; ++generation) {
    const std::optional<Predecessor> predecessor = load_predecessor(old, generation);
    if (!predecessor) break;
    epochs += copy_log(store, generation + older_by, *predecessor, EarlierLog(old, generation));
  }
  return epochs;
}

}  // namespace

std::size_t inherit(Store& store, const Network& network, const Archive& old, const Network& old_network) {
  if (!network.genesis.predecessor) throw Error("this node's genesis was not made by a relaunch");
  // A network that decided nothing has no place in the succession.
  if (network.genesis.predecessor == old_network.genesis.predecessor) return copy_inherited(store, old, 0);
  std::optional<Predecessor> predecessor = load_predecessor(store, 1);
  if (!predecessor) {
    std::optional<Block> last = find_last_block(old, *network.genesis.predecessor);
    if (!last) {
      throw Error(
          "the old folder lacks the block that this node's genesis continues. If it is the right folder, try again "
          "once the node has run for an epoch, and has had that block from another");
    }
    predecessor = {std::move(*last), old_network.genesis};
  }
  if (predecessor->last.header.network != old_network.id) throw Error("this node's genesis continues another network");

  const std::size_t epochs = copy_log(store, 1, *predecessor, old);
  return epochs + copy_inherited(store, old, 1);
}

void check_nothing_is_left_behind(const Archive& store, const Network& network, const Archive& old,
                                  const Network& old_network) {
  Epoch first;  // That the new network does not have.
  if (network.genesis.predecessor != old_network.genesis.predecessor) {
    const Header last = load_predecessor(store, 1).value().last.header;
    first = last.epoch + (has_rival_of(last, old) ? 0 : 1);
  }
  if (old.load_required<Head>(Table::kHead, {}, "head").epoch <= first && !old.get({Table::kDecision, first})) return;
  throw Error(
      "the old folder shows that epoch {} became final, which the relaunch left out. Keep the folder, which may be the "
      "only copy. Unless that loss was accepted, tell the other operators: a relaunch that includes it would mend it",
      first.value);
}

std::optional<Generation> find_earlier_log(const Archive& archive, const NetworkId& earlier) {
  for (Generation generation = 1; generation <= kOldestGeneration; ++generation) {
    const std::optional<Predecessor> predecessor = load_predecessor(archive, generation);
    if (!predecessor) break;
    if (predecessor->last.header.network == earlier) return generation;
  }
  return std::nullopt;
}

}  // namespace driftway
