#include "protocol/journal.h"

namespace driftway {

std::vector<Block> Journal::restore(const Archive& archive, Pool& pool) {
  std::vector<Block> blocks;
  for (; const std::optional<Bytes> bytes = archive.get({Table::kJournal, epoch_, size_}); ++size_) {
    auto record = decode<Record>(*bytes);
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

void Journal::append(const Record& record) {
  if (!erased_) outbox_.store({{Table::kJournal, epoch_, size_++}, encode(record)});
}

void Journal::erase() {
  erased_ = true;
  while (size_ > 0) outbox_.store({{Table::kJournal, epoch_, --size_}});
}

}  // namespace driftway
