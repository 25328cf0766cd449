#pragma once

#include <map>

#include "log/archive.h"

namespace driftway {

struct MemoryArchive final : Archive {
  std::map<Key, Bytes> values;

  std::optional<Bytes> get(const Key& key) const override {
    const auto found = values.find(key);
    return found == values.end() ? std::nullopt : std::optional(found->second);
  }
};

}  // namespace driftway
