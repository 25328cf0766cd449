#include "protocol/epoch/change_supply.h"

namespace driftway {
namespace {

constexpr int kHoldersAsked = 3;  // At a time, for each change.

}  // namespace

const Part* ChangeSupply::find(const ChangeName& name) const {
  if (fetched_.contains(name)) return &fetched_.at(name);
  const Part* pooled = pool_.find({Kind::kChange}, name.slot);
  return pooled != nullptr && name_of(context_, body_of<Change>(pooled->bytes)) == name ? pooled : nullptr;
}

std::optional<std::vector<Part>> ChangeSupply::gather(const Inclusion& inclusion, const std::vector<Part>& lists) {
  std::vector<Part> changes;
  std::set<ChangeName> lacking;
  for (const ChangeName& name : inclusion.changes) {
    const Part* change = find(name);
    if (change == nullptr) lacking.insert(name);
    if (change != nullptr && find_part(changes, name.slot) == nullptr) changes.push_back(*change);
  }
  std::erase_if(lacking, [&](const ChangeName& name) { return find_part(changes, name.slot) != nullptr; });
  if (lacking.empty()) return changes;
  if (outbox_.due(ask_at_)) ask_for(lacking, lists);
  lacking_.merge(lacking);
  return std::nullopt;
}

void ChangeSupply::ask_for(const std::set<ChangeName>& names, const std::vector<Part>& lists) {
  ask_at_ = outbox_.now.steady + outbox_.timeouts.hedge;
  const std::vector<LinkId> members = gossip_.members();
  if (members.empty()) return;
  const auto any_of = [this](const std::vector<LinkId>& links) { return links[outbox_.random.below(links.size())]; };
  std::map<ChangeName, std::vector<LinkId>> holders;
  for (const Part& list : lists) {
    // Without a link to the signer, some go-between may have what it has.
    const LinkId link = peers_.link_to(Seat{list.slot}).value_or(any_of(members));
    for (const ChangeName& name : body_of<List>(list.bytes).changes) {
      if (names.contains(name)) holders[name].push_back(link);
    }
  }
  std::map<LinkId, Bitmap> wanted;
  for (const auto& [name, links] : holders) {
    for (int asked = 0; asked < kHoldersAsked; ++asked) wanted[any_of(links)].add(name.slot);
  }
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
