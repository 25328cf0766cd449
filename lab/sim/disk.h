#pragma once

#include "log/archive.h"

namespace driftway::sim {

// Holds only what was synced. A copy is a backup, and a cheap one.
class Disk final : public Store {
 public:
  std::optional<Bytes> get(const Key& key) const override {
    const auto found = values_.find(key);
    return found == values_.end() ? std::nullopt : std::optional(*found->second);
  }
  bool has(Table table, Epoch epoch) const { return values_.contains({table, epoch}); }
  std::size_t count(Table table) const {
    return std::ranges::count(values_, table, [](const auto& value) { return value.first.table; });
  }

  void commit(std::span<const Write> writes) override {
    for (const Write& write : writes) {
      if (write.value) {
        values_[write.key] = std::make_shared<const Bytes>(*write.value);
      } else {
        values_.erase(write.key);
      }
    }
  }

 private:
  std::map<Key, std::shared_ptr<const Bytes>> values_;
};

}  // namespace driftway::sim
