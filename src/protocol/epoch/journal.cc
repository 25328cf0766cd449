#include "protocol/epoch/journal.h"

namespace driftway {
namespace {

Block whole(AbridgedBlock abridged, const Pool& earlier) {
  for (const Section section : kSections) {
    std::vector<Part>& parts = abridged.rest.body[section];
    std::ranges::move(earlier.copy(Topic::of(section), abridged.left_out[section]), std::back_inserter(parts));
    std::ranges::sort(parts, {}, &Part::slot);
  }
  require(abridged.rest.body_matches_header(), "the journal lacks a part of one of its blocks");
  return std::move(abridged.rest);
}

// Certificates are other seats' word, and openings and endorsements follow from a final block. Losing them in a crash
// cannot make a node contradict itself.
bool is_promise(Topic topic) {
  return topic.kind != Kind::kNotarization && topic.kind != Kind::kNullification && topic.kind != Kind::kOpening &&
         topic.kind != Kind::kEndorsement;
}

}  // namespace

JournalContents read_journal(const Archive& archive, Epoch epoch) {
  JournalContents contents;
  for (; const auto bytes = archive.get({Table::kJournal, epoch, contents.records}); ++contents.records) {
    auto record = decode<JournalRecord>(*bytes);
    if (auto* items = std::get_if<Items>(&record)) {
      for (Part& part : items->parts) contents.items.add(items->topic, std::move(part));
      continue;
    }
    auto* abridged = std::get_if<AbridgedBlock>(&record);
    contents.blocks.push_back(abridged != nullptr ? whole(std::move(*abridged), contents.items)
                                                  : std::get<Block>(std::move(record)));
    contents.record_of_block.emplace(contents.blocks.back().header.hash(), contents.records);
  }
  return contents;
}

std::vector<Block> Journal::restore(const Archive& archive) {
  JournalContents contents = read_journal(archive, epoch_);
  size_ = contents.records;
  record_of_block_ = std::move(contents.record_of_block);
  pool_ = std::move(contents.items);
  for (const auto& [topic, slots] : pool_.topics()) kept_[topic] = slots.held;
  for (const Section section : kSections) kept_as_pooled_[section] = pool_.held(Topic::of(section));
  return std::move(contents.blocks);
}

void Journal::keep(Topic topic, std::vector<Part> parts) {
  if (!parts.empty() && is_promise(topic)) outbox_.commit(Urgency::kBeforeSends);
  append_new(topic, std::move(parts));
}

void Journal::append_new(Topic topic, std::vector<Part> parts) {
  Bitmap& kept = kept_[topic];
  std::erase_if(parts, [&](const Part& part) { return kept.has(part.slot); });
  if (parts.empty()) return;
  kept |= slots_of(parts);
  append(Items{epoch_, topic, std::move(parts)});
}

void Journal::keep_pooled(Section section, const Bitmap& slots) {
  const Topic topic = Topic::of(section);
  std::vector<Part> parts = pool_.copy(topic, slots - kept_[topic]);
  kept_as_pooled_[section] |= slots_of(parts);
  // Once the node has listed, a commit for these alone could hold up its vote.
  if (!parts.empty() && kept_[{Kind::kList}].empty()) outbox_.commit(Urgency::kSoon);
  append_new(topic, std::move(parts));
}

void Journal::keep(const Block& block) {
  AbridgedBlock abridged{{block.header}, pool_.slots_shared_with(block.body)};
  for (const Section section : kSections) {
    Bitmap& left_out = abridged.left_out[section];
    left_out = left_out & kept_as_pooled_[section];
    std::ranges::copy_if(block.body[section], std::back_inserter(abridged.rest.body[section]),
                         [&](const Part& part) { return !left_out.has(part.slot); });
  }
  record_of_block_.emplace(block.header.hash(), size_);
  append(std::move(abridged));
}

// A gap would end the journal, so an empty record takes the block's place.
void Journal::drop_block(const Digest& hash) {
  while (const auto dropped = record_of_block_.extract(hash)) {
    const JournalRecord empty = Items{epoch_, {Kind::kReport}};
    if (!erased_) outbox_.store({{Table::kJournal, epoch_, dropped.mapped()}, encode(empty)});
  }
}

void Journal::append(const JournalRecord& record) {
  if (!erased_) outbox_.store({{Table::kJournal, epoch_, size_++}, encode(record)});
}

void Journal::erase() {
  erased_ = true;
  while (size_ > 0) outbox_.store({{Table::kJournal, epoch_, --size_}});
}

}  // namespace driftway
