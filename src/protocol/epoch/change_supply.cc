#include "protocol/epoch/change_supply.h"

#include <ranges>

namespace driftway {
namespace {

constexpr int kHoldersAsked = 3;  // At a time, for each change.

}  // namespace

const Part* ChangeSupply::find(const ChangeName& name) const {
  if (fetched_.contains(name)) return &fetched_.at(name);
  const Part* pooled = pool_.find({Kind::kChange}, name.slot);
  return pooled != nullptr && name_of(context_, body_of<Change>(pooled->bytes)) == name ? pooled : nullptr;
}

void ChangeSupply::aim_at(const Inclusion& inclusion, const std::vector<Part>& lists) {
  found_.clear();
  awaited_.clear();
  for (const ChangeName& name : inclusion.changes) awaited_[name];
  take_what_has_come();
  if (awaited_.empty()) return;
  Bitmap slots;
  for (const ChangeName& name : std::views::keys(awaited_)) {
    slots.add(name.slot);
    lacking_.insert(name);
  }
  for (const Part& list : lists) {
    for (const ChangeName& name : body_of<List>(list.bytes).changes) {
      if (slots.has(name.slot) && awaited_.contains(name)) awaited_[name].push_back({list.slot});
    }
  }
}

void ChangeSupply::take_what_has_come() {
  for (const ChangeName& name : std::views::keys(awaited_)) {
    if (const Part* change = find(name)) found_.emplace(name.slot, *change);
  }
  std::erase_if(awaited_, [this](const auto& each) { return found_.contains(each.first.slot); });
}

std::optional<std::vector<Part>> ChangeSupply::gather() {
  take_what_has_come();
  if (!awaited_.empty()) {
    if (outbox_.due(ask_at_)) ask_for_the_rest();
    return std::nullopt;
  }
  const auto changes = std::views::values(found_);
  return std::vector(changes.begin(), changes.end());
}

void ChangeSupply::ask_for_the_rest() {
  ask_at_ = outbox_.now.steady + outbox_.timeouts.hedge;
  const std::vector<LinkId> members = gossip_.members();
  if (members.empty()) return;
  const auto any_of = [this](const auto& choices) { return choices[outbox_.random.below(choices.size())]; };
  std::map<Seat, Bitmap> by_seat;
  for (const auto& [name, holders] : awaited_) {
    for (int asked = 0; asked < kHoldersAsked; ++asked) by_seat[any_of(holders)].add(name.slot);
  }
  std::map<LinkId, Bitmap> wanted;
  // Without a link to the signer, some go-between may have what it has.
  for (const auto& [seat, slots] : by_seat) wanted[peers_.link_to(seat).value_or(any_of(members))] |= slots;
  for (const auto& [link, slots] : wanted) outbox_.send(link, Want{context_.epoch(), {{Kind::kChange}, slots}});
}

void ChangeSupply::offer(const Part& change) {
  if (lacking_.empty()) return;
  const ChangeName name = name_of(context_, body_of<Change>(change.bytes));
  if (!lacking_.contains(name)) return;
  check_part(context_, Section::kChanges, change);
  lacking_.erase(name);
  fetched_.emplace(name, change);
  outbox_.count("due_changes_fetched");
}

std::size_t ChangeSupply::lacking_of(const List& list) const {
  return std::ranges::count_if(list.changes, [this](const ChangeName& name) { return lacking_.contains(name); });
}

}  // namespace driftway
