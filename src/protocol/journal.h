#pragma once

#include "protocol/outbox.h"
#include "protocol/pool.h"

namespace driftway {

using JournalRecord = std::variant<Items, Block>;

std::vector<JournalRecord> read_journal(const Archive& archive, Epoch epoch);

// What a node must still have if it restarts within the open epoch: all that it signed, and all that those signatures
// vouch for. Entries are written in the step that sends the signature, and so reach the disk first.
class Journal {
 public:
  Journal(Outbox& outbox, Epoch epoch) : outbox_(outbox), epoch_(epoch) {}

  // Puts the stored items into `pool`, and returns the stored blocks.
  std::vector<Block> restore(const Archive& archive, Pool& pool);

  void keep(Shelf shelf, std::vector<Part> parts);  // Skips those that it has.
  void keep(const Block& block);
  void erase();  // For good: a job that finishes late can add nothing more.

 private:
  void append(const JournalRecord& record);

  Outbox& outbox_;
  Epoch epoch_;
  std::uint32_t size_ = 0;
  bool erased_ = false;
  std::map<Shelf, Bitmap> kept_;
};

}  // namespace driftway
