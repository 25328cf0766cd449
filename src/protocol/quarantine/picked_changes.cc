#include "protocol/quarantine/picked_changes.h"

namespace driftway {

std::optional<std::vector<Part>> PickedChanges::leaders_pick(const Inclusion& inclusion) const {
  std::vector<Part> changes;
  for (const Part* change : queued()) {
    if (changes.size() < context_.genesis().most_changes && inclusion.permits(context_, *change)) {
      changes.push_back(*change);
    }
  }
  std::ranges::sort(changes, {}, &Part::slot);
  return changes;
}

// The oldest, and as many again by slot. Colluders can make members disagree on which are oldest, by showing theirs to
// some members just before the cutoff, but they can only push an honest enrolment down the order of the slots.
Bitmap PickedChanges::name_in(List& list) const {
  std::set<Digest> named;
  std::vector<const Part*> changes = queued();
  const auto name_first = [&] {
    std::uint32_t left = context_.genesis().most_changes;
    for (const Part* change : changes) {
      const std::optional<Digest> needed = listing_needed(body_of<Change>(change->bytes), context_.state.roster);
      if (!needed || !backs(*change)) continue;
      named.insert(*needed);
      if (--left == 0) break;
    }
  };
  name_first();
  std::ranges::sort(changes, {}, &Part::slot);
  name_first();
  list.listings.emplace(named.begin(), named.end());
  return {};
}

void PickedChanges::note_timely_by(SteadyTime time) {
  if (!timely_ && outbox_.due(time)) timely_ = pool_.held({Kind::kChange});
}

bool PickedChanges::is_unfair(const Block& block, View view) const {
  constexpr View kTakesAnyBlockFrom{3};
  if (view >= kTakesAnyBlockFrom || !pool_.held({Kind::kNotarization}).empty()) return false;
  const std::vector<Part>& included = block.body[Section::kChanges];
  const Bitmap left_out = timely_.value_or(Bitmap{}) - slots_of(included);
  if (left_out.empty()) return false;
  const bool has_room = included.size() < context_.genesis().most_changes;
  Epoch youngest;
  for (const Part& change : included) youngest = std::max(youngest, waiting_since(body_of<Change>(change.bytes).id()));
  const Inclusion inclusion = inclusion_of(context_, block.body[Section::kLists]);
  return std::ranges::any_of(left_out.members(), [&](std::uint32_t slot) {
    const Part& change = *pool_.find({Kind::kChange}, slot);
    return (has_room || waiting_since(body_of<Change>(change.bytes).id()) < youngest) &&
           inclusion.permits(context_, change);
  });
}

}  // namespace driftway
