#include "node/inherit.h"

#include "log/replay.h"
#include "past/format1/audit.h"
#include "past/format1_tools/salvage.h"
#include "protocol/epoch/journal.h"
#include "protocol/sync/predecessor.h"

namespace driftway {
namespace {

constexpr std::size_t kCommitBytes = 16 << 20;

Epoch open_epoch_of(const Archive& old) {
  struct Start {  // Of a head, in every format.
    NetworkId network;
    Epoch epoch;
  };
  return Reader(old.get({Table::kHead}).value()).get<Start>().epoch;
}

// A folder that stopped earlier lacks it, and so may a follower's if it was never decided.
template <typename AnyBlock>
std::optional<Predecessor> find_last_block(const Archive& old, std::vector<AnyBlock> blocks, const auto& genesis,
                                           const Digest& hash) {
  const Epoch open = open_epoch_of(old);
  for (const Epoch epoch : {open, open - std::min(open.value, 1U)}) {
    if (std::optional<AnyBlock> block = old.load<AnyBlock>(Table::kBlock, epoch)) blocks.push_back(std::move(*block));
  }
  const auto found = std::ranges::find(blocks, hash, [](const AnyBlock& block) { return block.header.hash(); });
  return found == blocks.end() ? std::nullopt : std::optional(Predecessor(*found, genesis));
}

std::optional<Predecessor> predecessor_in(const Archive& old, const Network& network, const Digest& last_block) {
  return find_last_block(old, read_journal(old, open_epoch_of(old)).blocks, network.genesis, last_block);
}

std::optional<Predecessor> predecessor_in(const Archive& old, const format1::Network& network,
                                          const Digest& last_block) {
  return find_last_block(old, format1::journaled_blocks(old, open_epoch_of(old)), network.genesis, last_block);
}

// Where an old network comes in this one's succession.
struct Place {
  Generation generation = 1;
  std::optional<Predecessor> predecessor;  // Empty if it decided nothing: the one before it then has the generation.
};

Place place_of(const Archive& store, const Network& network, const Archive& old, const auto& old_network) {
  std::optional<Digest> sought = network.genesis.predecessor;
  if (!sought) throw Error("this node's genesis was not made by a relaunch");
  for (Generation generation = 1; sought && generation <= kOldestGeneration; ++generation) {
    if (sought == old_network.genesis.predecessor) return {generation};
    std::optional<Predecessor> predecessor = load_predecessor(store, generation);
    if (!predecessor) predecessor = predecessor_in(old, old_network, *sought);
    if (!predecessor) {
      throw Error(
          "the old folder lacks the block that this node's genesis continues. If it is the right folder, try again "
          "once the node has run for an epoch, and has had that block from another");
    }
    if (predecessor->network == old_network.id) return {generation, std::move(predecessor)};
    sought = predecessor->before;
  }
  throw Error("this node's genesis continues another network");
}

// The relaunch may have kept a block that was only notarized, and that another then beat.
bool has_rival_of(const Predecessor& log, const Archive& old) {
  const auto is_rival = [&](const auto& decision) { return decision && decision->header.hash() != log.last_block; };
  return log.format1 ? is_rival(old.load<format1::Decision>(Table::kDecision, log.last))
                     : is_rival(old.load<Decision>(Table::kDecision, log.last));
}

std::vector<Write> whole_epoch(const Predecessor& log, const Archive& old, Generation generation, Epoch epoch) {
  if (log.format1) {
    const auto is_there = [&](Table table) { return old.get({table, epoch}).has_value(); };
    if (!std::ranges::all_of(std::array{Table::kOpenings, Table::kDecision, Table::kBlock, Table::kSeal}, is_there))
      return {};
    return writes_of(generation, format1::load_epoch(old, epoch));
  }
  std::vector<Write> writes;
  for (const Table table : {Table::kOpenings, Table::kState, Table::kDecision, Table::kBlock, Table::kSeal}) {
    writes.push_back({key_of_filed(table, filed_under(generation, epoch)), old.get({table, epoch})});
    if (!writes.back().value) return {};
  }
  return writes;
}

// Each commit erases the node's account of that log, which it then takes afresh. A relaunch keeps the length of terms.
std::size_t copy_log(Store& store, const Genesis& genesis, Generation generation, const Predecessor& log,
                     const Archive& old) {
  std::vector<Write> writes = log.writes(generation);
  const auto add = [&](const auto& handovers) {
    for (const auto& each : handovers)
      std::ranges::move(writes_of_handover(generation, each), std::back_inserter(writes));
  };
  for (Epoch term; term + genesis.term_epochs <= log.last; term = term + genesis.term_epochs) {  // Past any gap.
    log.format1 ? add(format1::load_handovers(genesis.term_epochs, old, term, term + genesis.term_epochs))
                : add(load_handovers(genesis, old, term, term + genesis.term_epochs));
  }
  std::size_t epochs = 0;
  std::size_t bytes = 0;
  for (Epoch epoch; epoch <= log.last; epoch = epoch + 1) {
    std::vector<Write> whole = whole_epoch(log, old, generation, epoch);
    if (epoch == log.last && !whole.empty() && has_rival_of(log, old)) whole.clear();
    epochs += whole.empty() ? 0 : 1;
    for (Write& write : whole) bytes += writes.emplace_back(std::move(write)).value->size();
    if (bytes < kCommitBytes && epoch != log.last) continue;
    writes.push_back({{Table::kCustody, filed_under(generation, {})}});
    store.commit(std::exchange(writes, {}));
    bytes = 0;
  }
  return epochs;
}

std::size_t copy_logs(Store& store, const Genesis& genesis, const Place& place, const Archive& old) {
  std::size_t epochs = place.predecessor ? copy_log(store, genesis, place.generation, *place.predecessor, old) : 0;
  const Generation older_by = place.generation - (place.predecessor ? 0 : 1);
  for (Generation generation = 1; generation + older_by <= kOldestGeneration; ++generation) {
    const std::optional<Predecessor> inherited = load_predecessor(old, generation);
    if (!inherited) break;
    epochs += copy_log(store, genesis, generation + older_by, *inherited, EarlierLog(old, generation));
  }
  return epochs;
}

void check_nothing_is_left_behind(const Place& place, const Archive& old) {
  Epoch first;  // That the new network does not have.
  if (place.predecessor) first = place.predecessor->last + (has_rival_of(*place.predecessor, old) ? 0 : 1);
  if (open_epoch_of(old) <= first && !old.get({Table::kDecision, first})) return;
  throw Error(
      "the old folder shows that epoch {} became final, which the relaunch left out. Keep the folder, which may be the "
      "only copy. Unless that loss was accepted, tell the other operators: a relaunch that includes it would mend it",
      first.value);
}

}  // namespace

std::size_t inherit(Store& store, const Network& network, const Archive& old, const Network& old_network) {
  return copy_logs(store, network.genesis, place_of(store, network, old, old_network), old);
}

std::size_t inherit(Store& store, const Network& network, const Archive& old, const format1::Network& old_network) {
  return copy_logs(store, network.genesis, place_of(store, network, old, old_network), old);
}

void check_nothing_is_left_behind(const Archive& store, const Network& network, const Archive& old,
                                  const Network& old_network) {
  check_nothing_is_left_behind(place_of(store, network, old, old_network), old);
}

void check_nothing_is_left_behind(const Archive& store, const Network& network, const Archive& old,
                                  const format1::Network& old_network) {
  check_nothing_is_left_behind(place_of(store, network, old, old_network), old);
}

std::optional<Generation> find_earlier_log(const Archive& archive, const NetworkId& earlier) {
  for (Generation generation = 1; generation <= kOldestGeneration; ++generation) {
    const std::optional<Predecessor> predecessor = load_predecessor(archive, generation);
    if (!predecessor) break;
    if (predecessor->network == earlier) return generation;
  }
  return std::nullopt;
}

}  // namespace driftway
