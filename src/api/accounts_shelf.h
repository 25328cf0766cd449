// Bounds the memory of what is worked out from a whole epoch: its accounts, its survey for previews, or its schedule.
// All of a node's listeners share one shelf, from any threads.
//
// Each takes kilobytes a relay, and anybody may ask. So the shelf holds several only of a small network, makes room
// before more is made or the node judges, and gives up what nobody has used for a while.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <typeindex>

#include "base/clock.h"
#include "base/large_chore.h"

namespace driftway {

class AccountsShelf {
 public:
  static constexpr Seconds kLongestIdle{300};
  static constexpr std::size_t kMostRelaysInSeveral = 20'000;

  AccountsShelf();  // With room for what a quarter of memory_limit_bytes holds.
  explicit AccountsShelf(std::size_t room_in_relays) : room_(room_in_relays) {}
  bool has_room_for(std::size_t relays) const { return relays <= room_; }

  template <typename Value>
  std::shared_ptr<const Value> find(Epoch epoch) {
    return std::static_pointer_cast<const Value>(find({epoch, typeid(Value)}));
  }

  // For one thread at a time. What `make` throws is passed on, and not remembered.
  template <typename Value>
  std::shared_ptr<const Value> find_or_make(Epoch epoch, std::size_t relays, const auto& make) {
    if (std::shared_ptr<const Value> found = find<Value>(epoch)) return found;
    const std::scoped_lock turn(large_chore);
    make_room(relays);
    std::shared_ptr<const Value> made = make();
    if constexpr (requires { made->sample_size(); }) relays = made->sample_size();
    const std::scoped_lock lock(mutex_);
    shelved_[{epoch, typeid(Value)}] = {made, relays};
    return made;
  }

  void make_room(std::size_t relays);  // Whatever that is, nothing of a large network stays.

  // To be called every few seconds. Returns whether it freed anything.
  bool drop_idle(SteadyTime now);

 private:
  using Place = std::pair<Epoch, std::type_index>;
  struct Shelved {
    std::shared_ptr<const void> value;
    std::size_t relays = 0;
    std::optional<SteadyTime> idle_since;
  };

  std::shared_ptr<const void> find(const Place& place);

  const std::size_t room_;
  std::mutex mutex_;
  std::map<Place, Shelved> shelved_;
};

}  // namespace driftway
