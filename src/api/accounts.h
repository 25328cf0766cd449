#pragma once

#include "api/route.h"
#include "explain/epoch_accounts.h"

namespace driftway {

// What a job needs of one epoch. It may outlive its request.
class EpochAtHand {
 public:
  // Throws HttpError if the node has no room to work through the epoch for a stranger.
  EpochAtHand(const Call& call, Epoch its_epoch);

  template <typename Part>
  Part read(Table table, std::string_view what) const {
    std::optional<Part> part = archive.load<Part>(table, epoch);
    if (!part) throw_missing(*view_(), epoch, what);
    return std::move(*part);
  }

  std::shared_ptr<const NodeView> view() const { return view_(); }
  void keep_clear_of_the_close() const;  // Throws HttpError if a large network is about to be judged.

  template <typename Value>
  std::shared_ptr<const Value> shelved(std::shared_ptr<const Value> (*make)(const EpochAtHand&)) const {
    return shelf_->find_or_make<Value>(epoch, relays_, [&] { return make(*this); });
  }

  std::shared_ptr<const Network> network;
  const Archive& archive;
  Epoch epoch;

 private:
  const Clock& clock_;
  std::function<std::shared_ptr<const NodeView>()> view_;
  std::shared_ptr<AccountsShelf> shelf_;
  std::size_t relays_;
};

// Throws NotReady while it is made.
template <typename Value>
std::shared_ptr<const Value> from_shelf(const Call& call, Epoch epoch,
                                        std::shared_ptr<const Value> (*make)(const EpochAtHand&)) {
  if (std::shared_ptr<const Value> found = call.sources.accounts->find<Value>(epoch)) return found;
  return call.worked_out<Value>(fmt::format("{} {}", typeid(Value).name(), epoch.value), [&] {
    return [at_hand = EpochAtHand(call, epoch), make] { return at_hand.shelved(make); };
  });
}

std::shared_ptr<const EpochAccounts> accounts_of(const Call& call, Epoch epoch);  // Likewise.

}  // namespace driftway
