// Bounds the memory that explanations take. All of a node's listeners share one shelf, from any threads.
//
// An epoch's accounts take about 4 KB a relay, and anybody may ask for them. So the shelf makes one epoch's at a time,
// holds two only of a small network, makes room before it makes more, and gives up what nobody has used for a while.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <optional>

#include "base/clock.h"
#include "base/numbers.h"

namespace driftway {

class EpochAccounts;

class AccountsShelf {
 public:
  using Accounts = std::shared_ptr<const EpochAccounts>;
  struct Order {
    std::size_t relays = 0;
    bool is_rationed = false;
    std::function<Accounts()> make;  // Is run on a thread of its own.
  };
  static constexpr Seconds kLongestIdle{300};
  static constexpr std::size_t kMostRelaysInTwoEpochs = 20'000;

  AccountsShelf();  // With room for what a quarter of memory_limit_bytes holds.
  explicit AccountsShelf(std::size_t room_in_relays) : room_(room_in_relays) {}
  bool has_room_for(std::size_t relays) const { return relays <= room_; }

  // Null while the caller must wait, and ask again. What `order` or its `make` throws is passed on.
  // `charge` is told how long the rationed orders took that have ended since the last call.
  Accounts take(Epoch epoch, const std::function<Order()>& order, const std::function<void(Milliseconds)>& charge);
  void wait();  // For the order that is being made, if any.

  // To be called every few seconds. Returns whether it freed anything.
  bool drop_idle(SteadyTime now, Seconds longest_idle = kLongestIdle);

 private:
  struct Shelved {
    Accounts accounts;
    std::size_t relays = 0;
    Milliseconds rationed_work{};
    std::optional<SteadyTime> idle_since;
  };

  void make_room(std::size_t relays);
  bool is_made() const { return making_.valid() && making_.wait_for(Seconds{}) == std::future_status::ready; }
  Milliseconds shelve(std::optional<Epoch> asked);

  const std::size_t room_;
  std::mutex mutex_;
  std::map<Epoch, Shelved> shelved_;
  Milliseconds unpaid_{};
  Epoch ordered_;
  std::optional<Epoch> made_free_;  // Strangers can push it out at will, so making it again is rationed.
  std::shared_future<Shelved> making_;
};

}  // namespace driftway
