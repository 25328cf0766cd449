#include "node/inherit.h"

#include "log/replay.h"
#include "protocol/epoch/journal.h"
#include "protocol/relaunch.h"

namespace driftway {
namespace {

constexpr std::size_t kCommitBytes = 16 << 20;

// Where an old network comes in this one's succession.
struct LogPlace {
  Generation generation = 1;
  std::optional<Predecessor> predecessor;  // Empty if it decided nothing: the one before it then has the generation.
};

LogPlace place_of(const Archive& store, const Network& network, const Archive& old, const Network& old_network) {
  std::optional<Digest> sought = network.genesis.predecessor;
  if (!sought) throw Error("this node's genesis was not made by a relaunch");
  for (Generation generation = 1; sought && generation <= kOldestGeneration; ++generation) {
    if (sought == old_network.genesis.predecessor) return {generation};
    std::optional<Predecessor> predecessor = load_predecessor(store, generation);
    if (!predecessor) predecessor = predecessor_in(old, old_network, *sought);
    if (!predecessor) {
      throw Error(
          "the old folder lacks the block that this node's genesis continues. Give the file that `relaunch` wrote "
          "beside that genesis as --ending, or first inherit the newest of the folders that were published for it");
    }
    if (predecessor->network == old_network.id) return {generation, std::move(predecessor)};
    sought = predecessor->before;
  }
  throw Error("this node's genesis continues another network");
}

// The relaunch may have kept a block that was only notarized, and that another then beat.
bool has_rival_of(const Predecessor& log, const Archive& old) {
  if (log.format1) return format1::decided_block(old, log.last).value_or(log.last_block) != log.last_block;
  const auto decision = old.load<Decision>(Table::kDecision, log.last);
  return decision && decision->header.hash() != log.last_block;
}

std::vector<Write> whole_epoch(const Predecessor& log, const Archive& old, Generation generation, Epoch epoch) {
  if (log.format1) return format1::writes_of_stored_epoch(old, filed_under(generation, epoch));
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
  const auto add = [&](auto more) { std::ranges::move(more, std::back_inserter(writes)); };
  for (Epoch term; term + genesis.term_epochs <= log.last; term = term + genesis.term_epochs) {  // Past any gap.
    if (log.format1) {
      add(format1::writes_of_stored_handover(genesis.term_epochs, old, filed_under(generation, term)));
      continue;
    }
    for (const Handover& each : load_handovers(genesis, old, term, term + genesis.term_epochs))
      add(writes_of_handover(generation, each));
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

std::size_t copy_logs(Store& store, const Genesis& genesis, const LogPlace& place, const Archive& old) {
  std::size_t epochs = place.predecessor ? copy_log(store, genesis, place.generation, *place.predecessor, old) : 0;
  const Generation older_by = place.generation - (place.predecessor ? 0 : 1);
  for (Generation generation = 1; generation + older_by <= kOldestGeneration; ++generation) {
    const std::optional<Predecessor> inherited = load_predecessor(old, generation);
    if (!inherited) break;
    epochs += copy_log(store, genesis, generation + older_by, *inherited, EarlierLog(old, generation));
  }
  return epochs;
}

void check_nothing_is_left_behind(const LogPlace& place, const Archive& old) {
  Epoch first;  // That the new network does not have.
  if (place.predecessor) first = place.predecessor->last + (has_rival_of(*place.predecessor, old) ? 0 : 1);
  if (start_of_head(old).epoch <= first && !old.get({Table::kDecision, first})) return;
  throw Error(
      "the old folder shows that epoch {} became final, which the relaunch left out. Keep the folder, which may be the "
      "only copy. Unless that loss was accepted, tell the other operators: a relaunch that includes it would mend it",
      first.value);
}

}  // namespace

std::optional<Predecessor> predecessor_in(const Archive& old, const Network& network, const Digest& last_block) {
  const Epoch open = start_of_head(old).epoch;
  return find_last_block(old, open, read_journal(old, open).blocks, last_block).transform([&](const Block& last) {
    return Predecessor(last, network.genesis);
  });
}

void inherit_ending(Store& store, const Network& network, ByteView ending) {
  const Predecessor predecessor(ending);
  require(predecessor.last_block == network.genesis.predecessor, "this node's genesis continues another block");
  if (!load_predecessor(store, 1)) store.commit(predecessor.writes(1));
}

std::size_t inherit(Store& store, const Network& network, const Archive& old, const Network& old_network) {
  return copy_logs(store, network.genesis, place_of(store, network, old, old_network), old);
}

void check_nothing_is_left_behind(const Archive& store, const Network& network, const Archive& old,
                                  const Network& old_network) {
  check_nothing_is_left_behind(place_of(store, network, old, old_network), old);
}

StartOfHead start_of_head(const Archive& archive) {
  const std::optional<Bytes> head = archive.get({Table::kHead});
  if (!head) throw Error("the store is empty: it was never prepared");
  return Reader(*head).get<StartOfHead>();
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
