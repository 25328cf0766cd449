#include "api/accounts_shelf.h"

#include <malloc.h>

#include "api/memory_limit.h"

namespace driftway {
namespace {

constexpr std::size_t kAccountBytesPerRelay = 4 << 10;  // With a margin.
constexpr std::size_t kMostRelaysInASample = 12'000;    // So a survey may stay beside the largest accounts.
constexpr std::size_t kMostShelved = 3;

}  // namespace

AccountsShelf::AccountsShelf() : AccountsShelf(memory_limit_bytes() / 4 / kAccountBytesPerRelay) {}

// The latest epoch is the last to go.
void AccountsShelf::make_room(std::size_t relays) {
  std::unique_lock lock(mutex_);
  const std::size_t held = shelved_.size();
  const std::size_t most = std::min(room_, std::max(kMostRelaysInSeveral, relays + kMostRelaysInASample));
  for (const auto& [place, each] : shelved_) relays += each.relays;
  while (!shelved_.empty() && (shelved_.size() >= kMostShelved || relays > most)) {
    relays -= shelved_.extract(shelved_.begin()).mapped().relays;
  }
  if (shelved_.size() == held) return;
  lock.unlock();
  malloc_trim(0);  // What made room is many small blocks, which this thread's heap may not reuse.
}

std::shared_ptr<const void> AccountsShelf::find(const Place& place) {
  const std::scoped_lock lock(mutex_);
  const auto found = shelved_.find(place);
  if (found == shelved_.end()) return nullptr;
  found->second.idle_since.reset();
  return found->second.value;
}

bool AccountsShelf::drop_idle(SteadyTime now) {
  const std::scoped_lock lock(mutex_);
  for (auto& [place, each] : shelved_) each.idle_since = each.idle_since.value_or(now);
  return std::erase_if(shelved_, [&](const auto& each) { return now - *each.second.idle_since >= kLongestIdle; }) != 0;
}

}  // namespace driftway
