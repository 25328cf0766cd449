#include "api/accounts_shelf.h"

#include <malloc.h>

#include <utility>

#include "api/memory_limit.h"
#include "base/large_chore.h"

namespace driftway {
namespace {

constexpr std::size_t kAccountBytesPerRelay = 6 << 10;  // With a margin.

}  // namespace

AccountsShelf::AccountsShelf() : AccountsShelf(memory_limit_bytes() / 4 / kAccountBytesPerRelay) {}

// The latest epoch is the last to go.
void AccountsShelf::make_room(std::size_t relays) {
  if (shelved_.size() > 1) shelved_.erase(shelved_.begin());
  std::erase_if(shelved_, [&](const auto& each) {
    return each.second.relays + relays > std::min(room_, kMostRelaysInTwoEpochs);
  });
}

// A failure may pass, so it is not kept, and the next request tries again.
Milliseconds AccountsShelf::shelve(std::optional<Epoch> asked) {
  try {
    return shelved_.emplace(ordered_, std::exchange(making_, {}).get()).first->second.rationed_work;
  } catch (const std::exception&) {
    if (ordered_ == asked) throw;
    return {};
  }
}

AccountsShelf::Accounts AccountsShelf::take(Epoch epoch, const std::function<Order()>& order,
                                            const std::function<void(Milliseconds)>& charge) {
  const std::scoped_lock lock(mutex_);
  const bool was_making = making_.valid();
  if (is_made()) unpaid_ += shelve(epoch);
  if (unpaid_ > Milliseconds{}) charge(std::exchange(unpaid_, {}));
  if (const auto found = shelved_.find(epoch); found != shelved_.end()) {
    found->second.idle_since.reset();
    return found->second.accounts;
  }
  if (was_making) return nullptr;  // Whoever asked for that one has a turn before it is replaced.
  Order next = order();
  if (!next.is_rationed) next.is_rationed = std::exchange(made_free_, epoch) == epoch;
  make_room(next.relays);
  ordered_ = epoch;
  making_ = std::async(std::launch::async, [next = std::move(next)] {
    const std::scoped_lock turn(large_chore);
    malloc_trim(0);  // What made room is many small blocks, which this thread's heap may not reuse.
    const auto begun_at = std::chrono::steady_clock::now();
    Shelved made{next.make(), next.relays};
    if (next.is_rationed)
      made.rationed_work = std::chrono::floor<Milliseconds>(std::chrono::steady_clock::now() - begun_at);
    return made;
  });
  return nullptr;
}

void AccountsShelf::wait() {
  std::unique_lock lock(mutex_);
  const std::shared_future<Shelved> making = making_;
  lock.unlock();
  if (making.valid()) making.wait();
}

bool AccountsShelf::drop_idle(SteadyTime now, Seconds longest_idle) {
  const std::scoped_lock lock(mutex_);
  if (is_made()) unpaid_ += shelve(std::nullopt);  // Whoever asked may have hung up.
  for (auto& [epoch, each] : shelved_) each.idle_since = each.idle_since.value_or(now);
  const bool has_freed =
      std::erase_if(shelved_, [&](const auto& each) { return now - *each.second.idle_since >= longest_idle; }) != 0;
  if (has_freed && longest_idle == kLongestIdle) made_free_.reset();
  return has_freed;
}

}  // namespace driftway
