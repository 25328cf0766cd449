// What a mirror needs in order to make refresh files: the latest table, and how long ago each part of it last changed.
//
// It reads each table once. So it costs the same whatever clients ask for, and it reaches back further than the tables
// that a node keeps.
#pragma once

#include "client/table_update.h"
#include "log/archive.h"

namespace driftway::client {

struct TableNotKept : Error {
  using Error::Error;
};

// The hourly file needs no ledger, if the table came with its difference from the last epoch's.
std::optional<RefreshFile> ready_file(const Step& step, const Genesis& genesis, const Archive& archive,
                                      const SealedTable& table);

class TableLedger {
 public:
  // From `saved()`. It is blank if that is damaged, or not of a table in this archive.
  static TableLedger open(ByteView saved, const Archive& archive);
  Bytes saved() const;

  bool is_at(Epoch epoch) const { return !table_.empty() && record_.last == epoch; }

  Epoch first() const { return record_.first; }

  // Whether the archive now has the epoch before its first, as when the node has fetched those that it skipped.
  bool could_begin_earlier(const Archive& archive) const;

  // Reads one more table on the way to that of `latest`. Throws TableNotKept if the archive lacks that one.
  // Here and below, `at_hand` stands in for the archive's seal and table of the latest epoch.
  void advance(const Archive& archive, Epoch latest, const SealedTable* at_hand = nullptr);

  // For the epoch that it is at. Its `oldest_base` is later than the step's if the ledger began later.
  RefreshFile file_for(const Step& step, const Genesis& genesis, const Archive& archive,
                       const SealedTable* at_hand = nullptr) const;

 private:
  // How many epochs ago a table last differed. It stops at its greatest value, which is beyond every step.
  using Age = std::uint8_t;
  using RowAges = std::array<Age, 8>;  // By bit of RowChanges.
  struct Gone {
    std::string id;
    Epoch last_seen;
  };
  struct Record {
    Epoch first;  // It has read every table from this epoch to the last.
    Epoch last;
    Digest table;
    std::vector<RowAges> ages;
    std::vector<Gone> gone;  // Sorted by id.
  };

  void compare_with_last(const Verdict& table);
  void forget_old_ids(std::size_t most);

  Record record_;
  Bytes table_;  // Encoded, which takes half the memory.
};

}  // namespace driftway::client
