#include "node/watched_store.h"

#include "store/sqlite_store.h"

namespace driftway {
namespace {

constexpr std::size_t kMostNotedKeys = 256;  // On a failing disk, clients could name keys without end.

}  // namespace

void WatchedStore::note(std::set<Key>& keys, const Key& key) const {
  const std::scoped_lock lock(mutex_);
  if (keys.size() < kMostNotedKeys) keys.insert(key);
}

template <typename Read>
auto WatchedStore::watched(const Key& key, Read read) const {
  try {
    return read();
  } catch (const RottenValue&) {
    note(rotten_, key);
    note(failed_, key);
    throw;
  } catch (const Damaged&) {
    note(failed_, key);
    throw;
  } catch (const Unreadable&) {
    note(failed_, key);
    throw;
  }
}

std::optional<Bytes> WatchedStore::get(const Key& key) const {
  return watched(key, [&] { return store_.get(key); });
}

std::size_t WatchedStore::bases_of(const Key& key) const {
  return watched(key, [&] { return store_.bases_of(key); });
}

std::string WatchedStore::problem() const {
  std::unique_lock lock(mutex_);
  const std::set<Key> keys = failed_;
  lock.unlock();
  for (const Key& key : keys) {
    try {
      get(key);
    } catch (const Error& cause) {
      return cause.what();
    }
    const std::scoped_lock relock(mutex_);
    failed_.erase(key);
  }
  return {};
}

std::set<Key> WatchedStore::take_rotten() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(rotten_, {});
}

}  // namespace driftway
