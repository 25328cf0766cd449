#include "protocol/journal.h"

namespace driftway {

std::vector<JournalRecord> read_journal(const Archive& archive, Epoch epoch) {
  std::vector<JournalRecord> records;
  while (const auto bytes = archive.get({Table::kJournal, epoch, static_cast<std::uint32_t>(records.size())})) {
    records.push_back(decode<JournalRecord>(*bytes));
  }
  return records;
}

std::vector<Block> Journal::restore(const Archive& archive, Pool& pool) {
  std::vector<Block> blocks;
  for (JournalRecord& record : read_journal(archive, epoch_)) {
    ++size_;
    if (auto* block = std::get_if<Block>(&record)) {
      blocks.push_back(std::move(*block));
      continue;
    }
    auto& items = std::get<Items>(record);
    for (Part& part : items.parts) {
      kept_[items.shelf].add(part.slot);
      pool.add(items.shelf, std::move(part));
    }
  }
  return blocks;
}

void Journal::keep(Shelf shelf, std::vector<Part> parts) {
  Bitmap& kept = kept_[shelf];
  std::erase_if(parts, [&](const Part& part) { return kept.has(part.slot); });
  if (parts.empty()) return;
  kept |= slots_of(parts);
  append(Items{epoch_, shelf, std::move(parts)});
}

void Journal::keep(const Block& block) { append(block); }

void Journal::append(const JournalRecord& record) {
  if (!erased_) outbox_.store({{Table::kJournal, epoch_, size_++}, encode(record)});
}

void Journal::erase() {
  erased_ = true;
  while (size_ > 0) outbox_.store({{Table::kJournal, epoch_, --size_}});
}

}  // namespace driftway
