#pragma once

#include "protocol/common/outbox.h"
#include "protocol/common/pool.h"

namespace driftway {

// A block, less the parts that earlier records hold.
struct AbridgedBlock {
  Block rest;
  BySection<Bitmap> left_out;
};

using JournalRecord = std::variant<Items, Block, AbridgedBlock>;

// Where the journal has two items for one slot, the first counts.
struct JournalContents {
  Pool items;
  std::vector<Block> blocks;
  std::multimap<Digest, std::uint32_t> record_of_block;
  std::uint32_t records = 0;
};

JournalContents read_journal(const Archive& archive, Epoch epoch);

// What a node must still have if it restarts within the open epoch: all that it signed, and all that those signatures
// vouch for. Keeping an item that binds the node holds back its messages until all the entries so far are on the disk.
class Journal {
 public:
  Journal(Outbox& outbox, Pool& pool, Epoch epoch) : outbox_(outbox), pool_(pool), epoch_(epoch) {}

  // Puts the stored items into the pool, which is empty, and returns the stored blocks.
  std::vector<Block> restore(const Archive& archive);

  // Each skips the parts that it has.
  void keep(Topic topic, std::vector<Part> parts);
  void keep_pooled(Section section, const Bitmap& slots);
  void keep(const Block& block);

  void drop_block(const Digest& hash);
  void erase();  // For good: a job that finishes late can add nothing more.

 private:
  void append_new(Topic topic, std::vector<Part> parts);
  void append(const JournalRecord& record);

  Outbox& outbox_;
  Pool& pool_;
  Epoch epoch_;
  std::uint32_t size_ = 0;
  bool erased_ = false;
  std::multimap<Digest, std::uint32_t> record_of_block_;
  std::map<Topic, Bitmap> kept_;
  BySection<Bitmap> kept_as_pooled_;  // The pool may have another report than one that this node signed and kept.
};

}  // namespace driftway
