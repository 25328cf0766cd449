#include "client/table_ledger.h"

#include "client/bundle.h"
#include "client/span_delta.h"

namespace driftway::client {
namespace {

constexpr std::uint32_t kMostEpochsReadBack = 48;  // Those that every node keeps.
constexpr std::uint32_t kOldestAge = UINT8_MAX;
static_assert(kLongestDeltaEpochs < kOldestAge);

Epoch epochs_before(Epoch epoch, std::uint32_t epochs) { return epoch - std::min(epoch.value, epochs); }

Digest ledger_checksum(ByteView record) { return hash_bytes("table ledger", record); }

std::optional<AggregateSeal> aggregate_of(const Genesis& genesis, const Archive& archive, Epoch epoch) {
  const auto seal = archive.load<Seal>(Table::kSeal, epoch);
  const auto committee = archive.load<CommitteeKeys>(Table::kCommittee, genesis.term_start(epoch));
  return seal && committee ? std::optional(AggregateSeal::of(*seal, *committee)) : std::nullopt;
}

// The last page of those that lead to the committee of `to`, as far back as the step goes and the archive has them.
std::vector<AggregateHandover> handovers_for(const Step& step, const Genesis& genesis, const Archive& archive,
                                             Epoch to) {
  const Epoch from = epochs_before(to, step.epochs);
  std::vector<AggregateHandover> handovers;
  for (Epoch term = genesis.term_start(to); term > from && handovers.size() < kHandoversAPage;
       term = term - genesis.term_epochs) {
    auto seal = aggregate_of(genesis, archive, term - 1);
    auto successor = archive.load<CommitteeKeys>(Table::kCommittee, term);
    if (!seal || !successor) break;
    if (!step.is_whole && term - 1 == from) seal = {.statement = seal->statement};
    handovers.push_back({std::move(*seal), std::move(*successor)});
  }
  std::ranges::reverse(handovers);
  return handovers;
}

}  // namespace

std::optional<RefreshFile> ready_file(const Step& step, const Genesis& genesis, const Archive& archive,
                                      const SealedTable& table) {
  if (step.epochs != 1 || table.update->base != epochs_before(table.epoch(), 1)) return {};
  RefreshFile file = table.file();
  file.handovers = handovers_for(step, genesis, archive, table.epoch());
  return file;
}

TableLedger TableLedger::open(ByteView saved, const Archive& archive) {
  if (saved.size() < sizeof(Digest)) return {};
  const ByteView record = saved.subspan(sizeof(Digest));
  if (Reader(saved).get<Digest>() != ledger_checksum(record)) return {};
  TableLedger ledger;
  ledger.record_ = decode<Record>(record);
  const std::optional<Verdict> table = load_table(archive, ledger.record_.last);
  if (table) ledger.table_ = encode(*table);
  return verdict_hash(ledger.table_) == ledger.record_.table ? std::move(ledger) : TableLedger{};
}

Bytes TableLedger::saved() const {
  const Bytes record = encode(record_);
  Writer writer;
  writer.put(ledger_checksum(record));
  writer.raw(record);
  return writer.take();
}

bool TableLedger::could_begin_earlier(const Archive& archive) const try {
  if (table_.empty() || record_.first <= epochs_before(record_.last, kMostEpochsReadBack)) return false;
  const Epoch before = record_.first - 1;
  const std::optional<Seal> seal = archive.load<Seal>(Table::kSeal, before);
  return seal && (!seal->statement.complete || archive.get({Table::kVerdict, before}));
} catch (const Error&) {
  return false;  // As in `advance`.
}

void TableLedger::advance(const Archive& archive, Epoch latest, const SealedTable* at_hand) {
  const Epoch earliest = epochs_before(latest, kMostEpochsReadBack);
  bool follows = !table_.empty() && record_.last < latest && record_.last + 1 >= earliest;
  Epoch first = follows ? record_.first : earliest;
  for (Epoch epoch = follows ? record_.last + 1 : earliest; epoch <= latest; epoch = epoch + 1) {
    const bool is_at_hand = at_hand != nullptr && at_hand->epoch() == epoch;
    const std::optional<Statement> sealed =
        is_at_hand ? at_hand->seal.statement
                   : archive.load<Seal>(Table::kSeal, epoch).transform([](const Seal& seal) { return seal.statement; });
    if (sealed && !sealed->complete) continue;
    std::optional<Verdict> table;
    try {
      if (sealed) table = is_at_hand ? decode<Verdict>(at_hand->update->table) : load_table(archive, epoch);
    } catch (const Error&) {
      if (epoch == latest) throw;  // An older one that is damaged is as good as missing.
    }
    if (!sealed || !table) {
      follows = false;
      first = epoch + 1;
      continue;
    }
    if (follows) {
      compare_with_last(*table);
    } else {
      RowAges unchanged;
      unchanged.fill(kOldestAge);
      record_ = {.first = first, .ages = std::vector(table->relays.size(), unchanged)};
    }
    record_.last = epoch;
    record_.table = sealed->table;
    forget_old_ids(table->relays.size());
    table_ = is_at_hand ? at_hand->update->table : encode(*table);
    table_.shrink_to_fit();
    return;
  }
  throw TableNotKept("this node does not keep the verdict of epoch {}", latest.value);
}

void TableLedger::compare_with_last(const Verdict& table) {
  const auto last = decode<Verdict>(std::exchange(table_, {}));
  const std::uint32_t epochs = table.epoch.value - last.epoch.value;
  std::vector<Gone>& gone = record_.gone;
  const auto gone_before = std::ssize(gone);
  std::vector<RowAges> ages;
  ages.reserve(table.relays.size());
  const auto add = [&] { ages.emplace_back().fill(static_cast<Age>(epochs)); };
  const auto keep = [&](std::size_t old_row, RowChanges changes) {
    add();
    for (std::size_t bit = 0; bit < ages.back().size(); ++bit) {
      if ((changes >> bit & 1) == 0) ages.back()[bit] = std::min(record_.ages[old_row][bit] + epochs, kOldestAge);
    }
  };
  compare_rows(last, table, keep, add, [&](const std::string& id) { gone.push_back({id, last.epoch}); });
  record_.ages = std::move(ages);
  std::ranges::inplace_merge(gone, gone.begin() + gone_before, {}, &Gone::id);
  std::erase_if(gone,
                [&](const Gone& each) { return std::ranges::binary_search(table.relays, each.id, {}, &Audited::id); });
}

// Once more have gone than the table has rows, a delta gains little, and a flood of ids must not fill the memory.
void TableLedger::forget_old_ids(std::size_t most) {
  record_.first = std::max(record_.first, epochs_before(record_.last, kLongestDeltaEpochs));
  for (;; record_.first = record_.first + 1) {
    std::erase_if(record_.gone, [&](const Gone& each) { return each.last_seen < record_.first; });
    if (record_.gone.size() <= most) return;
  }
}

RefreshFile TableLedger::file_for(const Step& step, const Genesis& genesis, const Archive& archive,
                                  const SealedTable* at_hand) const {
  const Epoch from = epochs_before(record_.last, step.epochs);
  std::optional<AggregateSeal> seal = at_hand != nullptr ? at_hand->seal : aggregate_of(genesis, archive, record_.last);
  if (!seal) throw Error("this node does not keep the committee of epoch {}", record_.last.value);
  RefreshFile file{.seal = std::move(*seal), .handovers = handovers_for(step, genesis, archive, record_.last)};

  std::vector<RowChanges> changes(record_.ages.size(), step.is_whole ? kOtherRelay : 0);
  std::vector<std::string_view> gone;
  if (!step.is_whole) {
    file.oldest_base = std::max(from, record_.first);
    for (std::size_t row = 0; row < changes.size(); ++row) {
      for (unsigned bit = 0; const Age age : record_.ages[row]) changes[row] |= (age <= step.epochs ? 1U : 0U) << bit++;
    }
    for (const Gone& each : record_.gone) {
      if (each.last_seen >= from) gone.emplace_back(each.id);
    }
  }
  file.packed = packed(span_delta(decode<Verdict>(table_), std::move(changes), gone));
  return file;
}

}  // namespace driftway::client
