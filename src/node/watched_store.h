// Passes everything on to a store, and remembers which values could not be read, whoever asked for them. A reader may
// then carry on without one, and the operator still hears of it.
#pragma once

#include <mutex>
#include <set>

#include "log/archive.h"

namespace driftway {

class WatchedStore final : public Store {
 public:
  explicit WatchedStore(Store& store) : store_(store) {}

  std::optional<Bytes> get(const Key& key) const override;
  std::size_t bases_of(const Key& key) const override;
  void commit(std::span<const Write> writes) override { store_.commit(writes); }
  void compact() override { store_.compact(); }

  // These are for any thread.
  std::string problem() const;  // Reads those values again. Empty once all are sound or gone.
  std::set<Key> take_rotten();  // Those found since the last call that a commit can safely replace.

 private:
  template <typename Read>
  auto watched(const Key& key, Read read) const;
  void note(std::set<Key>& keys, const Key& key) const;

  Store& store_;
  mutable std::mutex mutex_;
  mutable std::set<Key> failed_;
  mutable std::set<Key> rotten_;
};

}  // namespace driftway
