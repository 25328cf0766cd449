#pragma once

#include <set>

#include "log/archive.h"

namespace driftway::sim {

// Holds only what was synced. A copy is a backup, and a cheap one.
class Disk final : public Store {
 public:
  std::optional<Bytes> get(const Key& key) const override {
    if (reads_until_a_failure > 0) {
      if (--reads_until_a_failure == 0) throw Error("the disk failed a read");
    }
    if (rotten.contains(key)) throw Error("the value is damaged");
    const auto found = values_.find(key);
    return found == values_.end() ? std::nullopt : std::optional(*found->second);
  }
  std::size_t bases_of(const Key& key) const override { return key.table == Table::kState ? bases_of_a_state : 0; }
  bool has(Table table, Epoch epoch) const { return values_.contains({table, epoch}); }
  std::size_t count(Table table) const {
    return std::ranges::count(values_, table, [](const auto& value) { return value.first.table; });
  }

  void commit(std::span<const Write> writes) override {
    for (const Write& write : writes) {
      rotten.erase(write.key);
      if (write.value) {
        values_[write.key] = shared(write);
      } else {
        values_.erase(write.key);
      }
    }
  }

  std::size_t bases_of_a_state = 0;               // As if it stored differences.
  mutable std::size_t reads_until_a_failure = 0;  // Zero is never.
  std::set<Key> rotten;                           // Until they are written again.

 private:
  // Every node stores the same blocks and states, and a large network would not fit in memory with a copy for each.
  static std::shared_ptr<const Bytes> shared(const Write& write) {
    thread_local std::map<Table, std::weak_ptr<const Bytes>> last_written;
    std::shared_ptr<const Bytes> value = last_written[write.key.table].lock();
    if (!value || *value != *write.value) value = std::make_shared<const Bytes>(*write.value);
    last_written[write.key.table] = value;
    return value;
  }

  std::map<Key, std::shared_ptr<const Bytes>> values_;
};

}  // namespace driftway::sim
